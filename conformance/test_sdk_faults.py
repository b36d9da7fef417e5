"""The rules that every SDK must keep under faults, against scripted nodes."""

import socket
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from typing import Any

import grpc
import pytest
from factd import WriteOutcome
from factd.v1.evidence_pb2 import Change, Condition, Put, WriteRequest
from factd.v1.facts_pb2 import LookupRequest, LookupResponse
from fakes import FakeNode, FaultProxy
from harness import TIMEOUT_S, Driver, DriverError, create_plaintext_environment, wait_until

Connect = Callable[..., Driver]


@pytest.fixture
def second_node(stack: ExitStack) -> FakeNode:
    return stack.enter_context(closing(FakeNode(1)))


@pytest.fixture
def proxy(stack: ExitStack, node: FakeNode) -> FaultProxy:
    """The only route to `node`, which advertises it."""
    proxy = FaultProxy(node.port)
    stack.callback(proxy.stop)
    node.set_members(proxy.address)
    return proxy


@pytest.fixture
def connect(stack: ExitStack, pytestconfig: pytest.Config) -> Connect:
    def connect(endpoint: str) -> Driver:
        driver = Driver(pytestconfig.getoption("sdk"), create_plaintext_environment(endpoint), TIMEOUT_S)
        stack.callback(driver.stop)
        driver.call("get", "key")
        return driver

    return connect


def assert_times_out(sdk: Driver, operation: str, *arguments: object) -> str:
    """Return the message of the error, which must say that nothing has changed."""
    sdk.call("set_timeout", 1)
    with pytest.raises(DriverError, match=r"^Retryable") as failure:
        sdk.call(operation, *arguments)
    sdk.call("set_timeout", TIMEOUT_S)
    return str(failure.value)


def wait_for_value(node: FakeNode, value: bytes) -> WriteRequest:
    """Return the first attempt that puts `value`."""
    wait_until(lambda: any(write.changes[0].put.value == value for write in node.writes))
    return next(write for write in node.writes if write.changes[0].put.value == value)


def test_compare_and_set_follows_a_published_value(node: FakeNode, connect: Connect) -> None:
    sdk = connect(node.address)
    node.holds_writes = True
    sdk.call("publish_value", "key", "published")
    sdk.start_call("compare_and_set", "key", 5, "conditional")
    published, conditional = wait_for_value(node, b"published"), wait_for_value(node, b"conditional")
    assert list(conditional.previous_sequences) == [published.id.sequence]
    node.release_writes()
    assert sdk.read_result()


def test_published_value_follows_a_compare_and_set(node: FakeNode, connect: Connect) -> None:
    """The later value must not replace the earlier one, which the condition has to see."""
    sdk = connect(node.address)
    node.holds_writes = True
    sdk.call("publish_value", "key", "earlier")
    sdk.call("start_compare_and_set", "key", 5, "conditional")
    conditional = wait_for_value(node, b"conditional")
    sdk.call("publish_value", "key", "later")
    assert list(wait_for_value(node, b"later").previous_sequences) == [conditional.id.sequence]
    assert list(conditional.previous_sequences) == [wait_for_value(node, b"earlier").id.sequence]
    node.release_writes()


def test_conditional_write_names_every_unordered_write_of_its_key(node: FakeNode, connect: Connect) -> None:
    sdk = connect(node.address)
    node.holds_writes = True
    sdk.call("publish_value", "key", "published")
    published = wait_for_value(node, b"published")
    sdk.call("start_put_all", ["key"])
    put = wait_for_value(node, b"")
    sdk.call("start_compare_and_set", "key", 0, "conditional")
    assert not put.previous_sequences
    assert sorted(wait_for_value(node, b"conditional").previous_sequences) == [published.id.sequence, put.id.sequence]
    node.release_writes()


@pytest.mark.parametrize("operation", [("publish_value", "key", ""), ("start_put_all", ["key"])])
def test_expired_write_is_not_renewed_after_a_later_condition(
    node: FakeNode, connect: Connect, operation: tuple[Any, ...]
) -> None:
    sdk = connect(node.address)
    node.holds_writes = True
    sdk.call(*operation)
    expired = wait_for_value(node, b"")
    request = WriteRequest(conditions=[Condition(key="key")], changes=[Change(put=Put(key="other", value=b"test"))])
    sdk.start_call("write_in_order", [request.SerializeToString().hex()])
    wait_for_value(node, b"test")

    def is_condition_released() -> bool:
        node.refuse_write(expired.id.sequence, WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED)
        return any(write.conditions and not write.previous_sequences for write in node.writes)

    wait_until(is_condition_released)
    node.release_writes()
    sdk.read_result()
    assert {write.id.SerializeToString() for write in node.writes if not write.conditions} == {
        expired.id.SerializeToString()
    }


