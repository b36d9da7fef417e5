"""The behavior that every SDK must have."""

import json
import re
import signal
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest
from aging_proxy import AgingProxy
from factd import Client, ClientOptions
from factd._calls import Call
from factd.v1.evidence_pb2 import Change, Condition, Put, WriteRequest, WriteResponse
from fakes import FakeNode
from harness import (
    TIMEOUT_S,
    Cluster,
    Driver,
    DriverError,
    SingleTargetProxy,
    create_plaintext_environment,
    run_factd,
    wait_until,
)

MAX_VALUE_BYTES = 1 << 20


def start_worker(
    sdk: Driver, function: str, *, version: int = 1, slots: int = 4, timeout_s: int = 300, shutdown_timeout_s: int = 30
) -> None:
    sdk.call("start_worker", function, version, slots, timeout_s, shutdown_timeout_s)


def look_up(sdk: Driver, key: str) -> str:
    return str(sdk.call("lookup", [key], TIMEOUT_S)[0])


def start_pipeline(sdk: Driver, name: str) -> Callable[[str], None]:
    """Start a worker and a consumer for facts on every shard. Return a check that a new value reaches them all."""
    keys = [f"{name}/{index}" for index in range(100)]
    sdk.call("subscribe", name, name)
    sdk.call("start_consumer", name, False)
    start_worker(sdk, name)
    sdk.call("define", name, dict.fromkeys(keys, f"evidence:{name}"))

    def assert_change_propagates(value: str) -> None:
        sdk.call("put", name, value)
        assert sdk.call("lookup", keys, TIMEOUT_S) == [f"VALID {value}"] * len(keys)
        wait_until(lambda: {f"{key}={value}" for key in keys} <= set(sdk.call("get_notices")))

    return assert_change_propagates


def test_evidence_is_written_read_and_deleted(sdk: Driver, name: str) -> None:
    assert sdk.call("get", name) is None
    version = sdk.call("put", name, "café")
    assert not sdk.call("compare_and_set", name, 0, "refused")
    assert sdk.call("get", name) == "café"
    assert sdk.call("compare_and_set", name, version, "")
    assert sdk.call("get", name) == ""
    sdk.call("delete", name)
    assert sdk.call("get", name) is None
    for operation, *arguments in [
        ("put", "", "1"),
        ("put", name, "x" * (MAX_VALUE_BYTES + 1)),
        ("lookup", ["k" * 1025], 0),
    ]:
        with pytest.raises(DriverError, match=r"^Permanent"):
            sdk.call(str(operation), *arguments)


def test_record_expires_unless_it_is_renewed(sdk: Driver, name: str) -> None:
    renewed_key = f"{name}/renewed"
    version = sdk.call("put_expiring", renewed_key, "1", 2)
    assert sdk.call("put_expiring", renewed_key, "1", 600) == version
    sdk.call("publish_expiring", name, "1", 2)
    wait_until(lambda: sdk.call("get", name) is None)
    assert sdk.call("get", renewed_key) == "1"


def test_explain_lists_inputs_in_the_order_of_the_reads(sdk: Driver, cluster: Cluster, name: str) -> None:
    keys = [f"{name}/first", f"{name}/second"]
    for key in keys:
        sdk.call("put", key, "1")
    hints = [f"--evidence-hint={key}" for key in reversed(keys)]
    steps = " ".join(f"evidence:{key}" for key in keys)
    run_factd("define", name, name, steps, *hints, environment=cluster.environment)
    start_worker(sdk, name)
    assert look_up(sdk, name) == "VALID 11"
    explanation = json.loads(run_factd("explain", name, "--json", environment=cluster.environment))
    assert [item["key"] for item in explanation["direct_inputs"]] == keys


def test_publisher_leaves_the_last_value_of_each_key(sdk: Driver, name: str) -> None:
    keys = [f"{name}/{index}" for index in range(300)]
    sdk.call("publish", keys, 30)
    assert sdk.call("scan_evidence", name) == dict.fromkeys(keys, "30")


