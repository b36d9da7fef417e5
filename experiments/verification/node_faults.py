"""Faults of a minority of the nodes, or a restart of all. None may cause a wrong answer."""

import random
import signal
import time

from local_cluster import LocalCluster, Process

FAULTS = ["kill", "wipe", "pause", "partition", "delay", "slow_disk", "split", "restart_all"]


def pause_process(process: Process, duration_s: float) -> None:
    process.send_signal(signal.SIGSTOP)
    time.sleep(duration_s)
    process.send_signal(signal.SIGCONT)


def inject_fault(cluster: LocalCluster, fault: str, node_id: int, shard_count: int) -> None:
    """Returns when the fault has ended and every node is ready."""
    print(time.strftime("%H:%M:%S"), "fault", fault, "on node", node_id)
    if fault in ("kill", "wipe"):
        cluster.kill_nodes([node_id], delete_data=fault == "wipe")
        cluster.start_node(node_id)
    elif fault == "restart_all":
        cluster.kill_nodes(cluster.node_ids)
        cluster.start_all_nodes()
    elif fault == "pause":
        pause_process(cluster.nodes[node_id], 2.5)
    elif fault == "split":
        cluster.run_command("split", "--shards", shard_count + 1, must_succeed=False)
    else:
        other_ids = [other_id for other_id in cluster.node_ids if other_id != node_id]
        properties = {
            "partition": f"drop_to={','.join(map(str, other_ids))}",
            "delay": f"delay_ms=150\ndelay_to={other_ids[0]}",
            "slow_disk": "sync_delay_ms=200",
        }
        cluster.set_fault_properties(node_id, properties[fault])
        for other_id in other_ids if fault == "partition" else []:
            cluster.set_fault_properties(other_id, f"drop_to={node_id}")
        time.sleep(3)
        for other_id in cluster.node_ids:
            cluster.set_fault_properties(other_id, "")
    cluster.wait_until_ready()


def inject_random_fault(cluster: LocalCluster, generator: random.Random, shard_count: int) -> None:
    inject_fault(cluster, generator.choice(FAULTS), generator.choice(cluster.node_ids), shard_count)