def test_write_names_the_unfinished_atomic_writes_of_its_keys(node: FakeNode, connect: Connect) -> None:
    sdk = connect(node.address)
    node.holds_writes = True

    def wait_for_write(*keys: str) -> WriteRequest:
        def find_writes() -> list[WriteRequest]:
            return [write for write in node.writes if {change.put.key for change in write.changes} == set(keys)]

        wait_until(find_writes)
        return find_writes()[0]

    sdk.call("start_put_all", ["rate", "first"])
    first = wait_for_write("rate", "first")
    sdk.call("start_put_all", ["rate", "second"])
    second = wait_for_write("rate", "second")
    sdk.call("publish_value", "rate", "published")
    sdk.call("start_put_all", ["first", "second"])

    assert not first.previous_sequences
    assert list(second.previous_sequences) == [first.id.sequence]
    assert list(wait_for_write("rate").previous_sequences) == [second.id.sequence]
    assert sorted(wait_for_write("first", "second").previous_sequences) == [first.id.sequence, second.id.sequence]
    node.release_writes()


def test_write_does_not_name_an_atomic_write_that_has_timed_out(node: FakeNode, connect: Connect) -> None:
    sdk = connect(node.address)
    node.holds_writes = True
    sdk.call("set_timeout", 1)
    with pytest.raises(DriverError, match=r"^(UnknownOutcome|Retryable)"):
        sdk.call("put_large_values", 2)
    sdk.call("set_timeout", TIMEOUT_S)
    node.release_writes()
    sdk.call("put", "0", "later")
    assert not any(write.previous_sequences for write in node.writes)


def test_write_is_sent_again_when_the_write_that_it_names_is_refused(node: FakeNode, connect: Connect) -> None:
    sdk = connect(node.address)
    node.holds_writes = True
    sdk.call("start_put_all", ["rate", "first"])
    wait_until(lambda: node.writes)
    sdk.call("start_put_all", ["rate", "second"])
    wait_until(lambda: any(write.previous_sequences for write in node.writes))
    first_sequence = node.writes[0].id.sequence

    def is_sent_again() -> bool:
        node.refuse_write(first_sequence)
        return any(write.id.sequence > first_sequence and not write.previous_sequences for write in node.writes)

    wait_until(is_sent_again)


def test_expired_value_is_not_renewed_over_a_later_write(node: FakeNode, connect: Connect) -> None:
    sdk = connect(node.address)
    node.holds_writes = True
    sdk.call("publish_value", "key", "published")
    wait_until(lambda: node.writes)
    sdk.call("start_put_all", ["key"])
    wait_until(lambda: any(not write.changes[0].put.value for write in node.writes))
    node.release_writes(WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED)
    # This outlasts the delay of a retry.
    sdk.call("publish", ["marker"], 200)
    values = [write for write in node.writes if write.changes[0].put.value == b"published"]
    assert len({write.id.base_revision for write in values}) == 1


def test_define_waits_for_a_delete_of_its_fact(node: FakeNode, connect: Connect) -> None:
    sdk = connect(node.address)
    node.holds_writes = True
    sdk.call("start_delete_fact", "key")
    wait_until(lambda: node.writes)
    assert_times_out(sdk, "define", "function", {"key": ""})
    assert not node.defines
    node.release_writes()
    assert sdk.call("define", "function", {"key": ""}) == []


def test_define_cancels_an_abandoned_delete_of_its_fact(node: FakeNode, connect: Connect) -> None:
    sdk = connect(node.address)
    node.holds_writes = True
    sdk.call("set_timeout", 1)

    def abandon_delete() -> bool:
        with pytest.raises(DriverError, match=r"^(UnknownOutcome|Retryable)"):
            sdk.call("delete_fact", "key")
        return bool(node.writes)

    wait_until(abandon_delete)
    assert_times_out(sdk, "define", "function", {"key": ""})
    assert not node.defines
    node.release_writes()
    assert sdk.call("define", "function", {"key": ""}) == []
    delete_ids = {write.id.SerializeToString() for write in node.writes if not write.conditions}
    cancellations = [write for write in node.writes if write.conditions]
    assert {write.conditions[0].version for write in cancellations} == {1}
    assert delete_ids <= {write.id.SerializeToString() for write in cancellations}


