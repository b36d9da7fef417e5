"""One writer grows and churns the evidence while nodes fail and load snapshots. Every node's copy must be exact."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from checks import check
from local_cluster import LocalCluster
from node_faults import inject_fault, inject_random_fault
from sdk import create_put, evidence_pb2, factd

# The hash table of the records changes its structure at 300,000.
_KEY_COUNT = 700_000


class RecordTable:
    def __init__(self, cluster: LocalCluster, generator: random.Random) -> None:
        self._cluster = cluster
        self._random = generator
        self._records: dict[str, tuple[int, str]] = {}
        self._change_count = 0
        cluster.start_all_nodes(is_founding=True)
        self._client = cluster.create_client()

    def run_rounds(self, duration_s: float) -> str:
        deadline = time.monotonic() + duration_s
        fault_generator = random.Random(self._random.random())
        while time.monotonic() < deadline:
            with ThreadPoolExecutor() as executor:
                shard_count = len(self._client.get_topology().shards)
                fault = executor.submit(inject_random_fault, self._cluster, fault_generator, shard_count)
                while not fault.done():
                    self._write_changes()
                fault.result()
            self._check_node(self._random.choice(self._cluster.node_ids))
        inject_fault(self._cluster, "wipe", 0, 0)
        inject_fault(self._cluster, "restart_all", 0, 0)
        for node_id in self._cluster.node_ids:
            self._check_node(node_id)
        record_count = len(self._records)
        self._delete_by_prefix(self._random.choice(["record/", "record/1"]))
        return f"{self._change_count} changes, {record_count} records"

    def _delete_by_prefix(self, prefix: str) -> None:
        """The call scans the table from which it deletes, while a node fails."""
        with ThreadPoolExecutor() as executor:
            fault = executor.submit(inject_fault, self._cluster, "kill", self._random.choice(self._cluster.node_ids), 0)
            self._client.delete_by_prefix(prefix)
            fault.result()
        self._records = {key: record for key, record in self._records.items() if not key.startswith(prefix)}
        self._check_node(self._random.choice(self._cluster.node_ids))

    def _write_changes(self) -> None:
        indexes = self._random.sample(range(self._random.choice([20_000, _KEY_COUNT, _KEY_COUNT])), 8000)
        lengths = self._random.choices([0, 8, 9, 40, 9000], [200, 600, 100, 99.9, 0.1], k=len(indexes))
        self._change_count += len(indexes)
        values = {
            f"record/{index}": f"{self._change_count + index % 3}".rjust(length, "x") if length else ""
            for index, length in zip(indexes, lengths, strict=True)
        }
        response = self._client.write(self._create_change(key, value) for key, value in values.items())
        check(response.outcome == evidence_pb2.WRITE_OUTCOME_APPLIED, f"a write got {response}")
        for key, value in values.items():
            if not value:
                self._records.pop(key, None)
            elif value != self._records.get(key, (0, ""))[1]:
                self._records[key] = (response.revision, value)

    @staticmethod
    def _create_change(key: str, value: str) -> Any:
        return create_put(key, value) if value else evidence_pb2.Change(delete_evidence=key)

    def _check_node(self, node_id: int) -> None:
        with factd.Client(self._cluster.create_client_options(node_id)) as client:
            actual = {record.key: (record.version, record.value.decode()) for record in client.scan_evidence()}
        if actual != self._records:
            keys = [key for key in actual.keys() | self._records.keys() if actual.get(key) != self._records.get(key)]
            differences = [(key, actual.get(key), self._records.get(key)) for key in keys[:3]]
            check(False, f"{len(keys)} records of node {node_id} differ: {differences}")