def assert_feed_shares_holds(
    sdk: Driver, name: str, requests: list[WriteRequest], expected_outcomes: list[bool]
) -> None:
    """Repeat the feed until a repair of the key `name` holds it. The order must be kept each time."""
    start_worker(sdk, name)
    sdk.call("define", name, {name: f"evidence:{name} sleep:500"})
    look_up(sdk, name)

    def shares_holds() -> bool:
        results = sdk.call("write_in_order", [request.SerializeToString().hex() for request in requests])
        assert [is_applied for is_applied, _ in results] == expected_outcomes
        return len({revision for _, revision in results}) <= len(results) // 2

    wait_until(shares_holds)


def create_put(key: str, value: object) -> Change:
    return Change(put=Put(key=key, value=str(value).encode()))


def test_atomic_writes_with_different_keys_share_a_hold(sdk: Driver, name: str) -> None:
    requests = [
        WriteRequest(changes=[create_put(name, index), create_put(f"{name}/{index % 2}", index)]) for index in range(20)
    ]
    assert_feed_shares_holds(sdk, name, requests, [True] * len(requests))
    assert sdk.call("scan_evidence", name) == {name: "19", f"{name}/0": "18", f"{name}/1": "19"}


def test_alternating_conditional_and_unconditional_writes_share_a_hold(sdk: Driver, name: str) -> None:
    is_absent = [Condition(key=name, version=0)]
    requests = [
        WriteRequest(changes=[create_put(name, "unconditional")]),
        WriteRequest(changes=[create_put(f"{name}/refused", "")], conditions=is_absent),
        WriteRequest(changes=[Change(delete_evidence=name)]),
        WriteRequest(changes=[create_put(f"{name}/accepted", "")], conditions=is_absent),
        WriteRequest(changes=[create_put(name, "first")], conditions=is_absent),
        WriteRequest(changes=[create_put(name, "second")], conditions=is_absent),
    ]
    assert_feed_shares_holds(sdk, name, 4 * requests, 4 * [True, False, True, True, True, False])
    assert sdk.call("scan_evidence", name) == {name: "first", f"{name}/accepted": ""}


@pytest.fixture
def client(cluster: Cluster, stack: ExitStack) -> Client:
    environment = cluster.environment
    options = ClientOptions(
        cluster.endpoints[0],
        ca_file=environment["FACTD_CA_FILE"],
        token=Path(environment["FACTD_TOKEN_FILE"]).read_text(),
    )
    return stack.enter_context(Client(options))


@pytest.fixture
def recorded_sdk(node: FakeNode, stack: ExitStack, pytestconfig: pytest.Config) -> Driver:
    """Its writes go to `node`, which holds them."""
    sdk = Driver(pytestconfig.getoption("sdk"), create_plaintext_environment(node.address), TIMEOUT_S)
    stack.callback(sdk.stop)
    sdk.call("get", "key")
    node.holds_writes = True
    return sdk


def send_attempt(client: Client, attempt: WriteRequest) -> None:
    Call(client._cluster, "Write", WriteResponse, time.monotonic() + TIMEOUT_S).send_request(attempt)


@pytest.mark.parametrize("is_delayed_write_conditional", [True, False])
def test_timed_out_write_does_not_apply_after_a_later_write_of_a_tested_key(
    client: Client, node: FakeNode, recorded_sdk: Driver, name: str, is_delayed_write_conditional: bool
) -> None:
    """A fake node records the SDK's two writes, and the cluster receives them in the opposite order."""
    conditional = WriteRequest(changes=[create_put(f"{name}/owner", "")], conditions=[Condition(key=name, version=0)])
    if is_delayed_write_conditional:
        client.put(name, b"")
        delayed, later, expected_keys = conditional, WriteRequest(changes=[Change(delete_evidence=name)]), []
    else:
        delayed, later, expected_keys = WriteRequest(changes=[create_put(name, "")]), conditional, [f"{name}/owner"]
    recorded_sdk.call("set_timeout", 1)
    while not node.writes:
        with pytest.raises(DriverError):
            recorded_sdk.call("write_in_order", [delayed.SerializeToString().hex()])
    recorded_sdk.call("set_timeout", TIMEOUT_S)
    node.release_writes()
    recorded_sdk.call("write_in_order", [later.SerializeToString().hex()])

    for request in (later, delayed):
        send_attempt(client, next(write for write in reversed(node.writes) if write.changes == request.changes))

    assert [record.key for record in client.scan_evidence(name)] == expected_keys


