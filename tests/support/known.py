import pytest


def known_issue(title):
    """Marks a test that shows a known issue or limit, by its title in the manual."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"known issue: {title}")


def bounded(title, today):
    """Runs a test with `most` mistakes allowed: today's bound, and none as a known issue."""
    return pytest.mark.parametrize("most", [today, pytest.param(0, marks=known_issue(title))])
