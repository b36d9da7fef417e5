"""The worker protocol: it queues leases for the slots, and sends their reads, results and heartbeats."""

import secrets
import threading
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from queue import SimpleQueue

from factd._limits import BATCH_BYTES
from factd._service import Termination
from factd._streams import Stream
from factd.context import FactContext, LeaseEnded
from factd.errors import PermanentError
from factd.v1.common_pb2 import Definition, InputKey
from factd.v1.work_pb2 import (
    Input,
    Lease,
    LeaseBatch,
    Outcome,
    ReadResponse,
    Result,
    ResultBatch,
    ResultKind,
    WorkerHello,
    WorkRequest,
    WorkResponse,
)

_URGENT_PRIORITY = 2
_HEARTBEAT_INTERVAL_S = 0.075
# If no queued lease could start for this long, the worker returns them all.
_MAX_STALL_S = 0.1
# A slot holds many leases of a short function, so it can compute them much faster than the nodes log them. It waits
# while the results without an outcome have this size. The number of leases bounds small results well enough.
_MAX_UNANSWERED_BYTES = 16 << 20
_MIN_COUNTED_BYTES = 1024
_RELEASE_TIMEOUT_S = 1
# gRPC does not report a GOAWAY, after which a proxy may close the connection. A new call uses a new connection then,
# so the stream of a longer run moves to a new call at this interval.
_MOVE_INTERVAL_S = 1
# A move sends no heartbeat until it has had the GIL many times. So none starts after the timers have paused for this
# part of the lease duration.
_MAX_PAUSE_FRACTION = 0.03
_LEASE_ENDED = ReadResponse()

# The shard, the term and the counter.
_LeaseId = tuple[int, int, int]


@dataclass(eq=False, repr=False)
class _Connection:
    """One node's stream, its leases until their outcomes, and its next request."""

    stream: Stream
    hello: WorkerHello
    tasks: dict[_LeaseId, "Task"] = field(default_factory=dict)
    request: WorkRequest = field(default_factory=WorkRequest)
    result_batches: dict[tuple[int, int], ResultBatch] = field(default_factory=dict)
    result_bytes: int = 0
    sent_time: float = 0
    moved_time: float = 0


# A failed deque.remove formats its argument, which would include the inputs of every lease.
@dataclass(eq=False, repr=False, slots=True)
class Task:
    """One lease."""

    connection: _Connection
    shard: int
    term: int
    lease: Lease
    priority: int
    received_time: float
    # 0 until the function runs.
    start_time: float = 0
    is_start_reported: bool = False
    # Set during the run.
    context: FactContext | None = None
    # The lease has a result, or is void.
    has_ended: bool = False
    # The size of its result, if that counts toward _MAX_UNANSWERED_BYTES.
    counted_bytes: int = 0
    # Set by the first read that needs the node.
    read_responses: SimpleQueue[ReadResponse] | None = None

    def has_timed_out(self, timeout_s: float, now: float) -> bool:
        return self.start_time > 0 and now - self.start_time > timeout_s


