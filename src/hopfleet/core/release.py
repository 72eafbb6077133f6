"""The package's version. Agents say it too, and reading its metadata would cost them memory."""

RELEASE = "0.6.0.dev0"


def is_earlier(release: str) -> bool:
    """Than this one, by its first two numbers. So is one that is not known."""
    theirs, ours = (
        [int(part) for part in each.split(".")[:2] if part] for each in (release, RELEASE)
    )
    return theirs < ours
