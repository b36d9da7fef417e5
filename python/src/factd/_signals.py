"""Lets a signal handler close a client, although the code that it has interrupted may hold the client's locks.

Enter those locks directly. Condition and contextmanager run Python code after they acquire a lock, and an exception
from a signal handler there leaves it locked. gRPC uses Condition, so its calls never run on the main thread.
Nor do the changes that wait for an answer, because later changes wait for them.
"""

import _thread
import os
import sys
import threading
import weakref
from collections.abc import Callable, Iterable
from concurrent.futures import CancelledError
from contextlib import suppress
from dataclasses import dataclass, field
from queue import Empty, SimpleQueue
from typing import Any, TypeVar, cast

from factd.errors import PermanentError
from factd.v1.common_pb2 import ErrorCode

_Result = TypeVar("_Result")

_POLL_INTERVAL_S = 0.1


class _CallThread:
    """The thread ends when this object is collected, so an exception from a signal handler cannot leak it."""

    def __init__(self) -> None:
        self.jobs: SimpleQueue[object] = SimpleQueue()
        # The callback runs no Python code, in which an exception from a signal handler would be ignored.
        sentinel = weakref.ref(self, self.jobs.put)
        thread = threading.Thread(target=_run_jobs, args=[self.jobs, sentinel], name="factd-call", daemon=True)
        # Unlike Thread.start, this takes no lock.
        _thread.start_new_thread(_start_or_run, (thread,))


def _start_or_run(thread: threading.Thread) -> None:
    try:
        thread.start()
    except RuntimeError:
        # The interpreter has begun to exit, and a job may be waiting.
        thread.run()


@dataclass
class _Job:
    function: Callable[[], Any]
    # Cleared when the function has ended, because the traceback of an exception retains the job.
    thread: _CallThread | None
    # Receives the result and the exception.
    outcomes: SimpleQueue[tuple[Any, BaseException | None]] = field(default_factory=SimpleQueue)
    # The main thread no longer waits, as after an exception from a signal handler.
    is_cancelled: bool = False


class _ThreadState(threading.local):
    job: _Job | None = None


_thread_state = _ThreadState()

# A process keeps one idle call thread. A forked process inherits no thread.
_idle_threads_by_pid: dict[int, _CallThread] = {}


def run_outside_main_thread(function: Callable[[], _Result], poll_interval_s: float) -> _Result:
    """Return the result of `function`, which no signal handler interrupts.

    If the wait is interrupted, `function` continues until it calls check_is_not_cancelled.
    A signal that another thread receives does not end the wait, so its handler runs after `poll_interval_s`.
    """
    if threading.current_thread() is not threading.main_thread() or sys.is_finalizing():
        return function()
    job = _Job(function, _idle_threads_by_pid.pop(os.getpid(), None))
    if job.thread is None:
        try:
            job.thread = _CallThread()
        except RuntimeError:
            # No thread can start while the interpreter exits.
            return function()
    outcome = None
    try:
        job.thread.jobs.put(job)
        while outcome is None:
            with suppress(Empty):
                outcome = job.outcomes.get(timeout=poll_interval_s)
    finally:
        job.is_cancelled = True
    result, error = outcome
    if error:
        raise error
    return cast(_Result, result)


def start_thread(name: str, target: Callable[[], None], *, is_daemon: bool = True) -> threading.Thread:
    """Thread.start takes a global lock, which an interrupt of the main thread could leave held."""
    thread = threading.Thread(target=target, name=f"factd-{name}", daemon=is_daemon)
    run_outside_main_thread(thread.start, _POLL_INTERVAL_S)
    return thread


def check_is_not_cancelled() -> None:
    if _thread_state.job and _thread_state.job.is_cancelled:
        raise CancelledError


def _run_jobs(jobs: SimpleQueue[_Job], sentinel: object) -> None:
    outcome: tuple[Any, BaseException | None]
    while (job := jobs.get()) is not sentinel:
        _thread_state.job = job
        try:
            outcome = job.function(), None
        except BaseException as error:
            outcome = None, error
        _idle_threads_by_pid[os.getpid()] = cast(_CallThread, job.thread)
        job.thread = None
        job.outcomes.put(outcome)
        # A client that nobody has closed can still be collected.
        del job, _thread_state.job, outcome


def run_close(close: Callable[[], None], locks: Iterable[threading.RLock]) -> None:
    """Run `close`. If this thread holds one of `locks`, start it on a thread for which the interpreter's exit waits."""
    locks = tuple(locks)
    if any(map(_is_held, locks)):
        start_thread("deferred-close", close, is_daemon=False)
        return
    try:
        close()
    except BaseException:
        release_leaked_locks(*locks)
        raise


def release_leaked_locks(*locks: threading.RLock) -> None:
    """Python 3.14 can run a signal handler after `with` has acquired a lock, and before it protects the block."""
    for lock in locks:
        while _is_held(lock):
            lock.release()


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
