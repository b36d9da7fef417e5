"""The data directories and a backup of an earlier release must open whole. Its Java worker keeps running."""

import json
import random
import time
from pathlib import Path
from typing import Any

from checks import check, wait_until
from exact_model import wait_for_statuses
from fact_graph import FactGraph
from local_cluster import LocalCluster, kill_process
from node_faults import inject_fault
from raw_client import RawClient
from sdk import CHECKOUT, create_put, evidence_pb2, facts_pb2, get_status_name, notices_pb2


class ReleaseUpgrade:
    def __init__(self, cluster: LocalCluster, generator: random.Random, fact_count: int, release: Path) -> None:
        self._cluster = cluster
        self._graph = FactGraph(generator, fact_count)
        self._client = RawClient(cluster)
        self._sequence = 0
        self._last_write: tuple[Any, Any] = (None, None)
        cluster.release = release

    def run_upgrade(self) -> str:
        cluster, graph = self._cluster, self._graph
        cluster.start_all_nodes(is_founding=True)
        worker = cluster.start_java("ModelWorker", cluster.endpoints)
        self._client.call("Subscribe", notices_pb2.SubscribeRequest(name="unread"), notices_pb2.SubscribeResponse)
        self._define_facts(list(graph.definitions))
        self._write_changes([create_put(f"unread/{index}", "x" * (index % 50) ** 2) for index in range(2000)])
        self._run_rounds(8)
        backup_states, backup_content = graph.compute_states(), self._read_content()
        cluster.run_command("backup", "create", "backup")
        self._run_rounds(2)
        # The nodes stop with STALE facts, and without a worker no commit changes the content.
        kill_process(worker)
        graph.evidence["hot0"] = "upgrade"
        self._write_changes([create_put("hot0", "upgrade")])
        time.sleep(2)
        content = self._read_content()
        cluster.kill_nodes(cluster.node_ids)

        previous_release, cluster.release = cluster.release, CHECKOUT
        cluster.start_all_nodes()
        self._check_content(content, "the upgrade")
        self._check_retry()
        inject_fault(cluster, "restart_all", 0, 0)
        self._check_content(content, "the second start")
        old_classpath = f"{previous_release}/cli/target/lib/*:{previous_release}/lib/*"
        worker = cluster.start_java("ModelWorker", cluster.endpoints, classpath=old_classpath)
        wait_for_statuses(self._client.look_up_facts, graph.compute_states())
        self._check_notices()
        inject_fault(cluster, "wipe", 1, 0)
        self._run_rounds(4)

        kill_process(worker)
        self._restore_backup()
        self._check_content(backup_content, "the restore")
        cluster.start_java("ModelWorker", cluster.endpoints)
        wait_for_statuses(self._client.look_up_facts, backup_states)
        return f"{len(content)} records and VALID facts, and {len(backup_content)} in the backup"

    def _run_rounds(self, round_count: int) -> None:
        for _ in range(round_count):
            change = self._graph.apply_random_change()
            if change.changes:
                self._write_changes(list(change.changes.values()))
            if change.new_keys:
                self._define_facts(change.new_keys)
            wait_for_statuses(self._client.look_up_facts, self._graph.compute_states())

    def _define_facts(self, keys: list[str]) -> None:
        request = facts_pb2.DefineRequest(definitions=self._graph.create_definitions(keys))
        self._client.call("Define", request, facts_pb2.DefineResponse)

    def _write_changes(self, changes: list[Any]) -> None:
        self._sequence += 1
        write_id = {"client_id": 1, "sequence": self._sequence, "base_revision": self._client.read_records([]).revision}
        request = evidence_pb2.WriteRequest(changes=changes, id=write_id)
        response = self._client.call("Write", request, evidence_pb2.WriteResponse)
        check(response.outcome == evidence_pb2.WRITE_OUTCOME_APPLIED, f"a write got {response}")
        self._last_write = (request, response)

    def _read_content(self) -> dict[str, tuple[int, bytes]]:
        """Returns the version and value of each evidence record and each VALID fact."""
        evidence_keys = [*self._graph.evidence, *(f"unread/{index}" for index in range(2000))]
        records = self._client.read_records(evidence_keys).records
        content = {record.key: (record.version, record.value) for record in records}
        fact_keys = list(self._graph.definitions)
        for key, result in zip(fact_keys, self._client.look_up_facts(fact_keys), strict=True):
            if get_status_name(result) == "VALID":
                content[key] = (result.version, result.value)
        return content

    def _check_content(self, expected: dict[str, tuple[int, bytes]], event: str) -> None:
        fact_keys = [key for key in expected if "f/" in key or key.startswith("late/")]
        for _ in range(6):  # Each call goes to a random node.
            records = self._client.read_records(list(expected.keys() - fact_keys)).records
            actual = {record.key: (record.version, record.value) for record in records}
            for key, result in zip(fact_keys, self._client.look_up_facts(fact_keys), strict=True):
                actual[key] = (result.version, result.value)
            differences = [(key, actual[key], expected[key]) for key in expected if actual[key] != expected[key]]
            check(not differences, f"{event} changed {len(differences)} keys: {differences[:3]}")

    def _check_retry(self) -> None:
        request, first_response = self._last_write
        response = self._client.call("Write", request, evidence_pb2.WriteResponse)
        check(response.revision == first_response.revision, f"a retry got {response}, and not {first_response}")

    def _check_notices(self) -> None:
        versions: dict[str, int] = {}

        def record_versions(batch: Any) -> None:
            for notice in batch.notices:
                versions[notice.key] = max(notice.version, versions.get(notice.key, 0))

        expected = {key: entry[0] for key, entry in self._read_content().items() if key in self._graph.definitions}
        consumer = self._cluster.create_client().consume("unread", record_versions)
        check(wait_until(lambda: expected.items() <= versions.copy().items(), 90), "a notice is lost in the upgrade")
        consumer.close()

    def _restore_backup(self) -> None:
        cluster = self._cluster
        cluster.kill_nodes(cluster.node_ids, delete_data=True)
        options = ["--output-directory", cluster.directory, "--nodes", cluster.format_nodes_option(), "--json"]
        cluster_id = json.loads(cluster.run_command("backup", "restore", "backup", *options))["cluster_id"]
        cluster.server_flags += ["--cluster-id", cluster_id]
        cluster.start_all_nodes()
