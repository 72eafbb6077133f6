"""Errors that are the user's to fix."""

# A shard's last word on a live trace. It is no fault of the request, nor of one replica.
OUT_OF_TIME = "the trace did not end in time"


class HopfleetError(Exception):
    """A failure with a message fit to show without a traceback."""


class InputError(HopfleetError):
    """A file or option that cannot be used. The message names the place and the cause."""


def complaint(error: BaseException) -> str | None:
    """One line for a failure that is no bug, such as a full disk. None for any other."""
    if isinstance(error, BaseExceptionGroup):
        lines = [complaint(each) for each in error.exceptions]
        return lines[0] if all(lines) else None
    if isinstance(error, OSError) and error.filename:
        return f"{error.filename}: {error.strerror}"
    return str(error) or repr(error) if isinstance(error, HopfleetError | OSError) else None
