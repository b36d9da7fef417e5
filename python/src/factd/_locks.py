"""Locks that keep the changes of one client in the order of their calls."""

import threading
import time
from dataclasses import dataclass
from enum import Enum, auto

from factd.errors import create_unavailable

# A namespace and a name.
Key = tuple[str, str]


class Mode(Enum):
    """Changes with the same mode share a lock, except for EXCLUSIVE."""

    # A write changes the key without a condition on it. The cluster orders these by sequence.
    WRITE = auto()
    # A write has a condition on the key, and does not change it.
    TEST = auto()
    # A compare-and-set of an existing record. Two of them are on different threads, and so have no order.
    # Neither makes the cluster drop the other, whose condition fails instead.
    BLOCKING_COMPARE_AND_SET = auto()
    EXCLUSIVE = auto()


@dataclass(eq=False)
class LockSet:
    """The locks of one change."""

    modes: dict[Key, Mode]
    has_later_write: bool = False


class KeyLocks:
    """Each key grants its lock in the order of the requests, so there is no deadlock. Thread-safe."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        # The holders of each key, and then its waiters.
        self._queues: dict[Key, list[LockSet]] = {}

    def request_locks(self, locks: LockSet, reusable_locks: LockSet | None = None) -> LockSet:
        """Return `locks`, or else the equivalent `reusable_locks` if no conflicting request has followed them."""
        with self._condition:
            for key, mode in locks.modes.items():
                if mode is Mode.WRITE:
                    for earlier in self._queues.get(key, ()):
                        earlier.has_later_write = True
            if reusable_locks and self._has_no_conflict(reusable_locks, with_later=True):
                reusable_locks.has_later_write = False
                return reusable_locks
            for key in locks.modes:
                self._queues.setdefault(key, []).append(locks)
            return locks

    def is_acquired(self, locks: LockSet) -> bool:
        with self._condition:
            return self._has_no_conflict(locks, with_later=False)

    def wait_for_locks(self, locks: LockSet, deadline: float) -> None:
        with self._condition:
            if not self._condition.wait_for(lambda: self.is_acquired(locks), deadline - time.monotonic()):
                raise create_unavailable(
                    "timed out; the call waited for an earlier change of this client to the same key"
                )

    def release_locks(self, locks: LockSet) -> None:
        """Release the locks, or withdraw their requests. Call it once."""
        with self._condition:
            for key in locks.modes:
                self._queues[key].remove(locks)
                if not self._queues[key]:
                    del self._queues[key]
            self._condition.notify_all()

    def _has_no_conflict(self, locks: LockSet, *, with_later: bool) -> bool:
        """Compare `locks` with the later requests of their keys, or else with the earlier ones."""
        for key, mode in locks.modes.items():
            for other in reversed(self._queues[key]) if with_later else self._queues[key]:
                if other is locks:
                    break
                if other.modes[key] is not mode or mode is Mode.EXCLUSIVE:
                    return False
        return True
