"""Errors that are the user's to fix."""


class HopfleetError(Exception):
    """A failure with a message fit to show without a traceback."""


class InputError(HopfleetError):
    """A file or option that cannot be used. The message names the place and the cause."""
