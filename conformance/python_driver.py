"""Exposes the Python SDK to the conformance suite. README.md describes the protocol."""

import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from functools import cached_property

from factd import (
    Client,
    ClientOptions,
    Definition,
    FactContext,
    FactdError,
    FactStatus,
    Function,
    LookupResult,
    NoticeBatch,
    Publisher,
    RolloutState,
    Worker,
    WriteOutcome,
)
from factd.v1.evidence_pb2 import WriteRequest


class Operations:
    """Each public method is one operation of the protocol."""

    def __init__(self, timeout_s: float) -> None:
        self._options = replace(ClientOptions.from_environment(), timeout_s=timeout_s)
        self._client = Client(self._options)
        self._notices: list[str] = []
        self._started_keys: list[str] = []
        self._is_handler_released = threading.Event()
        self._is_handler_released.set()

    def put(self, key: str, value: str) -> int:
        return self._client.put(key, value.encode()).revision

    def put_expiring(self, key: str, value: str, ttl_s: int) -> int:
        return self._client.put(key, value.encode(), ttl_s=ttl_s).version

    def publish_expiring(self, key: str, value: str, ttl_s: int) -> None:
        self._publisher.publish(key, value.encode(), ttl_s=ttl_s)
        self._publisher.flush()

    def compare_and_set(self, key: str, version: int, value: str) -> bool:
        return self._client.compare_and_set(key, version, value.encode()).outcome == WriteOutcome.WRITE_OUTCOME_APPLIED

    def set_timeout(self, timeout_s: int) -> None:
        # The Python SDK has no view with another timeout.
        self._client._cluster.options = replace(self._options, timeout_s=timeout_s)

    def put_large_values(self, value_count: int) -> None:
        self._client.put_all({str(index): bytes(1_000_000) for index in range(value_count)})

    def start_compare_and_set(self, key: str, version: int, value: str) -> None:
        threading.Thread(target=self.compare_and_set, args=[key, version, value]).start()

    def start_put_all(self, keys: list[str]) -> None:
        threading.Thread(target=self._client.put_all, args=[dict.fromkeys(keys, b"")]).start()

    def write_in_order(self, requests: list[str]) -> list[tuple[bool, int]]:
        """Start each WriteRequest, which is in hexadecimal, without waiting for the earlier ones."""
        futures = []
        with ThreadPoolExecutor(len(requests)) as executor:
            for request in map(WriteRequest.FromString, map(bytes.fromhex, requests)):
                # Calls on different threads have an order only once they have their sequences.
                last_sequence = self._client._writer._last_sequence
                futures.append(executor.submit(self._client.write, request.changes, request.conditions))
                while self._client._writer._last_sequence == last_sequence:
                    time.sleep(0.001)
        responses = [future.result() for future in futures]
        return [(response.outcome == WriteOutcome.WRITE_OUTCOME_APPLIED, response.revision) for response in responses]

    def start_delete_fact(self, key: str) -> None:
        threading.Thread(target=self._client.delete_fact, args=[key]).start()

    def publish_value(self, key: str, value: str) -> None:
        self._publisher.publish(key, value.encode())

    def flush_on_other_thread(self) -> None:
        with ThreadPoolExecutor(1) as executor:
            executor.submit(self._publisher.flush).result()

    def flush(self) -> None:
        self._publisher.flush()

    def close_client(self) -> None:
        self._client.close()

    @cached_property
    def _publisher(self) -> Publisher:
        return self._client.create_publisher()

    def delete_fact(self, key: str) -> None:
        self._client.delete_fact(key)

    def delete(self, key: str) -> None:
        self._client.delete(key)

    def delete_by_prefix(self, prefix: str) -> int:
        return self._client.delete_by_prefix(prefix)

    def delete_facts_by_prefix(self, prefix: str) -> int:
        return self._client.delete_facts_by_prefix(prefix)

    def get(self, key: str) -> str | None:
        record = self._client.get(key)
        return record.value.decode() if record.version else None

    def scan_evidence(self, prefix: str) -> dict[str, str]:
        return {record.key: record.value.decode() for record in self._client.scan_evidence(prefix)}

    def publish(self, keys: list[str], value_count: int) -> None:
        publisher = self._client.create_publisher()
        for value in range(1, value_count + 1):
            for key in keys:
                publisher.publish(key, str(value).encode())
            time.sleep(0.002)
        publisher.flush()

    def define(self, function: str, scripts: dict[str, str]) -> list[str]:
        definitions = (
            Definition(key=key, function=function, parameters=text.encode()) for key, text in scripts.items()
        )
        return list(self._client.define_all(definitions).conflicting_keys)

    def lookup(self, keys: list[str], wait_s: int) -> list[str]:
        return [format_result(result) for result in self._client.lookup_all(keys, wait_s=wait_s)]

    def lookup_recent(self, key: str, max_stale_age_s: int) -> tuple[str, str | None]:
        result = self._client.lookup(key, max_stale_age_s=max_stale_age_s)
        return FactStatus.Name(result.status), result.stale_value.decode() if result.HasField("stale_value") else None

    def lookup_or_define(self, key: str, function: str, script: str, wait_s: int) -> list[str]:
        return [format_result(self._client.lookup_or_define(key, function, script.encode(), wait_s=wait_s))]

    def lookup_consistent(self, keys: list[str], wait_s: int) -> tuple[int, list[str]]:
        response = self._client.lookup_consistent(keys, wait_s=wait_s)
        return response.revision, [format_result(result) for result in response.results]

    def scan_facts(self, prefix: str) -> list[str]:
        return [fact.definition.key for fact in self._client.scan_facts(prefix)]

    def list_dependents(self, key: str) -> list[str]:
        return [fact.key for fact in self._client.list_dependents(key)]

    def wait_for_repairs(self, revision: int, timeout_s: int) -> tuple[bool, int]:
        progress = self._client.wait_for_repairs(revision, timeout_s)
        return progress.is_done, progress.failed_count

    def deploy_version(self, function: str, version: int) -> None:
        self._client.set_function_version(function, version)

    def start_rollout(self, function: str, version: int, percent: float) -> None:
        self._client.start_rollout(function, version, percent)

    def pause_rollout(self, function: str) -> None:
        self._client.pause_rollout(function)

    def resume_rollout(self, function: str) -> None:
        self._client.resume_rollout(function)

    def abort_rollout(self, function: str) -> int:
        return self._client.abort_rollout(function).revision

    def wait_for_rollout(self, function: str, timeout_s: int) -> tuple[str, int]:
        rollout = self._client.wait_for_rollout(function, timeout_s)
        return RolloutState.Name(rollout.state), rollout.moved_count

    def list_worker_versions(self, function: str) -> tuple[list[int], list[int]]:
        """Return the function's versions that have a worker, from the list of functions and from that of workers."""
        functions = [info for info in self._client.list_functions() if info.function == function]
        offers = [offer for worker in self._client.list_workers() for offer in worker.functions]
        return (
            [workers.version for info in functions for workers in info.workers],
            sorted(offer.version for offer in offers if offer.function == function),
        )

    def start_worker(self, function: str, version: int, slots: int, timeout_s: int, shutdown_timeout_s: int) -> None:
        self._worker = Worker(
            [Function(function, self._run_script, version, timeout_s)],
            self._options,
            slots=slots,
            shutdown_timeout_s=shutdown_timeout_s,
        )

    def close_worker(self) -> None:
        self._worker.close()

    def get_started_keys(self) -> list[str]:
        return list(self._started_keys)

    def subscribe(self, name: str, prefix: str) -> None:
        self._client.subscribe(name, prefix, include_values=True)

    def unsubscribe(self, name: str) -> None:
        self._client.unsubscribe(name)

    def start_consumer(self, name: str, should_fail: bool) -> None:
        def handle_batch(batch: NoticeBatch) -> None:
            self._is_handler_released.wait()
            for notice in batch.notices:
                if should_fail:
                    raise RuntimeError("the handler failed")
                self._notices.append(f"{notice.key}={notice.value.decode()}")

        self._consumer = self._client.consume(name, handle_batch)

    def block_handler(self) -> None:
        self._is_handler_released.clear()

    def release_handler(self) -> None:
        self._is_handler_released.set()

    def wait_for_consumer(self) -> None:
        self._consumer.wait_for_termination()

    def get_notices(self) -> list[str]:
        return list(self._notices)

    def _run_script(self, context: FactContext) -> bytes:
        self._started_keys.append(context.key)
        return b"".join(run_step(context, step) for step in context.parameters.decode().split())


