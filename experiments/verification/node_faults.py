"""Faults of a minority of the nodes, or a restart of all. None may cause a wrong answer."""

import random
import signal
import time

from local_cluster import ZONE_COUNT, LocalCluster, Process

DEFAULT_FAULTS = ["kill", "wipe", "pause", "partition", "delay", "slow_disk", "split", "restart_all"]
FAULTS = [*DEFAULT_FAULTS, "kill_zone", "partition_zone", "rolling_restart", "rolling_upgrade", "renew_certificates"]
FAULTS += ["kill_during_start"]
# Each group demotes a node after 7 s of silence.
_ZONE_OUTAGE_S = 10


def pause_process(process: Process, duration_s: float) -> None:
    process.send_signal(signal.SIGSTOP)
    time.sleep(duration_s)
    process.send_signal(signal.SIGCONT)


def inject_fault(cluster: LocalCluster, fault: str, node_id: int, shard_count: int) -> None:
    """Returns when the fault has ended and every node is ready."""
    print(time.strftime("%H:%M:%S"), "fault", fault, "on node", node_id)
    cluster.fault_counts[fault] += 1
    zone_node_ids = cluster.list_zone_nodes(node_id % ZONE_COUNT)
    match fault:
        case "kill" | "wipe":
            cluster.kill_nodes([node_id], delete_data=fault == "wipe")
            cluster.start_node(node_id)
        case "kill_during_start":
            for _ in range(4):
                cluster.kill_nodes([node_id])
                cluster.start_node(node_id)
                time.sleep(random.uniform(1, 4))
        case "kill_zone":
            cluster.kill_nodes(zone_node_ids)
            time.sleep(_ZONE_OUTAGE_S)
            for zone_node_id in zone_node_ids:
                cluster.start_node(zone_node_id)
        case "restart_all":
            cluster.kill_nodes(cluster.node_ids)
            cluster.start_all_nodes()
        case "rolling_restart":
            _restart_nodes_in_turn(cluster, cluster.node_ids)
        case "rolling_upgrade":
            _upgrade_nodes(cluster, node_id)
        case "renew_certificates":
            cluster.generate_certificates()
        case "pause":
            pause_process(cluster.nodes[node_id], 2.5)
        case "split":
            cluster.run_command("split", "--shards", shard_count + 1, must_succeed=False)
        case "partition":
            _hold_properties(cluster, create_partition_properties(cluster, [node_id]), 3)
        case "partition_zone":
            _hold_properties(cluster, create_partition_properties(cluster, zone_node_ids), _ZONE_OUTAGE_S)
        case "delay":
            receiver_id = next(other_id for other_id in cluster.node_ids if other_id != node_id)
            _hold_properties(cluster, {node_id: f"delay_ms=150\ndelay_to={receiver_id}"}, 3)
        case "slow_disk":
            _hold_properties(cluster, {node_id: "sync_delay_ms=200"}, 3)
        case _:
            raise ValueError(f"unknown fault {fault}")
    cluster.wait_until_ready()


def inject_random_fault(cluster: LocalCluster, generator: random.Random, shard_count: int) -> None:
    """Draws each entry of cluster.options.faults once before any repeats."""
    faults = cluster.options.faults
    fault = min(
        generator.sample(faults, len(faults)), key=lambda name: cluster.fault_counts[name] // faults.count(name)
    )
    inject_fault(cluster, fault, generator.choice(cluster.node_ids), shard_count)


def create_partition_properties(cluster: LocalCluster, side: list[int]) -> dict[int, str]:
    other_side = [node_id for node_id in cluster.node_ids if node_id not in side]
    return {
        node_id: f"drop_to={','.join(map(str, other_side if node_id in side else side))}"
        for node_id in cluster.node_ids
    }


def _hold_properties(cluster: LocalCluster, properties_by_node: dict[int, str], duration_s: float) -> None:
    for node_id, properties in properties_by_node.items():
        cluster.set_fault_properties(node_id, properties)
    time.sleep(duration_s)
    for node_id in properties_by_node:
        cluster.set_fault_properties(node_id, "")


def _restart_nodes_in_turn(cluster: LocalCluster, node_ids: list[int]) -> None:
    for node_id in node_ids:
        cluster.nodes[node_id].terminate()
        cluster.nodes[node_id].wait(timeout=60)
        cluster.start_node(node_id)
        cluster.wait_until_ready()


def _upgrade_nodes(cluster: LocalCluster, downgraded_id: int) -> None:
    """Before the finalization, one node goes back and forward again. A later call only restarts the nodes."""
    is_finalized = cluster.node_release is not None
    cluster.node_release = cluster.options.next_build
    _restart_nodes_in_turn(cluster, cluster.node_ids)
    if not is_finalized:
        for release in (None, cluster.options.next_build):
            cluster.node_release = release
            _restart_nodes_in_turn(cluster, [downgraded_id])
        cluster.run_command("upgrade", "finalize")
