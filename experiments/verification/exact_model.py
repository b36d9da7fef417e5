"""One writer changes a graph while nodes fail. Every lookup, notice, wait and listing must match a recomputation."""

import contextlib
import random
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from checks import check, wait_until
from fact_graph import FUNCTIONS, LATE_KEYS, FactGraph, FactState, GraphChange
from local_cluster import LocalCluster
from node_faults import inject_random_fault, pause_process
from notice_cache import NoticeCache
from sdk import factd, get_status_name

_BUCKET_COUNT = 1024


def list_wrong_statuses(
    look_up_facts: Callable[[list[str]], list[Any]], states: dict[str, FactState]
) -> list[tuple[str, str, set[str]]]:
    """Returns the key, status and expected statuses of each unfinished repair. A wrong VALID is a violation."""
    wrong_statuses = []
    for (key, state), result in zip(states.items(), look_up_facts(list(states)), strict=True):
        status = get_status_name(result)
        if status == "VALID":
            check(result.value.decode() == state.value, f"{key} is wrongly VALID: {result}, expected {state}")
        elif status not in state.statuses:
            wrong_statuses.append((key, status, state.statuses))
    return wrong_statuses


def wait_for_statuses(look_up_facts: Callable[[list[str]], list[Any]], states: dict[str, FactState]) -> None:
    if not wait_until(lambda: not list_wrong_statuses(look_up_facts, states), 120, 0.5):
        wrong_statuses = list_wrong_statuses(look_up_facts, states)
        check(False, f"{len(wrong_statuses)} facts have a wrong status after 120 s: {wrong_statuses[:5]}")


