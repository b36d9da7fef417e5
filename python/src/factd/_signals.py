"""Lets a signal handler close a client, although the code that it has interrupted may hold the client's locks.

Enter those locks directly. Condition and contextmanager run Python code after they acquire a lock, and an exception
from a signal handler there leaves it locked. gRPC uses Condition, so its calls never run on the main thread.
"""

import os
import sys
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable
from queue import Empty, SimpleQueue
from typing import Any, TypeVar, cast

from factd.errors import PermanentError
from factd.v1.common_pb2 import ErrorCode

_Result = TypeVar("_Result")
# A function, and the queue for its result and its exception.
_Job = tuple[Callable[[], Any], SimpleQueue[tuple[Any, BaseException | None]]]

# The job queues of the idle call threads. A forked process inherits no thread. There is a second thread only after
# a signal handler has interrupted a call.
_idle_queues_by_pid: defaultdict[int, list[SimpleQueue[_Job]]] = defaultdict(list)


def run_outside_main_thread(function: Callable[[], _Result], poll_interval_s: float) -> _Result:
    """Return the result of `function`, which no signal handler interrupts. It continues if the wait is interrupted.

    A signal that another thread receives does not end the wait, so its handler runs after `poll_interval_s`.
    """
    if threading.current_thread() is not threading.main_thread() or sys.is_finalizing():
        return function()
    if idle_queues := _idle_queues_by_pid[os.getpid()]:
        jobs = idle_queues.pop()
    else:
        jobs = SimpleQueue()
        try:
            threading.Thread(target=_run_jobs, args=[jobs], name="factd-call", daemon=True).start()
        except RuntimeError:
            # No thread can start while the interpreter exits.
            return function()
    outcomes: SimpleQueue[tuple[Any, BaseException | None]] = SimpleQueue()
    jobs.put((function, outcomes))
    while True:
        try:
            result, error = outcomes.get(timeout=poll_interval_s)
        except Empty:
            continue
        if error:
            raise error
        return cast(_Result, result)


def _run_jobs(jobs: SimpleQueue[_Job]) -> None:
    outcome: tuple[Any, BaseException | None]
    while True:
        function, outcomes = jobs.get()
        try:
            outcome = function(), None
        except BaseException as error:
            outcome = None, error
        _idle_queues_by_pid[os.getpid()].append(jobs)
        outcomes.put(outcome)
        # A client that nobody has closed can still be collected.
        del function, outcomes, outcome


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
