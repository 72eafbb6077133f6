"""The known issues and the expected failures name one another."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]


def test_each_known_issue_has_an_expected_failure_and_none_is_unlisted():
    pages = "".join((ROOT / "docs" / name).read_text() for name in ("known-issues.md", "limits.md"))
    listed = {title.lower() for title in re.findall(r"^[-|] \*\*(.+?)\.?\*\*", pages, re.M)}
    files = set((ROOT / "tests").rglob("*.py"))
    texts = "".join(path.read_text() for path in files - {Path(__file__)})
    named = re.findall(r'(?:"known issue: |known_issue\("|bounded\(")([^"{]+)"', texts)
    assert listed == {title.lower() for title in named}