class LookupRecorder(FakeNode):
    def __init__(self) -> None:
        super().__init__(0)
        self.lookups: list[LookupRequest] = []

    def _look_up(self, payload: bytes, context: Any) -> LookupResponse:
        self.lookups.append(LookupRequest.FromString(payload))
        return super()._look_up(payload, context)


def test_lookup_with_a_definition_is_ordered_like_a_define(stack: ExitStack, connect: Connect) -> None:
    node = stack.enter_context(closing(LookupRecorder()))
    sdk = connect(node.address)
    node.holds_writes = True
    sdk.call("start_delete_fact", "key")
    wait_until(lambda: node.writes)
    assert_times_out(sdk, "lookup_or_define", "key", "function", "", 0)
    assert not node.lookups
    node.release_writes()
    assert sdk.call("lookup_or_define", "key", "function", "", 0) == ["VALID key"]
    assert {lookup.base_revision for lookup in node.lookups} == {node.topology.revision}


def test_closing_a_client_delivers_its_published_values(node: FakeNode, connect: Connect) -> None:
    sdk = connect(node.address)
    node.holds_writes = True
    for value in ("first", "last"):
        sdk.call("publish_value", "key", value)
    sdk.start_call("close_client")
    wait_for_value(node, b"last")
    node.release_writes()
    assert sdk.read_result() is None


def test_closing_a_client_throws_for_an_unacknowledged_value(node: FakeNode, connect: Connect) -> None:
    sdk = connect(node.address)
    node.holds_writes = True
    sdk.call("set_timeout", 1)
    sdk.call("publish_value", "key", "value")
    with pytest.raises(DriverError, match=r"^(UnknownOutcome|Retryable)"):
        sdk.call("close_client")


def test_flush_throws_for_a_failed_value_after_the_flush_of_another_thread(node: FakeNode, connect: Connect) -> None:
    sdk = connect(node.address)
    node.holds_writes = True
    sdk.call("set_timeout", 1)
    sdk.call("publish_value", "key", "value")
    for operation in ("flush_on_other_thread", "flush"):
        with pytest.raises(DriverError, match=r"^(UnknownOutcome|Retryable)"):
            sdk.call(operation)
    sdk.call("flush")


@pytest.mark.parametrize("last_code", [grpc.StatusCode.ABORTED, grpc.StatusCode.INVALID_ARGUMENT])
def test_refusal_after_a_lost_response_is_an_unknown_outcome(
    node: FakeNode, connect: Connect, last_code: grpc.StatusCode
) -> None:
    node.define_failures = [grpc.StatusCode.UNAVAILABLE, last_code]
    with pytest.raises(DriverError, match=r"^UnknownOutcome"):
        connect(node.address).call("define", "function", {"key": ""})


def test_resource_exhausted_of_grpc_itself_is_no_refusal(node: FakeNode, connect: Connect) -> None:
    node.has_trailers = False
    node.define_failures = [grpc.StatusCode.RESOURCE_EXHAUSTED, grpc.StatusCode.INVALID_ARGUMENT]
    with pytest.raises(DriverError, match=r"^UnknownOutcome"):
        connect(node.address).call("define", "function", {"key": ""})


def test_partly_applied_bulk_define_is_an_unknown_outcome(node: FakeNode, connect: Connect) -> None:
    node.define_failures = [None, grpc.StatusCode.INVALID_ARGUMENT]
    with pytest.raises(DriverError, match=r"^UnknownOutcome"):
        connect(node.address).call("define", "function", dict.fromkeys(map(str, range(9000)), ""))


def test_deposed_leader_delivers_no_older_notice(node: FakeNode, second_node: FakeNode, connect: Connect) -> None:
    for member in (node, second_node):
        member.set_members(node.address, second_node.address)
    sdk = connect(node.address)
    sdk.call("start_consumer", "name", False)
    old_leader, new_leader = node.outbox, second_node.outbox
    new_leader.send_notices(1, 2, 3)
    new_leader.wait_for_acknowledgement(3)
    old_leader.send_notices(1, 2)
    old_leader.wait_for_acknowledgement(2)
    old_leader.send_notices(3, 4)
    old_leader.wait_for_acknowledgement(4)
    assert sdk.call("get_notices") == ["key=1", "key=2", "key=3", "key=4"]