class ExactModel:
    def __init__(self, cluster: LocalCluster, generator: random.Random, fact_count: int) -> None:
        self._cluster = cluster
        self._random = generator
        self._graph = FactGraph(generator, fact_count)
        self.states = self._graph.compute_states()
        cluster.start_all_nodes(is_founding=True)
        self._worker = cluster.start_java("ModelWorker", cluster.endpoints)
        self._client = cluster.create_client()
        self._cache = NoticeCache(self._client)
        # A shard with over 32 subscriptions skips unmatched notices in another way.
        prefixes = [f"f/{index}" for index in range(10, 10 + generator.choice([0, 40]))]
        self._prefix_caches = {prefix: NoticeCache(self._client, prefix) for prefix in prefixes}
        keys = list(self._graph.definitions)
        self._client.define_all(self._graph.create_definitions(generator.sample(keys, len(keys))))
        (cluster.directory / "keys.txt").write_text("\n".join(keys + LATE_KEYS))
        cluster.start_java("BucketPrinter", "keys.txt").wait()
        buckets = map(int, cluster.read_log("BucketPrinter").split())
        self._graph.buckets = dict(zip(keys + LATE_KEYS, buckets, strict=True))
        self._wait_for_states()

    def run_rounds(self, duration_s: float) -> str:
        deadline = time.monotonic() + duration_s
        round_count = 0
        while time.monotonic() < deadline:
            round_count += 1
            self._cache.commit_counts.clear()
            if self._random.random() < 0.15:
                self._run_rollout_round()
            else:
                self._run_write_round()
            self._check_dependents()
        return f"{round_count} rounds, {1 + len(self._prefix_caches)} subscriptions"

    def _run_write_round(self) -> None:
        change = self._graph.apply_random_change()
        self.states = self._graph.compute_states()
        revision = self._send_change(change)
        with ThreadPoolExecutor() as executor:
            fault = executor.submit(self._inject_optional_fault)
            if self._random.random() < 0.3:
                list_wrong_statuses(self._client.lookup_all, dict(self._random.sample(list(self.states.items()), 500)))
            if revision and not change.new_keys and self._random.random() < 0.8:
                self._check_wait(revision)
            fault.result()
        self._wait_for_states()
        repeated_keys = [key for key, count in self._cache.commit_counts.copy().items() if count > 1]
        check(change.new_keys or not repeated_keys, f"one write caused several commits of {repeated_keys[:5]}")

    def _run_rollout_round(self) -> None:
        function = self._random.choice(FUNCTIONS)
        if function in self._graph.rollouts and self._random.random() < 0.5:
            print("abort of the rollout of", function)
            self._client.abort_rollout(function)
            del self._graph.rollouts[function]
        else:
            version = self._graph.rollouts.get(function, (self._graph.function_versions[function] % 3 + 1, 0))[0]
            percent = self._random.choice([3, 25, 60, 100, 100])
            print("rollout of", function, "version", version, "to", percent, "percent")
            self._client.start_rollout(function, version, percent, max_failed_count=self._random.choice([0, 10**6]))
            self._inject_optional_fault()
            self._client.wait_for_rollout(function, self._random.choice([0.5, 20]))
            with contextlib.suppress(factd.PermanentError):  # The rollout may have ended.
                self._client.pause_rollout(function)
            rollout = self._client.get_rollout(function)
            self._graph.rollouts[function] = (version, round(rollout.moved_percent * _BUCKET_COUNT / 100))
            if rollout.state == factd.RolloutState.ROLLOUT_STATE_COMPLETE:
                self._graph.function_versions[function] = self._graph.rollouts.pop(function)[0]
        self.states = self._graph.compute_states()
        self._wait_for_states()

    def _send_change(self, change: GraphChange) -> int:
        revision: int = self._client.write(change.changes.values()).revision if change.changes else 0
        self._client.define_all(self._graph.create_definitions(change.new_keys))
        counts = Counter("/".join(sorted(state.statuses)) for state in self.states.values())
        print(time.strftime("%H:%M:%S"), "revision", revision, list(change.changes)[:8], change.new_keys, dict(counts))
        return revision

    def _inject_optional_fault(self) -> None:
        time.sleep(self._random.random() * 0.4)
        sample = self._random.random()
        if sample < 0.07:
            pause_process(self._worker, 2)
        elif sample < 0.5:
            inject_random_fault(self._cluster, self._random, len(self._client.get_topology().shards))

    def _check_wait(self, revision: int) -> None:
        has_blocked_facts = any("STALE" in state.statuses for state in self.states.values())
        progress = self._client.wait_for_repairs(revision, 3 if has_blocked_facts else 150)
        check(progress.is_done or has_blocked_facts, f"the wait for revision {revision} did not end: {progress}")
        if progress.is_done:
            unrepaired_facts = [
                (key, status, self._graph.definitions[key])
                for key, status, expected in list_wrong_statuses(self._client.lookup_all, self.states)
                if expected == {"VALID"} or (expected == {"FAILED"} and status == "STALE")
            ]
            check(not unrepaired_facts, f"the wait for revision {revision} ended before {unrepaired_facts[:5]}")

    def _wait_for_states(self) -> None:
        def list_outdated_keys() -> list[str]:
            return [
                key
                for key, state in self.states.items()
                for cache in (self._cache, self._prefix_caches.get(key[:4], self._cache))
                if cache.get_value(key) != state.value
            ]

        if not wait_until(lambda: not list_outdated_keys(), 120, 0.3):
            print(self._cluster.run_command("list", "--status", "stale", "--summary", must_succeed=False))
            check(False, f"after 120 s, the subscriber lacks the notices of {list_outdated_keys()[:5]}")
        wait_for_statuses(self._client.lookup_all, self.states)

    def _check_dependents(self) -> None:
        key = self._random.choice([f"warm{self._random.randrange(60)}", f"switch{self._random.randrange(10)}"])
        input_key = factd.InputKey(kind=factd.KeyKind.KEY_KIND_EVIDENCE, key=key)
        pages = self._client.list_facts(depends_on=input_key, include_unknown=True)
        listed_keys = {fact.key for page in pages for fact in page.facts}
        wrong_keys = [
            fact_key
            for fact_key, state in self.states.items()
            if state.value is not None and (fact_key in listed_keys) != (key in state.evidence_keys)
        ]
        check(not wrong_keys, f"the listing of the dependents of {key} is wrong for {wrong_keys[:5]}")
