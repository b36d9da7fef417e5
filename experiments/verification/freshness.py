"""While nodes fail, no record expires early or outlives its time to live for ever, and no stale age is too low."""

import random
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

from checks import check, repeat_concurrently, wait_until
from local_cluster import LocalCluster
from node_faults import inject_random_fault
from sdk import create_definition, create_put, get_status_name

# Times to live and stale ages are whole milliseconds, computed from two truncated timestamps.
_ROUNDING_S = 0.002


class ExpiringRecord:
    """Writes one record with a time to live, and then lets it expire, renews it, or makes it permanent."""

    def __init__(self, clients: list[Any], generator: random.Random, key: str, counts: Counter[str]) -> None:
        self._clients = clients
        self._random = generator
        self._key = key
        self._counts = counts
        self._step_count = 0

    def create_definitions(self) -> list[Any]:
        return [create_definition(f"copy/{self._key}", "join", f"e:{self._key}")]

    def run_step(self) -> None:
        self._step_count += 1
        value, ttl_s = str(self._step_count).encode(), self._random.choice([0.3, 1, 3, 8])
        earliest_expiry = time.monotonic() + ttl_s - _ROUNDING_S
        version = self._choose_client().put(self._key, value, ttl_s=ttl_s).version
        while (action := self._random.choice(["renew", "renew", "expire", "expire", "persist"])) != "expire":
            self._check_presence(value, earliest_expiry, earliest_expiry - self._random.choice([-0.005, 0.005, 0.2]))
            start = time.monotonic()
            response = self._choose_client().put(self._key, value, ttl_s=ttl_s if action == "renew" else None)
            is_in_time = time.monotonic() < earliest_expiry
            check(not is_in_time or response.version == version, f"a renewal of {self._key}@{version} got {response}")
            self._counts[action] += 1
            if action == "persist":
                self._check_presence(value, float("inf"), time.monotonic() + 1.5)
                return
            earliest_expiry, version = start + ttl_s - _ROUNDING_S, response.version
        self._check_presence(value, earliest_expiry, earliest_expiry)
        has_expired = wait_until(lambda: not self._choose_client().get(self._key).version, 150, 0.02)
        check(has_expired, f"{self._key} still exists 150 s after its time to live")
        result = self._choose_client().lookup(f"copy/{self._key}", wait_s=self._random.choice([0, 1]))
        check(get_status_name(result) != "VALID" or result.value == b"-", f"{self._key} has expired, but {result}")
        self._counts["expire"] += 1

    def _check_presence(self, value: bytes, earliest_expiry: float, end: float) -> None:
        while (remaining_s := end - time.monotonic()) > 0:
            record = self._choose_client().get(self._key)
            early_s = earliest_expiry - time.monotonic()
            check(early_s <= 0 or record.value == value, f"{early_s:.3f} s before its expiry, read {record}")
            time.sleep(min(0.1, remaining_s / 2))

    def _choose_client(self) -> Any:
        return self._random.choice(self._clients)


class AgingFacts:
    """Slow facts copy two counters, so a stale value identifies the first write that superseded it."""

    def __init__(self, clients: list[Any], generator: random.Random, name: str, counts: Counter[str]) -> None:
        self._clients = clients
        self._random = generator
        self._counts = counts
        self._keys = [f"{name}/a", f"{name}/b"]
        self._fact_keys = [f"{name}/direct", f"{name}/indirect"]
        # Index n has the time at which the write of the value n + 1 was acknowledged.
        self._acknowledgement_times: list[list[float]] = [[], []]

    def create_definitions(self) -> list[Any]:
        programs = [f"e:{self._keys[0]} e:{self._keys[1]} s:300", f"f:{self._fact_keys[0]} s:300"]
        return [create_definition(key, "join", program) for key, program in zip(self._fact_keys, programs, strict=True)]

    def write_counter(self) -> None:
        index = self._random.randrange(2)
        times = self._acknowledgement_times[index]
        put = create_put(self._keys[index], str(len(times) + 1))
        self._random.choice(self._clients).write([put], max_hold_ms=self._random.choice([0, 500]))
        times.append(time.monotonic())
        time.sleep(self._random.choice([0.02, 0.2, 0.2, 1.5]))

    def check_ages(self) -> None:
        max_age_s = self._random.choice([0.2, 1, 3600])
        start = time.monotonic()
        for result in self._random.choice(self._clients).lookup_all(self._fact_keys, max_stale_age_s=max_age_s):
            if not (value := result.value or result.stale_value):
                continue
            counters = [int(text.replace("-", "0")) for text in value.decode().split("|")[:2]]
            true_age_s = max(
                start - times[counter] if counter < len(times) else 0
                for counter, times in zip(counters, self._acknowledgement_times, strict=True)
            )
            if result.value:
                check(true_age_s <= 0, f"{self._fact_keys} are wrongly VALID: {result}")
            else:
                is_in_range = true_age_s - _ROUNDING_S <= result.stale_age_ms / 1000 <= max_age_s
                check(
                    is_in_range, f"{true_age_s=:.3f} and {max_age_s=}, but a lookup of {self._fact_keys} got {result}"
                )
                self._counts["stale ages"] += 1
        time.sleep(0.03)


def run_freshness_load(cluster: LocalCluster, generator: random.Random, duration_s: float) -> str:
    def inject_fault() -> None:
        time.sleep(generator.uniform(2, 6))
        inject_random_fault(cluster, generator, len(clients[0].get_topology().shards))

    cluster.start_all_nodes(is_founding=True)
    cluster.start_java("ModelWorker", cluster.endpoints)
    clients, counts = [cluster.create_client(node_id) for node_id in cluster.node_ids], Counter[str]()
    records = [ExpiringRecord(clients, random.Random(generator.random()), f"ttl{index}", counts) for index in range(16)]
    facts = [AgingFacts(clients, random.Random(generator.random()), f"age{index}", counts) for index in range(4)]
    loads: list[ExpiringRecord | AgingFacts] = [*records, *facts]
    clients[0].define_all(definition for load in loads for definition in load.create_definitions())
    steps: list[Callable[[], object]] = [inject_fault, *(record.run_step for record in records)]
    steps += [step for load in facts for step in (load.write_counter, load.check_ages)]
    repeat_concurrently(steps, duration_s)
    check(counts["expire"] and counts["stale ages"], f"the run checked no expiry or no stale age: {counts}")
    return str(dict(counts))