@pytest.mark.parametrize("is_delayed_write_conditional", [True, False])
def test_write_that_times_out_behind_a_barrier_does_not_apply_after_its_successor(
    client: Client, node: FakeNode, recorded_sdk: Driver, name: str, is_delayed_write_conditional: bool
) -> None:
    """The last write is sent before the first times out, and names only a barrier that does not fence the first."""
    is_absent = Condition(key=name, version=0)
    conditional = WriteRequest(changes=[create_put(f"{name}/owner", "")], conditions=[is_absent])
    barrier = WriteRequest(conditions=[Condition(key=f"{name}/job", version=1)])
    if is_delayed_write_conditional:
        client.put(name, b"")
        delayed, last, expected_keys = conditional, WriteRequest(changes=[Change(delete_evidence=name)]), []
        barrier.MergeFrom(WriteRequest(changes=[create_put(f"{name}/job", "")], conditions=[is_absent]))
    else:
        delayed, last, expected_keys = WriteRequest(changes=[create_put(name, "")]), conditional, [f"{name}/owner"]
        barrier.changes.append(create_put(name, "barrier"))
    requests = [delayed, WriteRequest(changes=[Change(delete_evidence=f"{name}/job")]), barrier, last]
    recorded_sdk.start_call("write_in_order", [request.SerializeToString().hex() for request in requests])
    wait_until(lambda: len({write.id.sequence for write in node.writes}) == len(requests))
    delayed, deletion, barrier, last = (
        next(write for write in node.writes if write.changes == request.changes) for request in requests
    )
    node.release_writes()
    recorded_sdk.read_result()

    # After the timeout, the SDK sends only the barrier again.
    barrier.previous_sequences.remove(delayed.id.sequence)
    barrier.last_abandoned_sequence = max(barrier.last_abandoned_sequence, delayed.id.sequence)
    for attempt in (deletion, barrier, last, delayed):
        send_attempt(client, attempt)

    assert [record.key for record in client.scan_evidence(name)] == expected_keys


def test_bulk_calls_exceed_the_limit_of_one_request(sdk: Driver, name: str) -> None:
    keys = [f"{name}/{index:05}" for index in range(17_000)]
    assert sdk.call("define", name, dict.fromkeys(keys, "")) == []
    assert sdk.call("define", name, {keys[0]: "", keys[1]: "pad:1"}) == [keys[1]]
    statuses = [result.split()[0] for result in sdk.call("lookup", [*keys, name], 0)]
    assert statuses == ["STALE"] * len(keys) + ["NOT_FOUND"]
    assert sorted(sdk.call("scan_facts", name)) == keys


def test_delete_by_prefix_spans_batches_and_keeps_other_keys(sdk: Driver, name: str) -> None:
    keys = [f"{name}/{index}" for index in range(5000)]
    other_key = f"{name}-other"
    sdk.call("publish", [*keys, other_key], 1)
    sdk.call("define", name, dict.fromkeys([*keys, other_key], ""))

    assert sdk.call("delete_by_prefix", f"{name}/") == len(keys)
    assert sdk.call("scan_evidence", name) == {other_key: "1"}
    assert sdk.call("delete_facts_by_prefix", f"{name}/") == len(keys)
    assert sdk.call("scan_facts", name) == [other_key]
    for operation in ["delete_by_prefix", "delete_facts_by_prefix"]:
        assert sdk.call(operation, f"{name}/") == 0
        with pytest.raises(DriverError, match=r"^Permanent.*prefix must not be empty"):
            sdk.call(operation, "")


def test_lookup_results_exceed_the_limit_of_one_message(sdk: Driver, name: str) -> None:
    start_worker(sdk, name)
    sdk.call("define", name, {name: f"pad:{MAX_VALUE_BYTES}"})
    assert [len(result) for result in sdk.call("lookup", [name] * 70, TIMEOUT_S)] == [
        len("VALID ") + MAX_VALUE_BYTES
    ] * 70


