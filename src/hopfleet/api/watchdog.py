"""Tells a server that works on a long answer from one that is frozen or cut off."""

import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress


@contextmanager
def watched(
    line: socket.socket, is_alive: Callable[[], bool], every_s: float, error: Exception
) -> Iterator[None]:
    """Cuts the line once its server is not alive. If the block fails by that, it raises `error`."""
    is_over, is_cut = threading.Event(), threading.Event()

    def watch() -> None:
        while not is_over.wait(every_s):
            if not is_alive():
                is_cut.set()
                with suppress(OSError):  # below TLS, which another thread is using
                    socket.socket.shutdown(line, socket.SHUT_RDWR)
                return

    threading.Thread(target=watch, daemon=True).start()
    try:
        yield
    except Exception:
        if is_cut.is_set():
            raise error from None
        raise
    finally:
        is_over.set()
