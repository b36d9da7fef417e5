"""The timeouts and retries of the Python SDK's calls."""

import math
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest.mock import Mock

import grpc
import pytest
from factd import Client, ClientOptions, FactStatus, Function, NoticeBatch, PermanentError, Worker
from factd._cluster import Attempt
from fakes import FakeNode
from harness import TIMEOUT_S, Cluster, wait_until


@pytest.mark.parametrize("timeout_s", [math.inf, 1e10])
def test_timeout_beyond_the_range_of_grpc_deadlines(node: FakeNode, timeout_s: float) -> None:
    with ThreadPoolExecutor() as executor, Client(ClientOptions(node.address, timeout_s=timeout_s)) as client:
        assert executor.submit(client.get, "key").result(TIMEOUT_S).value == b"value"


def test_consumer_waits_for_its_handler_with_unlimited_timeouts(node: FakeNode) -> None:
    has_started, has_returned = threading.Event(), threading.Event()

    def handle_batch(batch: NoticeBatch) -> None:
        has_started.set()
        consumer.wait_for_termination(math.inf)
        has_returned.set()

    with Client(ClientOptions(node.address, timeout_s=math.inf)) as client:
        consumer = client.consume("name", handle_batch)
        node.outbox.send_notices(1)
        assert has_started.wait(TIMEOUT_S)
        consumer.close()
        assert has_returned.is_set()


def test_worker_and_lookup_with_unlimited_timeouts(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    for variable in ("FACTD_ENDPOINTS", "FACTD_CA_FILE", "FACTD_TOKEN_FILE"):
        monkeypatch.setenv(variable, cluster.environment[variable])
    function = Function(name, lambda context: b"value", timeout_s=math.inf)
    with Client() as client, Worker([function], lease_s=math.inf, shutdown_timeout_s=math.inf):
        client.define(name, name)
        assert client.lookup(name, wait_s=TIMEOUT_S).status == FactStatus.FACT_STATUS_VALID
        with pytest.raises(PermanentError, match="wait_ms"):
            client.lookup(name, wait_s=math.inf)


def test_call_that_ends_without_a_response_is_repeated(node: FakeNode, monkeypatch: pytest.MonkeyPatch) -> None:
    def read_no_response(attempt: Attempt[Any]) -> Any:
        monkeypatch.undo()
        attempt._future = Mock(result=lambda: None)
        return attempt.read_response()

    monkeypatch.setattr(Attempt, "read_response", read_no_response)
    with Client(ClientOptions(node.address, timeout_s=TIMEOUT_S)) as client:
        assert client.get("key").value == b"value"


def test_timeout_that_is_no_number_is_refused() -> None:
    with pytest.raises(ValueError, match="timeout_s must be positive"):
        ClientOptions(timeout_s=math.nan)


def test_define_is_repeated_after_its_base_revision_has_expired(node: FakeNode) -> None:
    node.define_failures = [grpc.StatusCode.ABORTED, None]
    with Client(ClientOptions(node.address, timeout_s=TIMEOUT_S)) as client:
        client.define("key", "function")
    assert len(node.defines) == 2


def test_write_is_repeated_without_a_timeout_when_its_predecessor_fails(
    node: FakeNode, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("factd._calls.MIN_TIMEOUT_TICK_COUNT", 1_000_000)
    node.holds_writes = True
    with ThreadPoolExecutor() as executor, Client(ClientOptions(node.address, timeout_s=math.inf)) as client:
        executor.submit(client.put_all, {"rate": b"", "first": b""})
        wait_until(lambda: node.writes)
        executor.submit(client.put_all, {"rate": b"", "second": b""})
        wait_until(lambda: any(write.previous_sequences for write in node.writes))

        def is_repeated() -> bool:
            node.refuse_write(1)
            return any(write.id.sequence == 2 and not write.previous_sequences for write in node.writes)

        wait_until(is_repeated)
