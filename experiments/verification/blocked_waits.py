"""A wait must cover the blocked readers of an input that was defined after the write, also over a slow link."""

import random
import time
from typing import Any

from checks import check, wait_until
from local_cluster import LocalCluster
from node_faults import inject_fault
from sdk import create_definition, factd, get_status_name


def run_blocked_waits(cluster: LocalCluster, generator: random.Random, duration_s: float) -> str:
    cluster.start_all_nodes(is_founding=True)
    cluster.start_java("ModelWorker", cluster.endpoints)
    client = cluster.create_client()
    node_clients = [cluster.create_client(node_id) for node_id in cluster.node_ids]
    # These stay FAILED or blocked, and are retried. They must delay no wait.
    client.put("invalid", b"fail")
    for index in range(60):
        program = ["e:invalid", "f:undefined"][index % 2] if index < 20 else f"f:unrelated/{index - 20}"
        client.define_all([create_definition(f"unrelated/{index}", "join", program)])
    deadline = time.monotonic() + duration_s
    round_count = 0
    while time.monotonic() < deadline:
        round_count += 1
        _run_round(cluster, client, generator.choice(node_clients), generator, f"round{round_count}")
    return f"{round_count} rounds"


def _run_round(cluster: LocalCluster, client: Any, waiting_client: Any, generator: random.Random, name: str) -> None:
    input_key = f"{name}/input"
    input_definition = create_definition(input_key, "join", f"e:{name}")
    # Only the last level is slow, so that the levels before it finish during the wait.
    depth, width = generator.choice([1, 2, 4, 8, 8]), generator.choice([1, 1, 3])
    programs = {
        f"{name}/{level}/{index}": (f"f:{name}/{level - 1}/{index}" if level else f"f:{input_key}")
        + (" s:400" if level == depth - 1 else "")
        for level in range(depth)
        for index in range(width)
    }
    # The readers are defined before or after the write, and another wait may precede them or their input.
    order = generator.choice(["readers_first", "readers_first", "write_first", "wait_first", "earlier_wait"])
    was_deleted = order == "readers_first" and generator.random() < 0.3
    revision = client.put(name, b"1").revision if order in ("write_first", "wait_first") else 0
    if order == "wait_first":
        waiting_client.wait_for_repairs(revision, 90)
    client.define_all(create_definition(key, "join", program) for key, program in programs.items())
    if was_deleted:
        client.define_all([input_definition])
        client.lookup_all(programs, wait_s=60)
        client.delete_fact(input_key)

    def are_readers_blocked() -> bool:
        dependents = client.list_dependents(input_key, factd.KeyKind.KEY_KIND_FACT)
        return programs.keys() <= {fact.key for fact in dependents}

    check(wait_until(are_readers_blocked, 90), f"the readers of {input_key} are not blocked after 90 s")
    time.sleep(generator.choice([0, 0.2, 1.6]))  # A blocked repair leaves the window after 1 s.
    sender_id, receiver_id = generator.sample(cluster.node_ids, 2)
    fault = generator.choice(["none"] * 8 + ["kill", "pause"])
    if fault != "none":
        inject_fault(cluster, fault, receiver_id, 0)
    if order == "earlier_wait":
        revision = client.put(name, b"1").revision
        check(waiting_client.wait_for_repairs(revision, 90).is_done, "blocked facts delay an unrelated wait")
    link_fault = generator.choice([f"delay_ms={generator.choice([80, 200])}\ndelay_to=", "drop_to="])
    cluster.set_fault_properties(sender_id, f"{link_fault}{receiver_id}")
    time.sleep(0.05)
    revision = revision or client.put(name, b"1").revision
    is_redefinition = generator.random() < 0.5
    if is_redefinition:
        client.redefine(input_key, input_definition.function, input_definition.parameters)
    else:
        client.define_all([input_definition])
    check(get_status_name(client.lookup(input_key, wait_s=60)) == "VALID", f"{input_key} is not VALID after 60 s")
    progress = waiting_client.wait_for_repairs(revision, 90)
    statuses = dict(zip(programs, map(get_status_name, client.lookup_all(programs)), strict=True))
    situation = f"{order=} {was_deleted=} {is_redefinition=} {fault=} {link_fault=} {sender_id=} {statuses}"
    check(progress.is_done, f"the wait for revision {revision} did not end: {progress} {situation}")
    check(set(statuses.values()) == {"VALID"}, f"the wait for revision {revision} ended early: {situation}")
    cluster.set_fault_properties(sender_id, "")
