"""A publisher stays within what its link and its cluster take, and closing it loses no value."""

import math
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import cast

import pytest
from factd import Client, ClientOptions, FactdError, PermanentError, RetryableError, UnknownOutcomeError
from factd._cluster import Cluster
from factd._receipts import Receipts
from factd._streams import Stream
from factd._writes import Writer
from factd.publisher import _Sender
from factd.v1.common_pb2 import ErrorCode
from factd.v1.evidence_pb2 import WriteOutcome, WriteRequest, WriteRequests, WriteResponse, WriteResponses
from fakes import FakeNode
from harness import TIMEOUT_S, wait_until

VALUE_BYTES = 100_000


def create_value(index: int) -> bytes:
    return str(index).encode().ljust(VALUE_BYTES)


class ManualStream:
    """The stream of a publisher, whose responses the test provides."""

    def __init__(self, cluster: Cluster) -> None:
        self.receipts = Receipts()
        self.writes: list[WriteRequest] = []
        self.answers_probes = False
        self.writer = Writer(cluster)
        self.sender = _Sender(cluster, self.writer)
        self.sender.on_open(cast(Stream, self))

    def send_request(self, message: WriteRequests) -> None:
        self.writes.extend(message.requests)
        self.receipts.sent_offset += message.ByteSize()

    def send_probe(self) -> None:
        self.receipts.record_probe()
        if self.answers_probes:
            self.receipts.record_probe_response()

    def publish_value(self, key: str, index: int) -> None:
        self.sender.add_value(key, create_value(index))
        self.end_interval()

    def end_interval(self) -> None:
        with self.sender._lock:
            self.sender._send_values(cast(Stream, self))

    def time_out_values(self) -> None:
        with self.sender._lock:
            for value in self.sender._latest_values.values():
                value.deadline = 0
            self.sender._expire_values(1)

    def answer_writes(self) -> None:
        with self.sender._lock:
            self.send_responses()
            self.end_interval()

    def send_responses(self) -> None:
        responses = WriteResponses(
            responses=[
                WriteResponse(outcome=WriteOutcome.WRITE_OUTCOME_APPLIED, sequence=write.id.sequence)
                for write in list(self.writes)
            ]
        )
        self.sender.on_response(cast(Stream, self), responses.SerializeToString())

    def list_indexes(self) -> list[int]:
        return [int(write.changes[0].put.value) for write in self.writes]


@pytest.fixture
def stream() -> Iterator[ManualStream]:
    with closing(Cluster(ClientOptions(timeout_s=math.inf))) as cluster:
        stream = ManualStream(cluster)
        yield stream
        stream.sender.on_permanent_error(PermanentError(ErrorCode.ERROR_CODE_FAILED_PRECONDITION, "the test has ended"))


@pytest.mark.parametrize(("answers_probes", "limit_bytes"), [(False, 256 << 10), (True, 16 << 20)])
def test_values_are_replaced_while_the_link_or_the_cluster_is_behind(
    stream: ManualStream, answers_probes: bool, limit_bytes: int
) -> None:
    stream.answers_probes = answers_probes
    for index in range(200):
        stream.publish_value("rate", index)
    stream.publish_value("fee", 200)

    stream.answer_writes()

    assert stream.list_indexes() == [*range(math.ceil(limit_bytes / VALUE_BYTES)), 200, 199]


def test_values_of_many_keys_wait_for_the_link(stream: ManualStream) -> None:
    for index in range(100):
        stream.publish_value(str(index), index)
    assert len(stream.writes) == math.ceil((8 << 20) / VALUE_BYTES)

    stream.answer_writes()

    assert stream.list_indexes() == list(range(100))


def test_value_that_a_conditional_write_names_does_not_wait(stream: ManualStream) -> None:
    for index in range(10):
        stream.publish_value("rate", index)
    conditional = WriteRequest()
    conditional.conditions.add(key="rate", version=5)
    conditional.changes.add().put.key = "rate"

    locks = stream.writer.register_write(conditional)
    stream.end_interval()

    assert stream.list_indexes() == [0, 1, 2, 9]
    assert stream.writer.list_previous_sequences(conditional, locks) == [stream.writes[-1].id.sequence]


@pytest.mark.parametrize(("is_answered", "expected_error"), [(False, UnknownOutcomeError), (True, RetryableError)])
def test_unsent_value_has_an_unknown_outcome_if_the_value_that_it_replaced_may_apply(
    stream: ManualStream, is_answered: bool, expected_error: type[FactdError]
) -> None:
    stream.publish_value("rate", 0)
    if is_answered:
        stream.answer_writes()
    stream.sender.on_end(cast(Stream, stream))
    stream.sender.add_value("rate", create_value(1))

    stream.time_out_values()

    with pytest.raises(expected_error):
        stream.sender.flush()


def test_flush_reports_an_unknown_outcome_instead_of_an_earlier_refusal(stream: ManualStream) -> None:
    stream.sender.on_end(cast(Stream, stream))
    stream.sender.add_value("fee", create_value(0))
    stream.time_out_values()
    stream.publish_value("rate", 1)

    stream.time_out_values()

    with pytest.raises(UnknownOutcomeError, match="rate"):
        stream.sender.flush()


def test_every_concurrent_flush_reports_the_failure(stream: ManualStream) -> None:
    stream.publish_value("rate", 0)
    with ThreadPoolExecutor() as executor:
        flushes = [executor.submit(stream.sender.flush) for _ in range(2)]
        wait_until(lambda: len(stream.sender._running_flushes) == len(flushes))

        stream.time_out_values()

    assert [type(flush.exception()) for flush in flushes] == [UnknownOutcomeError] * 2
    stream.sender.flush()


def test_response_does_not_wait_for_a_publishing_thread(stream: ManualStream) -> None:
    stream.publish_value("rate", 0)

    with ThreadPoolExecutor() as executor, stream.sender._lock:
        executor.submit(stream.send_responses).result(TIMEOUT_S)

    wait_until(lambda: not stream.sender._latest_values)
    stream.sender.flush()


def test_held_values_do_not_delay_the_next(node: FakeNode) -> None:
    node.holds_writes = True
    with Client(ClientOptions(node.address, timeout_s=math.inf)) as client:
        publisher = client.create_publisher()

        def publish_and_wait(value: bytes) -> None:
            publisher.publish("rate", value)
            wait_until(lambda: any(write.changes[0].put.value == value for write in node.writes))

        try:
            for index in range(10):
                publish_and_wait(create_value(index))
        finally:
            node.release_writes()


def test_publish_is_refused_while_close_flushes(node: FakeNode) -> None:
    node.holds_writes = True
    accepted_keys: list[str] = []
    with Client(node.address) as client, ThreadPoolExecutor() as executor:
        publisher = client.create_publisher()

        def is_refused() -> bool:
            key = str(len(accepted_keys))
            try:
                publisher.publish(key, b"value")
            except PermanentError:
                return True
            accepted_keys.append(key)
            return False

        assert not is_refused()
        closure = executor.submit(publisher.close)
        wait_until(is_refused)
        node.release_writes()
        closure.result()
    assert {write.changes[0].put.key for write in node.writes} == set(accepted_keys)


def test_close_raises_a_failure_that_another_threads_flush_has_raised(node: FakeNode) -> None:
    node.is_partitioned = True
    client = Client(ClientOptions(node.address, timeout_s=0.5))
    publisher = client.create_publisher()
    publisher.publish("rate", b"1")
    with ThreadPoolExecutor() as executor:
        assert isinstance(executor.submit(publisher.flush).exception(TIMEOUT_S), FactdError)

    with pytest.raises(FactdError):
        client.close()