def test_fact_depends_on_exactly_what_its_last_run_read(sdk: Driver, name: str) -> None:
    start_worker(sdk, name)
    sdk.call("put", f"{name}/rule", f"evidence:{name}/a")
    sdk.call("define", name, {name: f"run:{name}/rule"})
    assert look_up(sdk, name) == "VALID -"
    sdk.call("put", f"{name}/a", "1")
    assert look_up(sdk, name) == "VALID 1"
    sdk.call("put", f"{name}/b", "2")
    sdk.call("put", f"{name}/rule", f"evidence:{name}/b")
    assert look_up(sdk, name) == "VALID 2"
    assert sdk.call("list_dependents", f"{name}/a") == []
    assert sdk.call("list_dependents", f"{name}/b") == [name]


def test_run_that_catches_the_end_of_its_lease_does_not_commit(sdk: Driver, name: str) -> None:
    start_worker(sdk, name, slots=1)
    sdk.call("define", name, {name: f"catch:fact:{name}/input"})
    wait_until(lambda: name in sdk.call("get_started_keys"))
    # With one slot, this fact commits only after the first run has ended.
    sdk.call("define", name, {f"{name}/other": "pad:1"})
    assert look_up(sdk, f"{name}/other") == "VALID x"
    sdk.call("define", name, {f"{name}/input": "pad:2"})
    assert look_up(sdk, name) == "VALID xx"


def test_failures_keep_their_causes_and_are_counted(sdk: Driver, name: str) -> None:
    start_worker(sdk, name)
    sdk.call("put", name, "pad:1")
    keys = [f"{name}/copy", f"{name}/run"]
    sdk.call("define", name, {keys[0]: f"evidence:{name}", keys[1]: f"run:{name}", name: f"pad:{MAX_VALUE_BYTES + 1}"})
    assert sdk.call("lookup", keys, TIMEOUT_S) == ["VALID pad:1", "VALID x"]
    revision = sdk.call("put", name, "throw")
    assert sdk.call("wait_for_repairs", revision, TIMEOUT_S) == [True, 1]
    lookup_revision, (copy, failure) = sdk.call("lookup_consistent", keys, 0)
    assert lookup_revision >= revision
    assert copy == "VALID throw"
    assert re.match(r"FAILED .*outer failure.*inner failure", failure, re.DOTALL)
    wait_until(lambda: re.match(rf"FAILED .*{MAX_VALUE_BYTES}", sdk.call("lookup", [name], 0)[0]))


def test_stale_value_is_returned_up_to_an_age(sdk: Driver, name: str) -> None:
    sdk.call("put", name, "1")
    sdk.call("define", name, {name: f"evidence:{name}"})
    start_worker(sdk, name)
    assert look_up(sdk, name) == "VALID 1"
    sdk.call("close_worker")
    sdk.call("put", name, "2")
    assert sdk.call("lookup_recent", name, 3600) == ["FACT_STATUS_STALE", "1"]
    wait_until(lambda: sdk.call("lookup_recent", name, 1) == ["FACT_STATUS_STALE", None])


def test_one_lookup_defines_a_chain(sdk: Driver, name: str) -> None:
    sdk.call("put", name, "1")
    start_worker(sdk, name)
    script = f"define:{name}/tax,{name},define:{name}/cost,{name},evidence:{name}"
    arguments = (f"{name}/quote", name, script, TIMEOUT_S)
    assert sdk.call("lookup_or_define", *arguments)[0].startswith("NOT_FOUND define on read is not enabled")
    sdk.call("put", f"factd/define-on-read/{name}/", "")
    assert sdk.call("lookup_or_define", *arguments) == ["VALID 1"]
    assert sdk.call("lookup_or_define", f"{name}/cost", name, "fail", TIMEOUT_S) == ["VALID 1"]
    sdk.call("delete_fact", f"{name}/cost")
    assert look_up(sdk, f"{name}/quote") == "VALID 1"
    assert look_up(sdk, f"{name}/cost") == "VALID 1"


