"""A worker, which runs functions on a pool of threads."""

import os
import secrets
import time
import traceback
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial

from factd._cluster import Cluster
from factd._dispatcher import Dispatcher, Task
from factd._event import SignalSafeEvent
from factd._fork import add_to_worker_count, check_can_connect
from factd._hung_runs import HungRun, HungRuns
from factd._limits import check_value, clamp_timeout, convert_to_milliseconds
from factd._service import Service, Termination
from factd._signals import run_outside_main_thread, start_thread
from factd._streams import RateLimitedLog, StreamSet
from factd._watchdog import TICK_S
from factd.context import FactContext
from factd.options import ClientOptions
from factd.v1.work_pb2 import RESULT_KIND_COMMIT, RESULT_KIND_FAIL, FunctionOffer, Result, WorkerHello

_TIMER_INTERVAL_S = 0.004
_MAX_FAILURE_MESSAGE_LENGTH = 2000
_MAX_CAUSE_COUNT = 8
# The worker stops if its hung threads outnumber its slots by more than this.
_MAX_EXTRA_HUNG_COUNT = 256


@dataclass(frozen=True)
class Function:
    """A deterministic function of what it reads through its context. It may run more than once for the same inputs.

    Attributes:
        name: The name that definitions refer to.
        compute: Returns the fact's value. An exception makes the fact FAILED.
        version: The worker gets leases only while this is the function's current version.
        timeout_s: A run that takes longer fails, and a new thread takes over its slot.
    """

    name: str
    compute: Callable[[FactContext], bytes]
    version: int = 1
    timeout_s: float = 300


