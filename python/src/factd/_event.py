"""An event that the main thread may set and wait for."""

import math
import threading
import time
from contextlib import suppress

# A signal that another thread has received does not wake the main thread.
_SIGNAL_CHECK_INTERVAL_S = 0.1


class SignalSafeEvent:
    """Replaces threading.Event, whose lock an exception from a signal handler can leave held, or release twice.

    Each waiter blocks on a lock of its own. SimpleQueue.get would lose its timeout if a signal handler outlasted it.
    """

    def __init__(self) -> None:
        self._is_set = False
        self._waiters: set[threading.Lock] = set()

    def is_set(self) -> bool:
        return self._is_set

    def set(self) -> None:
        self._is_set = True
        for waiter in self._waiters.copy():
            # An earlier call may have released it.
            with suppress(RuntimeError):
                waiter.release()

    def clear(self) -> None:
        self._is_set = False

    def wait(self, timeout_s: float | None = None) -> bool:
        deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
        waiter = threading.Lock()
        waiter.acquire()
        try:
            self._waiters.add(waiter)
            while not self._is_set:
                remaining_s = deadline - time.monotonic()
                if remaining_s <= 0:
                    return False
                if waiter.acquire(timeout=min(remaining_s, _SIGNAL_CHECK_INTERVAL_S)):
                    break
            return True
        finally:
            self._waiters.discard(waiter)
