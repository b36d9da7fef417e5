"""The Python worker counts a function's timeout from the start of its run, and reports that start."""

import threading
import time
from queue import SimpleQueue
from typing import cast

from factd._dispatcher import Dispatcher, Task
from factd._service import Termination
from factd._streams import Stream
from factd.v1.work_pb2 import Lease, LeaseBatch, Outcome, ReadResponse, RunStart, WorkerHello, WorkRequest, WorkResponse
from harness import TIMEOUT_S, wait_until


class RecordingStream:
    def __init__(self) -> None:
        self.requests: SimpleQueue[WorkRequest] = SimpleQueue()

    def send_request(self, request: WorkRequest) -> None:
        self.requests.put(request)


def take_lease(lease: Lease) -> tuple[Dispatcher, RecordingStream, Task]:
    dispatcher, stream = Dispatcher(WorkerHello(), 1, Termination("worker")), RecordingStream()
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