class Worker(Service):
    """Starts at once, and repairs facts until it is closed.

    Args:
        functions: What the worker can compute.
        options: The cluster, as ClientOptions or as endpoints. The default comes from the environment.
        slots: How many functions run at once, each on its own thread.
        name: Shown by `factd explain`. The default is worker-PID.
        lease_s: How long leases outlive the last heartbeat.
        shutdown_timeout_s: How long `close` waits for running functions.
    """

    def __init__(
        self,
        functions: Iterable[Function],
        options: ClientOptions | str | None = None,
        *,
        slots: int = 8,
        name: str | None = None,
        lease_s: float = 10,
        shutdown_timeout_s: float = 30,
    ) -> None:
        self._functions = list(functions)
        names = [function.name for function in self._functions]
        if not names or len({(function.name, function.version) for function in self._functions}) < len(names):
            raise ValueError(f"functions must be non-empty and distinct in name or version, got {names}")
        if slots < 1:
            raise ValueError(f"slots must be positive, got {slots}")
        offers = [
            FunctionOffer(
                function=function.name, version=function.version, timeout_ms=convert_to_milliseconds(function.timeout_s)
            )
            for function in self._functions
        ]
        hello = WorkerHello(
            worker_name=name or f"worker-{os.getpid()}",
            functions=offers,
            lease_ms=convert_to_milliseconds(lease_s),
            reports_starts=True,
            worker_id=secrets.randbits(64),
        )
        self._shutdown_timeout_s = clamp_timeout(shutdown_timeout_s)
        self._failure_log = RateLimitedLog(interval_s=10)
        self._termination = Termination(f"worker {hello.worker_name!r}")
        check_can_connect()
        self._cluster = Cluster(options)
        add_to_worker_count(1)
        self._dispatcher = Dispatcher(hello, slots, self._termination)
        self._streams = StreamSet(self._cluster, "Work", self._dispatcher, to_every_node=True)
        self._max_hung_count = slots + _MAX_EXTRA_HUNG_COUNT
        self._hung_runs = HungRuns()
        self._timer_ended = SignalSafeEvent()
        start_thread("worker-timer", self._run_until_stopped)
        for _ in range(slots):
            self._start_slot()

    def close(self) -> None:
        """Return the leases that have not started, and wait up to shutdown_timeout_s for the others."""
        if not self._termination.owner.is_current():
            return
        run_outside_main_thread(self._dispatcher.start_draining, TICK_S)
        self._timer_ended.wait(self._shutdown_timeout_s)
        self._termination.stop_service()
        self._timer_ended.wait()

    def _start_slot(self) -> None:
        start_thread("slot", partial(self._stop_on_error, self._run_slot))

    def _stop_on_error(self, loop: Callable[[], None]) -> None:
        """A worker that has lost one of its threads must not go on unnoticed."""
        try:
            loop()
        except BaseException as error:
            self._termination.stop_service(error)
            self._dispatcher.start_draining()

    def _run_until_stopped(self) -> None:
        try:
            self._stop_on_error(self._run_timers)
            self._termination.stop_service()
            if not self._termination.error:
                self._dispatcher.release_running_tasks()
            self._streams.close()
            self._cluster.close()
            add_to_worker_count(-1)
        finally:
            self._timer_ended.set()

    def _run_slot(self) -> None:
        while task := self._dispatcher.take_task():
            context = task.context = FactContext(task.lease, task.term, partial(self._dispatcher.fetch_inputs, task))
            has_slot = self._dispatcher.finish_task(task, self._run_function(task, context))
            # The context refers to its task.
            task.context = None
            if not has_slot:
                # The run timed out, so another thread has this slot.
                self._hung_runs.remove_run(context)
                return

    def _run_function(self, task: Task, context: FactContext) -> Result:
        function = self._functions[task.lease.function_index]
        try:
            self._dispatcher.start_run(task)
            if self._hung_runs.count_runs():
                self._hung_runs.check_repetition(task.lease, context, time.monotonic())
            value = function.compute(context)
            check_value(value)
            result = Result(kind=RESULT_KIND_COMMIT, value=value)
        except BaseException as error:
            if not task.has_ended:
                self._failure_log.log_warning(f"function {function.name!r} failed for {context.key!r}", error)
            result = Result(kind=RESULT_KIND_FAIL, failure_message=_describe_failure(error))
        if unread_indexes := context.list_unread_indexes():
            result.unread_indexes.extend(unread_indexes)
        if read_order := context.list_read_order():
            result.read_order.extend(read_order)
        return result

    def _run_timers(self) -> None:
        while not self._termination.event.is_set() and not self._dispatcher.is_drained():
            self._dispatcher.wait_for_leases()
            time.sleep(_TIMER_INTERVAL_S)
            now = time.monotonic()
            for task in self._dispatcher.run_timers():
                function = self._functions[task.lease.function_index]
                if task.has_timed_out(function.timeout_s, now) and (context := task.context):
                    self._abandon_task(task, function, context)

    def _abandon_task(self, task: Task, function: Function, context: FactContext) -> None:
        """Python cannot interrupt a thread, so the function runs on until it returns or reads an input."""
        message = f"function {function.name!r} exceeded its timeout of {function.timeout_s} s"
        # Added first, because the function may return at any moment.
        self._hung_runs.add_run(HungRun(task.lease, context, time.monotonic()))
        if not self._dispatcher.finish_task(task, Result(kind=RESULT_KIND_FAIL, failure_message=message)):
            self._hung_runs.remove_run(context)
        elif (hung_count := self._hung_runs.count_runs()) > self._max_hung_count:
            raise RuntimeError(f"{hung_count} functions have exceeded their timeout, and are still running")
        else:
            self._failure_log.log_warning(f"{message} for {task.lease.key!r}")
            self._start_slot()


def _describe_failure(error: BaseException) -> str:
    descriptions: list[str] = []
    cause: BaseException | None = error
    while cause is not None and len(descriptions) < _MAX_CAUSE_COUNT:
        descriptions.append("".join(traceback.format_exception_only(cause)).strip())
        cause = cause.__cause__ if cause.__suppress_context__ else cause.__context__
    # A lone surrogate is not valid in a protobuf string.
    return "; caused by ".join(descriptions)[:_MAX_FAILURE_MESSAGE_LENGTH].encode(errors="replace").decode()