def test_function_version_needs_a_worker(sdk: Driver, name: str) -> None:
    sdk.call("define", name, {name: "pad:2"})
    with pytest.raises(DriverError, match=r"^Permanent"):
        sdk.call("deploy_version", name, 2)
    start_worker(sdk, name, version=2)

    def try_deployment() -> bool:
        with suppress(DriverError):
            sdk.call("deploy_version", name, 2)
            return True
        return False

    wait_until(try_deployment)
    assert look_up(sdk, name) == "VALID xx"


def test_rollout_moves_a_share_of_the_facts_and_is_aborted(sdk: Driver, name: str) -> None:
    keys = [f"{name}/{index}" for index in range(300)]
    sdk.call("define", name, dict.fromkeys(keys, "pad:1"))
    start_worker(sdk, name)
    assert sdk.call("lookup", keys, TIMEOUT_S) == ["VALID x"] * len(keys)
    for operation, *arguments in [("start_rollout", name, 2, 10), ("abort_rollout", name)]:
        with pytest.raises(DriverError, match=r"^Permanent"):
            sdk.call(str(operation), *arguments)
    start_worker(sdk, name, version=2)
    wait_until(lambda: sdk.call("list_worker_versions", name) == [[1, 2], [1, 2]])

    sdk.call("start_rollout", name, 2, 10)
    sdk.call("pause_rollout", name)
    assert sdk.call("wait_for_rollout", name, TIMEOUT_S)[0] == "ROLLOUT_STATE_PAUSED"
    sdk.call("resume_rollout", name)
    state, moved_count = sdk.call("wait_for_rollout", name, TIMEOUT_S)
    assert state == "ROLLOUT_STATE_AT_TARGET"
    assert 0 < moved_count < len(keys) / 4

    assert sdk.call("wait_for_repairs", sdk.call("abort_rollout", name), TIMEOUT_S) == [True, 0]
    assert sdk.call("wait_for_rollout", name, TIMEOUT_S)[0] == "ROLLOUT_STATE_ABORTED"


def test_function_that_times_out_frees_its_slot(sdk: Driver, name: str) -> None:
    start_worker(sdk, name, slots=1, timeout_s=1)
    sdk.call("define", name, {f"{name}/hung": "sleep:3600000"})
    wait_until(lambda: f"{name}/hung" in sdk.call("get_started_keys"))
    sdk.call("define", name, {name: "pad:1"})
    wait_until(lambda: look_up(sdk, name) == "VALID x")


def test_closing_a_worker_commits_its_running_function(sdk: Driver, name: str) -> None:
    start_worker(sdk, name)
    sdk.call("define", name, {name: "sleep:300 pad:1"})
    wait_until(lambda: name in sdk.call("get_started_keys"))
    sdk.call("close_worker")
    assert sdk.call("lookup", [name], 0) == ["VALID x"]


def test_shutdown_during_a_long_run_is_no_failed_attempt(sdk: Driver, cluster: Cluster, name: str) -> None:
    start_worker(sdk, name, shutdown_timeout_s=1)
    sdk.call("define", name, {name: "sleep:3600000"})
    wait_until(lambda: name in sdk.call("get_started_keys"))
    sdk.call("close_worker")

    def explain_fact() -> dict[str, object]:
        return dict(json.loads(run_factd("explain", name, "--json", environment=cluster.environment)))

    wait_until(lambda: explain_fact()["repair_state"] != "LEASED")
    assert explain_fact()["attempt_count"] == 0


def test_run_outlasts_the_grace_period_of_a_goaway(
    sdk: Driver, cluster: Cluster, stack: ExitStack, pytestconfig: pytest.Config, name: str
) -> None:
    proxy = stack.enter_context(closing(AgingProxy(cluster, age_ms=1000, grace_ms=5000)))
    worker = Driver(pytestconfig.getoption("sdk"), create_plaintext_environment(proxy.addresses[0]), TIMEOUT_S)
    stack.callback(worker.stop)
    start_worker(worker, name)
    sdk.call("put", name, "value")
    sdk.call("define", name, {name: f"evidence:{name} sleep:14000 evidence:{name}/absent"})
    assert look_up(sdk, name) == "VALID value-"
    assert worker.call("get_started_keys").count(name) == 1