@pytest.mark.parametrize(("moved_key", "new_shard"), [("moved0", 1), ("{moved0}/2", 3)])
def test_late_batch_from_before_a_split_delivers_no_older_notice(
    node: FakeNode, connect: Connect, moved_key: str, new_shard: int
) -> None:
    """The splits move `moved_key` from shard 0 to 1, and then to 3. The topology does not show them yet."""
    sdk = connect(node.address)
    sdk.call("start_consumer", "name", False)
    node.outbox.send_notices(1, 7, key=moved_key, shard=new_shard)
    node.outbox.wait_for_acknowledgement(7)
    node.outbox.send_notices(1, key=moved_key)
    node.outbox.send_notices(2, key="kept3")
    node.outbox.wait_for_acknowledgement(2)
    assert sdk.call("get_notices") == [f"{moved_key}=1", f"{moved_key}=7", "kept3=2"]


def test_consumer_of_a_recreated_subscription_stops(node: FakeNode, connect: Connect) -> None:
    sdk = connect(node.address)
    sdk.call("start_consumer", "name", False)
    node.outbox.send_notices(1, subscription_id=10)
    node.outbox.wait_for_acknowledgement(1)
    node.outbox.end_streams()
    node.outbox.send_notices(7, subscription_id=20)
    with pytest.raises(DriverError, match=r"^Permanent.*deleted and created again"):
        sdk.call("wait_for_consumer")
    assert sdk.call("get_notices") == ["key=1"]


def test_topology_of_another_cluster_is_not_used(node: FakeNode, connect: Connect) -> None:
    node.topology.shards.add()
    sdk = connect(node.address)
    own_topology = node.topology
    node.set_members(node.address)
    node.topology.cluster_uid = 2
    del node.topology.shards[1]
    wait_until(lambda: "another cluster" in assert_times_out(sdk, "scan_facts", ""))
    node.topology = own_topology
    assert sdk.call("scan_facts", "") == ["0", "1"]


def test_answer_of_an_older_recovery_epoch_is_discarded(node: FakeNode, connect: Connect) -> None:
    sdk = connect(node.address)
    node.epoch = 7
    assert sdk.call("get", "key") == "value"
    node.epoch = 0
    wait_until(lambda: "recovery epoch 0, and the client has seen 7" in assert_times_out(sdk, "get", "key"))


def test_open_stream_of_an_older_recovery_epoch_is_replaced(node: FakeNode, connect: Connect) -> None:
    sdk = connect(node.address)
    sdk.call("start_consumer", "name", False)
    node.outbox.send_notices(1)
    node.outbox.wait_for_acknowledgement(1)
    node.epoch = 7
    sdk.call("get", "key")
    node.outbox.send_notices(2, epoch=0)
    node.outbox.send_notices(8, epoch=7)
    node.outbox.wait_for_acknowledgement(8)
    assert sdk.call("get_notices") == ["key=1", "key=8"]


def test_stream_outlasts_a_graceful_goaway(stack: ExitStack, connect: Connect) -> None:
    node = stack.enter_context(closing(FakeNode(0, ("grpc.max_connection_age_ms", 1000))))
    proxy = FaultProxy(node.port)
    stack.callback(proxy.stop)
    node.set_members(proxy.address)
    connect(proxy.address).call("start_consumer", "name", False)
    node.outbox.wait_for_stream()
    connection_count = proxy.connection_count
    wait_until(lambda: proxy.connection_count > connection_count)
    node.outbox.send_notices(1)
    node.outbox.wait_for_acknowledgement(1)
    assert node.outbox.stream_count == 1


def test_new_client_skips_endpoints_that_reject_its_token(stack: ExitStack, node: FakeNode, connect: Connect) -> None:
    foreign_nodes = [stack.enter_context(closing(FakeNode(1))) for _ in range(5)]
    for foreign_node in foreign_nodes:
        foreign_node.rejects_token = True
    assert connect(",".join(each.address for each in [*foreign_nodes, node])).call("get", "key") == "value"


def test_consumer_finds_a_member_that_its_endpoint_does_not_know(
    stack: ExitStack, node: FakeNode, second_node: FakeNode, connect: Connect
) -> None:
    for member in (node, second_node):
        member.set_members(node.address, second_node.address)
    connect(node.address).call("start_consumer", "name", False)
    second_node.outbox.wait_for_stream()
    added_node = stack.enter_context(closing(FakeNode(2)))
    for member in (added_node, second_node):
        member.set_members(node.address, second_node.address, added_node.address)
    added_node.outbox.wait_for_stream()


