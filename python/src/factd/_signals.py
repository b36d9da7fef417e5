"""Lets a signal handler close a client, although the code that it has interrupted may hold the client's locks.

Enter those locks directly. Condition and contextmanager run Python code after they acquire a lock, and an exception
from a signal handler there leaves it locked.
"""

import threading
from collections.abc import Callable, Iterable

from factd.errors import PermanentError
from factd.v1.common_pb2 import ErrorCode


def run_close(close: Callable[[], None], locks: Iterable[threading.RLock]) -> None:
    """Run `close`. If this thread holds one of `locks`, start it on a thread for which the interpreter's exit waits."""
    if any(map(_is_held, locks)):
        threading.Thread(target=close, name="factd-deferred-close", daemon=False).start()
    else:
        close()


def check_is_not_held(*locks: threading.RLock) -> None:
    if any(map(_is_held, locks)):
        raise PermanentError(
            ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
            "a signal handler has interrupted a call of this client, so it may only close the client",
        )


def _is_held(lock: threading.RLock) -> bool:
    """Return whether this thread holds `lock`."""
    try:
        threading.Condition(lock).notify(0)
    except RuntimeError:
        return False
    return True
