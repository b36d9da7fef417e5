"""An event that the main thread may set and wait for."""

import threading
from contextlib import suppress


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
        waiter = threading.Lock()
        waiter.acquire()
        try:
            self._waiters.add(waiter)
            return self._is_set or waiter.acquire(timeout=-1 if timeout_s is None else max(0, timeout_s))
        finally:
            self._waiters.discard(waiter)