def test_consumer_waits_for_a_node_that_lacks_its_token(
    node: FakeNode, second_node: FakeNode, connect: Connect
) -> None:
    for member in (node, second_node):
        member.set_members(node.address, second_node.address)
    second_node.rejects_token = True
    sdk = connect(node.address)
    sdk.call("start_consumer", "name", False)
    wait_until(lambda: second_node.rejection_count >= 2)
    second_node.rejects_token = False
    second_node.outbox.send_notices(1)
    second_node.outbox.wait_for_acknowledgement(1)


def test_idle_client_learns_of_added_nodes(
    stack: ExitStack, node: FakeNode, second_node: FakeNode, connect: Connect
) -> None:
    sdk = connect(node.address)
    second_node.value = b"added"
    proxy = FaultProxy(second_node.port)
    stack.callback(proxy.stop)
    for member in (second_node, node):
        member.set_members(node.address, proxy.address)
    wait_until(lambda: proxy.connection_count)
    node.close()
    assert sdk.call("get", "key") == "added"


def test_blocked_handler_pauses_its_stream(node: FakeNode, connect: Connect) -> None:
    sdk = connect(node.address)
    sdk.call("block_handler")
    sdk.call("start_consumer", "name", False)
    node.outbox.wait_for_stream()
    for version in range(1, 301):
        node.outbox.send_notices(version, padding="x" * 1_000_000)
    # Only an SDK that keeps reading can fail here, and a longer wait would not change that.
    time.sleep(3)
    assert node.outbox.sent_version < 200
    sdk.call("release_handler")
    node.outbox.wait_for_acknowledgement(300)


def test_stalled_streams_are_replaced_although_their_connection_works(node: FakeNode, connect: Connect) -> None:
    sdk = connect(node.address)
    sdk.call("start_consumer", "name", False)
    node.outbox.wait_for_stream()
    sdk.call("publish_value", "key", "first")
    wait_until(lambda: node.writes)
    stream_count = node.outbox.stream_count
    node.stall_streams()
    sdk.call("publish_value", "key", "second")
    wait_until(lambda: any(write.changes[0].put.value == b"second" for write in node.writes))
    node.outbox.wait_for_stream(stream_count)


def test_load_balancer_gets_a_new_connection_after_its_node_is_cut_off(
    stack: ExitStack, node: FakeNode, second_node: FakeNode, proxy: FaultProxy, connect: Connect
) -> None:
    closed_port = stack.enter_context(socket.socket())
    closed_port.bind(("127.0.0.1", 0))
    for member in (node, second_node):
        member.set_members(*[f"127.0.0.1:{closed_port.getsockname()[1]}"] * 2)
    second_node.value = b"majority"
    sdk = connect(proxy.address)
    node.is_partitioned = True
    proxy.target_port = second_node.port
    assert sdk.call("get", "key") == "majority"


def test_silent_connection_is_replaced(node: FakeNode, proxy: FaultProxy, connect: Connect) -> None:
    sdk = connect(proxy.address)
    sdk.call("start_consumer", "name", False)
    node.outbox.wait_for_stream()
    stream_count = node.outbox.stream_count
    proxy.freeze_connections()
    assert sdk.call("get", "key") == "value"
    node.outbox.wait_for_stream(stream_count)


def test_streams_open_although_every_new_connection_is_slow(
    node: FakeNode, proxy: FaultProxy, connect: Connect
) -> None:
    proxy.connect_delay_s = 2.5
    sdk = connect(proxy.address)
    sdk.call("publish_value", "key", "value")
    wait_until(lambda: node.writes)


def test_blocked_socket_does_not_suspend_the_timeout(node: FakeNode, proxy: FaultProxy, connect: Connect) -> None:
    sdk = connect(proxy.address)
    # This opens the flow control window, so that the next write reaches the socket.
    sdk.call("put_large_values", 7)
    proxy.freeze_connections()
    sdk.call("set_timeout", 1)
    with pytest.raises(DriverError, match=r"^(UnknownOutcome|Retryable)"):
        sdk.call("put_large_values", 7)
    sdk.call("set_timeout", TIMEOUT_S)
    assert sdk.call("get", "key") == "value"


def test_slow_transfer_is_not_abandoned(node: FakeNode, proxy: FaultProxy, connect: Connect) -> None:
    sdk = connect(proxy.address)
    proxy.bytes_per_second = 250_000
    node.value = b"x" * 1_000_000
    assert len(sdk.call("get", "key")) == len(node.value)
