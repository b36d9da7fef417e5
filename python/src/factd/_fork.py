"""Prepares the SDK for os.fork.

If gRPC's native threads run during a fork, the child can crash or hang in any gRPC call, even on a new channel, and
whatever GRPC_ENABLE_FORK_SUPPORT says. They end soon after the last channel has closed. So the parent closes its
channels before a fork, and their calls and streams are retried as after any lost connection. A worker would lose its
leases, so while one runs, all channels stay open, and the child refuses to connect.
"""

import os
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Protocol
from weakref import WeakSet

from factd.errors import PermanentError
from factd.v1.common_pb2 import ErrorCode

_GRPC_THREAD_PREFIXES = (b"grpc", b"event_engine", b"lifeguard", b"default-executo", b"resolver-execut")
_GRPC_SHUTDOWN_TIMEOUT_S = 2
_POLL_INTERVAL_S = 0.001
_CONFIRMATION_COUNT = 3


class ForkListener(Protocol):
    def _prepare_fork(self, after_fork: ExitStack) -> None:
        """Close all channels, and open none until `after_fork` is closed."""

    def _reset_in_child(self) -> None: ...


class ProcessOwner:
    """Identifies the process that runs the threads of a publisher, consumer or worker."""

    def __init__(self, description: str) -> None:
        self._description = description
        self._process = _get_process()

    def is_current(self) -> bool:
        return self._process is _get_process()

    def check_is_current(self) -> None:
        if not self.is_current():
            raise PermanentError(
                ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
                f"{self._description} was created before a fork, and runs only in the parent; create one in the child",
            )


class _Process:
    def __init__(self, *, can_connect: bool) -> None:
        self.pid = os.getpid()
        self.can_connect = can_connect
        self.can_child_connect = can_connect
        self.has_connected_since_fork = False
        self.worker_count = 0


_process = _Process(can_connect=True)
# Held during a fork. It guards the variables of this module.
_lock = threading.RLock()
_listeners: WeakSet[ForkListener] = WeakSet()
_after_fork = ExitStack()


def detect_fork() -> None:
    """Reset the listeners in a new child. A fork in C, as by uWSGI, runs no hook, so every call checks this."""
    global _process
    if _process.pid == os.getpid():
        return
    with _lock:
        if _process.pid != os.getpid():
            for listener in list(_listeners):
                listener._reset_in_child()
            _process = _Process(can_connect=_process.can_child_connect and not _process.has_connected_since_fork)


def _get_process() -> _Process:
    detect_fork()
    return _process


def add_fork_listener(listener: ForkListener) -> None:
    detect_fork()
    with _lock:
        _listeners.add(listener)


def add_to_worker_count(delta: int) -> None:
    with _lock:
        _get_process().worker_count += delta


def check_can_connect() -> None:
    if not _get_process().can_connect:
        raise PermanentError(
            ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
            "gRPC is unusable in this process, because it was running in the parent during the fork, as for a Worker"
            ' or another library; fork before the first connection, or use the multiprocessing start method "spawn"',
        )


def record_connection() -> None:
    check_can_connect()
    _process.has_connected_since_fork = True


def _has_grpc_stopped() -> bool:
    """gRPC has no API for this. Without /proc, the result is False."""
    names = []
    for path in Path("/proc/self/task").glob("*"):
        # The thread may have ended.
        with suppress(OSError):
            names.append((path / "comm").read_bytes())
    return bool(names) and not any(name.startswith(_GRPC_THREAD_PREFIXES) for name in names)


def _wait_for_grpc_shutdown(timeout_s: float) -> bool:
    """One listing can miss a thread, while others start or end."""
    deadline = time.monotonic() + timeout_s
    confirmation_count = 0
    while confirmation_count < _CONFIRMATION_COUNT:
        confirmation_count = confirmation_count + 1 if _has_grpc_stopped() else 0
        if confirmation_count == 0 and time.monotonic() >= deadline:
            return False
        time.sleep(_POLL_INTERVAL_S)
    return True


def _prepare_fork() -> None:
    detect_fork()
    _after_fork.enter_context(_lock)
    # It stays False if a signal handler raises an exception, which does not prevent the fork.
    was_stopped, _process.can_child_connect = _process.can_child_connect, False
    if _process.worker_count or not _process.can_connect:
        return
    for listener in list(_listeners):
        listener._prepare_fork(_after_fork)
    if _process.has_connected_since_fork:
        _process.can_child_connect = _wait_for_grpc_shutdown(_GRPC_SHUTDOWN_TIMEOUT_S)
        _process.has_connected_since_fork = False
    else:
        _process.can_child_connect = was_stopped or _wait_for_grpc_shutdown(0)


def _finish_fork() -> None:
    # Another thread may fork as soon as _lock is released.
    _after_fork.pop_all().close()


def _finish_fork_in_child() -> None:
    _finish_fork()
    detect_fork()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_prepare_fork, after_in_parent=_finish_fork, after_in_child=_finish_fork_in_child)