def run_step(context: FactContext, step: str) -> bytes:
    match step.split(":", 1):
        case ["evidence", key]:
            return context.read_evidence(key) or b"-"
        case ["fact", key]:
            return context.read_fact(key)
        case ["define", arguments]:
            key, function, inner_step = arguments.split(",", 2)
            return context.read_or_define_fact(key, function, inner_step.encode())
        case ["run", key]:
            return run_step(context, run_step(context, f"evidence:{key}").decode())
        case ["catch", inner_step]:
            with suppress(BaseException):
                return run_step(context, inner_step)
            return b"caught"
        case ["sleep", milliseconds]:
            time.sleep(int(milliseconds) / 1000)
            return b""
        case ["pad", byte_count]:
            return b"x" * int(byte_count)
        case _:
            raise RuntimeError("outer failure") from ValueError("inner failure")


def format_result(result: LookupResult) -> str:
    return (
        f"{FactStatus.Name(result.status).removeprefix('FACT_STATUS_')} {result.value.decode()}{result.message}".strip()
    )


def main() -> None:
    operations = Operations(float(sys.argv[1]))
    for line in sys.stdin:
        name, *arguments = json.loads(line)
        try:
            reply = {"result": getattr(operations, name)(*arguments)}
        except (FactdError, RuntimeError) as error:
            reply = {"error": f"{type(error).__name__}: {error}"}
        print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    main()
