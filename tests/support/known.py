import pytest


def known_issue(title):
    """Marks a test that shows one of the README's known issues."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"known issue: {title}")
