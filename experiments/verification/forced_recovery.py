"""Two of three zones are lost for good, and the third continues with --force-members.

The evidence must be that of one acknowledged write, and every fact must follow from what has survived.
"""

import random
import time
from dataclasses import dataclass
from typing import Any

from checks import ViolationError, check, wait_until
from exact_model import wait_for_statuses
from fact_graph import FactGraph
from local_cluster import MAX_NODE_COUNT, ZONE_COUNT, LocalCluster
from node_faults import create_partition_properties, inject_fault
from sdk import create_put, factd

_INDEX_KEY = "state_index"
_DROPPED_EXIT_STATUS = 3
# Node 0 is usually the first root leader, and a surviving leader loses no write.
_SURVIVING_ZONE = 2


@dataclass(frozen=True)
class _WrittenState:
    revision: int
    evidence: dict[str, str]
    definitions: dict[str, tuple[str, str]]
    function_versions: dict[str, int]


class ForcedRecovery:
    def __init__(self, cluster: LocalCluster, generator: random.Random, fact_count: int) -> None:
        self._cluster = cluster
        self._random = generator
        self._graph = FactGraph(generator, fact_count)
        self._states: list[_WrittenState] = []
        self._lost_write_count = 0
        cluster.start_all_nodes(is_founding=True)
        cluster.start_java("ModelWorker", cluster.endpoints)
        self._client = cluster.create_client()
        self._client.define_all(self._graph.create_definitions(list(self._graph.definitions)))

    def run_rounds(self, duration_s: float) -> str:
        deadline = time.monotonic() + duration_s
        round_count = 0
        while time.monotonic() < deadline and max(self._cluster.node_ids) + 12 < MAX_NODE_COUNT:
            round_count += 1
            self._run_round()
        return f"{round_count} recoveries, {len(self._states)} writes, {self._lost_write_count} of them lost"

    def _run_round(self) -> None:
        cluster = self._cluster
        survivor_ids = cluster.list_zone_nodes(_SURVIVING_ZONE)
        lost_ids = [node_id for node_id in cluster.node_ids if node_id not in survivor_ids]
        self._client.subscribe("before_recovery")
        self._write_change()
        self._wait_for_model()
        time.sleep(2)  # The survivors need not be in the majority that acknowledged the write.
        first_index = len(self._states) - 1
        self._delay_survivors(survivor_ids)
        for _ in range(self._random.randint(2, 6)):
            self._write_change(can_define=False)
            time.sleep(self._random.choice([0, 0.3, 1]))
        old_versions = {key: result.version for key, result in self._look_up_all_facts().items()}
        cluster.kill_nodes(cluster.node_ids)
        for node_id in cluster.node_ids:
            cluster.set_fault_properties(node_id, "")

        cluster.node_ids = survivor_ids
        for node_id in survivor_ids:
            cluster.start_node(node_id, "--force-members", ",".join(map(str, survivor_ids)))
        cluster.wait_until_ready()
        self._load_surviving_state(first_index)
        self._wait_for_model()
        for key, result in self._look_up_all_facts().items():
            check(not result.value or result.version > old_versions.get(key, 0), f"{key} has an old version: {result}")
        self._check_refusals()
        self._check_dropped_node_exits(self._random.choice(lost_ids))
        self._client.unsubscribe("after_recovery")  # The recovery may have lost a subscription of any name.
        self._client.subscribe("after_recovery")
        self._replace_nodes(lost_ids)
        self._write_change()
        inject_fault(cluster, "split", survivor_ids[0], len(self._client.get_topology().shards))
        self._client.subscribe("after_recovery")  # It raises if the split has interrupted the subscription.
        self._client.unsubscribe("after_recovery")
        inject_fault(cluster, "wipe", survivor_ids[0], 0)
        self._wait_for_model()

    def _delay_survivors(self, survivor_ids: list[int]) -> None:
        """Without the link from the root leader, a survivor can have facts that were computed from lost writes."""
        cluster = self._cluster
        kind = self._random.choice(["none", "partition", "root_link", "root_link"])
        root_leader_id = self._client.get_topology().root_leader
        print(time.strftime("%H:%M:%S"), f"{kind=} {root_leader_id=} {survivor_ids=}")
        partition = create_partition_properties(cluster, survivor_ids)
        for node_id in cluster.node_ids:
            if kind == "partition":
                cluster.set_fault_properties(node_id, partition[node_id])
            elif kind == "root_link":
                dropped_links = partition[node_id] if node_id == root_leader_id else ""
                cluster.set_fault_properties(node_id, f"relay_disabled=true\n{dropped_links}")

    def _write_change(self, *, can_define: bool = True) -> None:
        graph = self._graph
        change = graph.apply_random_change()
        graph.evidence[_INDEX_KEY] = str(len(self._states))
        changes = [*change.changes.values(), create_put(_INDEX_KEY, graph.evidence[_INDEX_KEY])]
        revision = self._client.write(changes).revision
        check(not self._states or revision > self._states[-1].revision, f"revision {revision} was issued before")
        if can_define:
            self._client.define_all(graph.create_definitions(change.new_keys))
        else:  # A first definition has no revision, so the surviving state could not be predicted.
            for key in change.new_keys:
                del graph.definitions[key]
            graph.deleted_keys += [key for key in change.new_keys if not key.startswith("late/")]
        self._states.append(
            _WrittenState(revision, dict(graph.evidence), dict(graph.definitions), dict(graph.function_versions))
        )

    def _load_surviving_state(self, first_index: int) -> None:
        """A shard may have applied a redefinition or a delete that the root group has lost."""
        graph = self._graph
        evidence = {record.key: record.value.decode() for record in self._client.scan_evidence()}
        index = int(evidence[_INDEX_KEY])
        check(index >= first_index, f"write {index} has survived, but the survivors had write {first_index}")
        check(evidence == self._states[index].evidence, f"the evidence is not that of write {index}")
        self._lost_write_count += len(self._states) - 1 - index
        definitions = {
            fact.definition.key: (fact.definition.function, fact.definition.parameters.decode())
            for fact in self._client.scan_facts()
        }
        known_keys = self._states[first_index].definitions.keys() | set(graph.deleted_keys)
        for key in known_keys | definitions.keys():
            candidates = [state.definitions.get(key) for state in self._states[index:]]
            check(definitions.get(key) in candidates, f"{key} is {definitions.get(key)}, expected one of {candidates}")
        graph.evidence, graph.definitions = evidence, definitions
        graph.deleted_keys = sorted(known_keys - definitions.keys())
        graph.function_versions = dict(self._states[index].function_versions)

    def _check_refusals(self) -> None:
        try:
            progress = self._client.wait_for_repairs(self._states[-1].revision, 5)
            raise ViolationError(f"a wait for a revision from before the recovery got {progress}")
        except factd.PermanentError:
            pass
        try:
            self._client.subscribe("before_recovery")
            raise ViolationError("a subscription from before the recovery needs no resynchronization")
        except factd.PermanentError:
            self._client.unsubscribe("before_recovery")

    def _check_dropped_node_exits(self, node_id: int) -> None:
        self._cluster.start_node(node_id)
        process = self._cluster.nodes.pop(node_id)
        wait_until(lambda: process.poll() is not None, 60)
        check(process.poll() == _DROPPED_EXIT_STATUS, f"dropped node {node_id} has exit status {process.poll()}")

    def _replace_nodes(self, lost_ids: list[int]) -> None:
        cluster = self._cluster
        # A multiple of ZONE_COUNT keeps each replacement in its predecessor's zone.
        offset = -(-cluster.options.node_count // ZONE_COUNT) * ZONE_COUNT
        new_ids = [node_id + offset for node_id in lost_ids]
        cluster.node_ids = cluster.node_ids + new_ids
        if cluster.options.is_secure:
            cluster.generate_certificates()
        for node_id in new_ids:
            cluster.start_node(node_id)
            address = f"{node_id}={cluster.get_address(node_id)}"
            cluster.run_command("node", "add", address, "--zone", f"zone{node_id % ZONE_COUNT}", "--no-wait")
        cluster.run_command("node", "wait", "--timeout", "120s")

    def _look_up_all_facts(self) -> dict[str, Any]:
        keys = list(self._graph.definitions)
        return dict(zip(keys, self._client.lookup_all(keys), strict=True))

    def _wait_for_model(self) -> None:
        wait_for_statuses(self._client.lookup_all, self._graph.compute_states())