class Dispatcher:
    """Thread-safe. One lock guards the connections.

    Busy slots would form a convoy on that lock, so they use only atomic operations on deques and sets.
    See journal/python-sdk.md.
    """

    def __init__(self, hello: WorkerHello, slot_count: int, termination: Termination) -> None:
        self._hello = hello
        self._slot_count = slot_count
        self._termination = termination
        self._lock = threading.Lock()
        self._has_queued_task = threading.Condition(self._lock)
        self._has_lease = threading.Condition(self._lock)
        self._has_no_lease = threading.Condition(self._lock)
        self._has_result_room = threading.Condition(self._lock)
        self._unanswered_bytes = 0
        self._connections: dict[Stream, _Connection] = {}
        self._queues: list[deque[Task]] = [deque() for _ in range(_URGENT_PRIORITY + 1)]
        self._running_tasks: set[Task] = set()
        self._finished_tasks: deque[tuple[Task, Result]] = deque()
        self._progress_time = 0.0
        self._timer_time = 0.0
        self._pause_end_time = 0.0
        self._is_stalled = False
        self._is_draining = False

    def on_open(self, stream: Stream) -> None:
        request = WorkRequest(hello=self._hello)
        request.hello.session_secret = secrets.randbits(64) | 1
        with self._lock:
            connection = self._connections[stream] = _Connection(stream, request.hello, request=request)
            self._send_request(connection)

    def on_response(self, stream: Stream, payload: bytes) -> None:
        response = WorkResponse.FromString(payload)
        if response.is_moved:
            stream.drain_current_call()
        with self._lock:
            connection = self._connections[stream]
            for outcomes in response.outcomes:
                shard, term = outcomes.shard, outcomes.term
                for counter in outcomes.counters[:]:
                    if task := connection.tasks.pop((shard, term, counter), None):
                        self._end_lease(task)
            for read in response.reads:
                lease_id = (read.shard, read.term, read.counter)
                if task := connection.tasks.get(lease_id):
                    if read.outcome == Outcome.OUTCOME_ACCEPTED and task.read_responses:
                        task.read_responses.put(read)
                    else:
                        self._end_lease(connection.tasks.pop(lease_id))
            for batch in response.leases:
                self._accept_leases(connection, batch)
            for promotion in response.promotions:
                if task := connection.tasks.get((promotion.shard, promotion.term, promotion.counter)):
                    self._promote_task(task)
            if connection.request.reads:
                self._send_request(connection)

    def on_end(self, stream: Stream) -> None:
        with self._lock:
            for task in self._connections.pop(stream).tasks.values():
                self._end_lease(task)

    def on_permanent_error(self, error: PermanentError) -> None:
        self._termination.stop_service(error)
        self.start_draining()

    def take_task(self) -> Task | None:
        """Block until a lease can start. Return None once the worker drains."""
        if self._is_stalled:
            with self._lock:
                self._is_stalled = False
                self._send_to_all()
        while (task := self._pop_task()) is None:
            with self._lock:
                if self._is_draining:
                    return None
                self._has_queued_task.wait_for(lambda: self._is_draining or any(self._queues))
        self._progress_time = time.monotonic()
        self._running_tasks.add(task)
        return task

    def start_run(self, task: Task) -> None:
        """Start the function's timeout. Raise LeaseEnded if the node refuses to confirm the start."""
        if task.lease.needs_start_confirmation:
            self.fetch_inputs(task, [], [])
        task.start_time = time.monotonic()

    def fetch_inputs(
        self, task: Task, keys: list[InputKey], unread_indexes: list[int], definitions: Sequence[Definition] = ()
    ) -> Sequence[Input]:
        """Block until the node answers. Raise LeaseEnded if the lease ends first.

        A message costs more than a run, so reads behind a queued request share one, at the next response or timer.
        """
        with self._lock:
            if task.has_ended:
                raise LeaseEnded
            responses = task.read_responses = task.read_responses or SimpleQueue()
            task.connection.request.reads.add(
                shard=task.shard,
                term=task.term,
                counter=task.lease.counter,
                keys=keys,
                unread_indexes=unread_indexes,
                definitions=definitions,
            )
            if task.priority == _URGENT_PRIORITY or not task.connection.stream.has_queued_requests():
                self._send_request(task.connection)
        response = responses.get()
        if response.outcome != Outcome.OUTCOME_ACCEPTED:
            raise LeaseEnded
        return response.inputs

    def finish_task(self, task: Task, result: Result) -> bool:
        """Free the task's slot, and send `result` unless the lease is void. Return False if it was freed before."""
        try:
            self._running_tasks.remove(task)
        except KeyError:
            return False
        result.compute_micros = round((time.monotonic() - task.start_time) * 1e6)
        is_counted = len(result.value) >= _MIN_COUNTED_BYTES
        if is_counted:
            with self._lock:
                task.counted_bytes = 0 if task.has_ended else len(result.value)
                self._unanswered_bytes += task.counted_bytes
        self._finished_tasks.append((task, result))
        # Otherwise the slots or gRPC have other work, and the timer sends many results in one message.
        if task.priority == _URGENT_PRIORITY or not (any(self._queues) or task.connection.stream.has_queued_requests()):
            with self._lock:
                self._send_results()
        if is_counted:
            with self._lock:
                self._has_result_room.wait_for(lambda: self._unanswered_bytes < _MAX_UNANSWERED_BYTES)
        return True

    def wait_for_leases(self) -> None:
        with self._lock:
            self._has_lease.wait_for(lambda: self._is_draining or self._has_unfinished_leases())

    def run_timers(self) -> list[Task]:
        """Send the delayed results, the starts of runs and the heartbeats, and return the running tasks."""
        with self._lock:
            now = time.monotonic()
            if now - self._timer_time > _MAX_PAUSE_FRACTION * self._hello.lease_ms / 1000:
                self._pause_end_time = now
            self._timer_time = now
            self._send_results()
            is_full = len(self._running_tasks) == self._slot_count
            if is_full and any(self._queues) and now - self._progress_time > _MAX_STALL_S:
                self._is_stalled = True
                self._release_queued_tasks()
            elif self._is_stalled and not is_full:
                self._is_stalled = False
                self._send_to_all()
            running_tasks = list(self._running_tasks)
            for task in running_tasks:
                if task.start_time > 0 and not task.is_start_reported and not task.has_ended:
                    task.is_start_reported = True
                    task.connection.request.starts.add(shard=task.shard, term=task.term, counter=task.lease.counter)
                interval_start_time = max(task.start_time, task.connection.moved_time, self._pause_end_time)
                if task.start_time > 0 and now - interval_start_time > _MOVE_INTERVAL_S:
                    task.connection.moved_time = now
                    task.connection.stream.resume_request = WorkRequest(resume=task.connection.hello)
            for connection in self._connections.values():
                is_due = connection.tasks and now - connection.sent_time >= _HEARTBEAT_INTERVAL_S
                # A queued request renews the leases too. While functions hold the GIL, gRPC sends less than one
                # request in each interval, so further heartbeats would delay reads, results and probes without bound.
                if is_due and not connection.stream.has_queued_requests():
                    self._send_request(connection)
            return running_tasks

    def start_draining(self) -> None:
        """Stop the grants, return the queued leases, and let idle slots exit."""
        with self._lock:
            self._is_draining = True
            self._release_queued_tasks()
            self._has_queued_task.notify_all()
            self._has_lease.notify_all()

    def release_running_tasks(self) -> None:
        """Wait for the outcomes too: a node counts a crash against each lease that is open when its stream ends."""
        with self._lock:
            self._send_results()
            for task in list(self._running_tasks):
                if not task.has_ended:
                    self._add_result(task, Result(kind=ResultKind.RESULT_KIND_RELEASE))
            self._send_results()
            self._has_no_lease.wait_for(
                lambda: not any(connection.tasks for connection in self._connections.values()), _RELEASE_TIMEOUT_S
            )

    def is_drained(self) -> bool:
        with self._lock:
            return self._is_draining and not self._has_unfinished_leases()

    def _end_lease(self, task: Task) -> None:
        task.has_ended = True
        if task.read_responses:
            task.read_responses.put(_LEASE_ENDED)
        if self._is_draining:
            self._has_no_lease.notify()
        if task.counted_bytes:
            self._unanswered_bytes -= task.counted_bytes
            self._has_result_room.notify_all()

    def _has_unfinished_leases(self) -> bool:
        return bool(self._running_tasks) or any(connection.tasks for connection in self._connections.values())

    def _accept_leases(self, connection: _Connection, batch: LeaseBatch) -> None:
        now = time.monotonic()
        if not any(self._queues):
            self._progress_time = now
        shard, term = batch.shard, batch.term
        for lease in batch.leases[:]:
            task = Task(connection, shard, term, lease, min(lease.priority, _URGENT_PRIORITY), now)
            connection.tasks[shard, term, lease.counter] = task
            self._queues[task.priority].append(task)
        if self._is_draining:
            self._release_queued_tasks()
        self._has_queued_task.notify(len(batch.leases))
        self._has_lease.notify()

    def _pop_task(self) -> Task | None:
        for queue in reversed(self._queues):
            while queue:
                try:
                    task = queue.popleft()
                except IndexError:
                    break
                if not task.has_ended:
                    return task
        return None

    def _promote_task(self, task: Task) -> None:
        # A task that has started is in no queue.
        with suppress(ValueError):
            self._queues[task.priority].remove(task)
            self._queues[_URGENT_PRIORITY].append(task)
        task.priority = _URGENT_PRIORITY

    def _release_queued_tasks(self) -> None:
        while task := self._pop_task():
            self._add_result(task, Result(kind=ResultKind.RESULT_KIND_RELEASE))
        self._send_to_all()

    def _send_results(self) -> None:
        for _ in range(len(self._finished_tasks)):
            task, result = self._finished_tasks.popleft()
            if not task.has_ended:
                self._add_result(task, result)
                if task.connection.result_bytes >= BATCH_BYTES:
                    self._send_request(task.connection)
        for connection in self._connections.values():
            if connection.result_batches or connection.request.reads:
                self._send_request(connection)

    def _add_result(self, task: Task, result: Result) -> None:
        now = time.monotonic()
        task.has_ended = True
        result.counter = task.lease.counter
        result.fact_id = task.lease.fact_id
        result.held_micros = round((now - task.received_time) * 1e6)
        connection = task.connection
        batch = connection.result_batches.get((task.shard, task.term))
        if batch is None:
            batch = connection.request.results.add(shard=task.shard, term=task.term)
            connection.result_batches[task.shard, task.term] = batch
        batch.results.append(result)
        connection.result_bytes += result.ByteSize()

    def _send_to_all(self) -> None:
        for connection in self._connections.values():
            self._send_request(connection)

    def _send_request(self, connection: _Connection) -> None:
        connection.request.slot_count = 0 if self._is_draining or self._is_stalled else self._slot_count
        connection.request.held_lease_count = len(self._running_tasks) + sum(map(len, self._queues))
        connection.stream.send_request(connection.request)
        connection.request = WorkRequest()
        connection.result_batches.clear()
        connection.result_bytes = 0
        connection.sent_time = time.monotonic()
