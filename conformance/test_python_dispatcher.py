"""The Python worker times and reports the runs of functions, and bounds their unanswered results."""

import threading
import time
from queue import SimpleQueue
from typing import cast
from unittest.mock import MagicMock

import pytest
from factd._dispatcher import Dispatcher, Task
from factd._service import Termination
from factd._streams import Stream
from factd.v1.work_pb2 import (
    Lease,
    LeaseBatch,
    Outcome,
    Promotion,
    ReadResponse,
    Result,
    ResultKind,
    RunStart,
    WorkerHello,
    WorkRequest,
    WorkResponse,
)
from harness import TIMEOUT_S, wait_until


class RecordingStream:
    def __init__(self) -> None:
        self.requests: SimpleQueue[WorkRequest] = SimpleQueue()
        self.resume_request: WorkRequest | None = None

    def send_request(self, request: WorkRequest) -> None:
        self.requests.put(request)

    def has_queued_requests(self) -> bool:
        return not self.requests.empty()


def take_lease(lease: Lease) -> tuple[Dispatcher, RecordingStream, Task]:
    dispatcher, stream = Dispatcher(WorkerHello(lease_ms=10_000), 1, Termination("worker")), RecordingStream()
    dispatcher.on_open(cast(Stream, stream))
    assert stream.requests.get_nowait().HasField("hello")
    grant = WorkResponse(leases=[LeaseBatch(shard=2, term=3, leases=[lease])])
    dispatcher.on_response(cast(Stream, stream), grant.SerializeToString())
    task = dispatcher.take_task()
    assert task is not None
    return dispatcher, stream, task


def test_timeout_starts_with_the_run() -> None:
    dispatcher, stream, task = take_lease(Lease(counter=7))
    task.received_time -= 60
    now = time.monotonic()

    dispatcher.start_run(task)

    assert not task.has_timed_out(1, now)
    assert task.has_timed_out(1, time.monotonic() + 2)
    wait_until(lambda: dispatcher.run_timers() == [task] and not stream.requests.empty())
    assert list(stream.requests.get_nowait().starts) == [RunStart(shard=2, term=3, counter=7)]


@pytest.mark.parametrize(("timer_interval_s", "is_moved"), [(0.1, True), (0.5, False)])
def test_long_run_moves_its_stream_unless_the_timers_pause(
    monkeypatch: pytest.MonkeyPatch, timer_interval_s: float, is_moved: bool
) -> None:
    clock = MagicMock()
    clock.monotonic.return_value = 100.0
    monkeypatch.setattr("factd._dispatcher.time", clock)
    dispatcher, stream, task = take_lease(Lease(counter=7))
    dispatcher.start_run(task)

    for _ in range(30):
        clock.monotonic.return_value += timer_interval_s
        dispatcher.run_timers()

    assert (stream.resume_request is not None) == is_moved


def test_promotion_of_a_running_task_formats_no_lease() -> None:
    dispatcher, stream, task = take_lease(Lease(counter=7))
    task.lease = lease = MagicMock(counter=7)
    lease.__repr__ = format_lease = MagicMock(return_value="lease")
    promotion = WorkResponse(promotions=[Promotion(shard=2, term=3, counter=7)])

    dispatcher.on_response(cast(Stream, stream), promotion.SerializeToString())

    format_lease.assert_not_called()


def test_heartbeat_is_not_queued_behind_another_request(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("factd._dispatcher._HEARTBEAT_INTERVAL_S", 0)
    dispatcher, stream, task = take_lease(Lease(counter=7))
    dispatcher.run_timers()

    dispatcher.start_run(task)
    for _ in range(100):
        dispatcher.run_timers()

    assert stream.requests.qsize() == 1
    assert not stream.requests.get_nowait().starts
    dispatcher.run_timers()
    assert list(stream.requests.get_nowait().starts) == [RunStart(shard=2, term=3, counter=7)]


def test_run_waits_for_the_confirmation_of_its_start() -> None:
    dispatcher, stream, task = take_lease(Lease(counter=7, needs_start_confirmation=True))
    slot_thread = threading.Thread(target=dispatcher.start_run, args=[task], daemon=True)
    slot_thread.start()

    (read,) = stream.requests.get(timeout=TIMEOUT_S).reads
    assert (read.counter, list(read.keys), task.start_time) == (7, [], 0)
    response = WorkResponse(reads=[ReadResponse(shard=2, term=3, counter=7, outcome=Outcome.OUTCOME_ACCEPTED)])
    dispatcher.on_response(cast(Stream, stream), response.SerializeToString())

    slot_thread.join(TIMEOUT_S)
    assert task.start_time > 0


def test_read_behind_a_queued_request_is_sent_by_the_timer() -> None:
    dispatcher, stream, task = take_lease(Lease(counter=7, needs_start_confirmation=True))
    stream.send_request(WorkRequest())
    threading.Thread(target=dispatcher.start_run, args=[task], daemon=True).start()
    wait_until(lambda: task.connection.request.reads)
    assert stream.requests.qsize() == 1

    dispatcher.run_timers()

    assert [len(stream.requests.get_nowait().reads) for _ in range(2)] == [0, 1]


@pytest.mark.parametrize("is_stream_ended", [False, True])
def test_slot_waits_while_too_many_result_bytes_lack_an_outcome(is_stream_ended: bool) -> None:
    dispatcher, stream, task = take_lease(Lease(counter=7))
    result = Result(kind=ResultKind.RESULT_KIND_COMMIT, value=bytes(16 << 20))
    slot_thread = threading.Thread(target=dispatcher.finish_task, args=[task, result], daemon=True)
    slot_thread.start()
    assert stream.requests.get(timeout=TIMEOUT_S).results

    # Only a slot that does not wait can fail here, and a longer join would not change that.
    slot_thread.join(0.2)
    assert slot_thread.is_alive()
    if is_stream_ended:
        dispatcher.on_end(cast(Stream, stream))
    else:
        response = WorkResponse()
        response.outcomes.add(shard=2, term=3, counters=[7])
        dispatcher.on_response(cast(Stream, stream), response.SerializeToString())

    slot_thread.join(TIMEOUT_S)
    assert not slot_thread.is_alive()