def test_notice_repeats_until_a_handler_returns(sdk: Driver, name: str) -> None:
    sdk.call("subscribe", name, name)
    start_worker(sdk, name)
    sdk.call("define", name, {name: "pad:1"})
    sdk.call("start_consumer", name, True)
    with pytest.raises(DriverError, match="the handler failed"):
        sdk.call("wait_for_consumer")
    sdk.call("start_consumer", name, False)
    wait_until(lambda: f"{name}=x" in sdk.call("get_notices"))
    sdk.call("unsubscribe", name)
    with pytest.raises(DriverError, match=r"^Permanent"):
        sdk.call("wait_for_consumer")


def test_token_limits_calls_to_its_role(cluster: Cluster, start_driver: Callable[..., Driver], name: str) -> None:
    reader = start_driver(FACTD_TOKEN_FILE=cluster.get_token_file("reader"))
    with pytest.raises(DriverError, match=r"^Permanent.*PERMISSION_DENIED"):
        reader.call("put", name, "1")
    with pytest.raises(DriverError, match="PERMISSION_DENIED"):
        reader.call("publish", [name], 1)
    assert reader.call("get", name) is None


def test_node_is_trusted_only_once_the_ca_file_has_its_authority(
    cluster: Cluster, start_driver: Callable[..., Driver], name: str, tmp_path: Path
) -> None:
    run_factd("credentials", "generate", "--nodes", "0=localhost:1:2", "--directory", tmp_path / "other")
    ca_file = tmp_path / "other/ca.pem"
    sdk = start_driver(timeout_s=1, FACTD_CA_FILE=str(ca_file))
    with pytest.raises(DriverError, match=r"^Retryable"):
        sdk.call("put", name, "1")
    start_worker(sdk, name)
    ca_file.write_text(Path(cluster.environment["FACTD_CA_FILE"]).read_text())
    observer = start_driver()
    observer.call("define", name, {name: f"evidence:{name}"})
    assert look_up(observer, name) == "VALID -"


def test_one_reachable_node_suffices(cluster: Cluster, start_driver: Callable[..., Driver], name: str) -> None:
    with SingleTargetProxy(cluster.endpoints[0]) as proxy, ExitStack() as stack:
        threading.Thread(target=proxy.serve_forever, args=[0.02], daemon=True).start()
        stack.callback(proxy.shutdown)
        port = proxy.server_address[1]
        sdk = start_driver(
            grpc_proxy=f"http://127.0.0.1:{port}",
            no_grpc_proxy="",
            JAVA_TOOL_OPTIONS=f"-Dhttps.proxyHost=127.0.0.1 -Dhttps.proxyPort={port} -Dhttp.nonProxyHosts=",
        )
        start_pipeline(sdk, name)("1")
        assert proxy.refused_targets == set(cluster.endpoints[1:])


# The killed node stays down, so this test is the last.
@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL], ids=["pause", "kill"])
def test_every_role_survives_the_loss_of_its_only_endpoint(
    cluster: Cluster, start_driver: Callable[..., Driver], name: str, fault: int
) -> None:
    sdk, observer = start_driver(FACTD_ENDPOINTS=cluster.endpoints[1]), start_driver()
    assert_change_propagates = start_pipeline(sdk, name)
    assert_change_propagates("1")
    sdk.start_call("publish", [f"{name}/feed"], 300)
    wait_until(lambda: observer.call("get", f"{name}/feed"))
    cluster.signal_node(1, fault)
    try:
        sdk.read_result()
        assert sdk.call("get", f"{name}/feed") == "300"
        assert_change_propagates("2")
    finally:
        if fault == signal.SIGSTOP:
            cluster.signal_node(1, signal.SIGCONT)
    assert_change_propagates("3")
    assert sdk.call("get", f"{name}/feed") == "300"
