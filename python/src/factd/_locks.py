"""Keeps the changes of one client in the order of their calls.

A change that is no write waits for exclusive locks. Writes share their locks, and the cluster orders them.
"""

import threading
import time
from dataclasses import dataclass
from enum import Enum, auto

from factd.errors import create_unavailable

# A namespace and a name.
Key = tuple[str, str]


class Mode(Enum):
    """Two changes of a key conflict unless both have the same one of the first three modes."""

    # A write changes the key without a condition on it. The cluster orders these by sequence.
    WRITE = auto()
    # A write has a condition on the key, and does not change it.
    TEST = auto()
    # A compare-and-set of an existing record. Two of them are on different threads, and so have no order.
    # Neither makes the cluster drop the other, whose condition fails instead.
    BLOCKING_COMPARE_AND_SET = auto()
    # Any other write that tests and changes the key.
    UPDATE = auto()
    # A change that is no write.
    EXCLUSIVE = auto()


@dataclass(eq=False)
class LockSet:
    """The locks of one change."""

    modes: dict[Key, Mode]
    # 0 for a change that is no write.
    sequence: int = 0
    # The change conflicted with an unfinished one, so it follows all earlier writes of its keys.
    is_barrier: bool = False
    has_later_write: bool = False
    has_later_barrier: bool = False


class KeyLocks:
    """Each key grants its lock in the order of the requests, so there is no deadlock. Thread-safe."""

    def __init__(self, lock: threading.RLock) -> None:
        self._lock = lock
        self._condition = threading.Condition(lock)
        # The holders of each key, and then its waiters.
        self._queues: dict[Key, list[LockSet]] = {}

    def request_locks(self, locks: LockSet, reusable_locks: LockSet | None = None) -> LockSet:
        """Return `locks`, or else the equivalent `reusable_locks` if no barrier has followed them."""
        with self._lock:
            locks.is_barrier = any(
                mode in (Mode.UPDATE, Mode.EXCLUSIVE) or earlier.modes[key] is not mode
                for key, mode in locks.modes.items()
                for earlier in self._queues.get(key, ())
            )
            is_barrier_write = locks.is_barrier and locks.sequence > 0
            for key, mode in locks.modes.items():
                for earlier in self._queues.get(key, ()):
                    earlier.has_later_write |= mode is Mode.WRITE or is_barrier_write
            if reusable_locks and not reusable_locks.has_later_barrier:
                reusable_locks.sequence = locks.sequence
                reusable_locks.has_later_write = False
                return reusable_locks
            for key in locks.modes:
                for earlier in self._queues.get(key, ()) if is_barrier_write else ():
                    earlier.has_later_barrier = True
                self._queues.setdefault(key, []).append(locks)
            return locks

    def find_locks(self, key: Key, sequence: int) -> LockSet | None:
        with self._lock:
            return next((locks for locks in self._queues.get(key, ()) if locks.sequence == sequence), None)

    def is_acquired(self, locks: LockSet) -> bool:
        with self._lock:
            return not locks.is_barrier or not any(
                Mode.EXCLUSIVE in (mode, earlier.modes[key])
                for key, mode in locks.modes.items()
                for earlier in self._list_earlier_locks(key, locks)
            )

    def list_previous_sequences(self, locks: LockSet) -> set[int]:
        """Return the writes that a barrier names. The cluster admits a named barrier only after its own."""
        sequences = set()
        with self._lock:
            for key in locks.modes if locks.is_barrier else ():
                for earlier in reversed(self._list_earlier_locks(key, locks)):
                    sequences.add(earlier.sequence)
                    if earlier.is_barrier:
                        break
        return sequences

    def wait_for_locks(self, locks: LockSet, deadline: float) -> None:
        with self._lock:
            if not self._condition.wait_for(lambda: self.is_acquired(locks), deadline - time.monotonic()):
                raise create_unavailable(
                    "timed out; the call waited for an earlier change of this client to the same key"
                )

    def release_locks(self, locks: LockSet) -> None:
        """Release the locks, or withdraw their requests. Call it once."""
        with self._lock:
            for key in locks.modes:
                self._queues[key].remove(locks)
                if not self._queues[key]:
                    del self._queues[key]
            self._condition.notify_all()

    def _list_earlier_locks(self, key: Key, locks: LockSet) -> list[LockSet]:
        return self._queues[key][: self._queues[key].index(locks)]
