"""Combines the single lookups of concurrent threads, because a gRPC call costs far more than a key."""

import threading
import time
from contextlib import closing, suppress
from dataclasses import dataclass, field
from queue import SimpleQueue

from factd._cluster import Cluster
from factd._limits import BATCH_COUNT
from factd.errors import FactdError
from factd.v1.facts_pb2 import FactStatus, LookupRequest, LookupResponse, LookupResult

# A batch collects keys until the previous call has ended, but no longer than this.
_MAX_HOLD_S = 0.002
# A response waits for its slowest key. After this time, each thread makes a call of its own.
_BATCH_TIMEOUT_S = 0.1
# Batching pauses for this long after a batch has failed.
_PAUSE_S = 5


@dataclass
class _Batch:
    keys: list[str] = field(default_factory=list)
    result_queues: list[SimpleQueue[LookupResult | None]] = field(default_factory=list)
    ended: threading.Event = field(default_factory=threading.Event)


class LookupBatcher:
    """The first thread of a batch sends it once, without retries. Thread-safe."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._timeout_s = min(_BATCH_TIMEOUT_S, cluster.options.timeout_s / 10)
        self._lock = threading.Lock()
        self._open_batch: _Batch | None = None
        self._sent_batch: _Batch | None = None
        self._resume_time = 0.0

    def try_lookup(self, key: str) -> LookupResult | None:
        """Return None if the caller must make a call of its own, which also reports any error."""
        # A signal handler can interrupt the main thread anywhere, and others must not depend on it.
        is_main_thread = threading.current_thread() is threading.main_thread()
        if is_main_thread or not self._cluster.topology.nodes or time.monotonic() < self._resume_time:
            return None
        result_queue: SimpleQueue[LookupResult | None] = SimpleQueue()
        with self._lock:
            batch = self._open_batch = self._open_batch or _Batch()
            if len(batch.keys) == BATCH_COUNT:
                return None
            batch.keys.append(key)
            batch.result_queues.append(result_queue)
        if batch.result_queues[0] is result_queue:
            self._send_batch(batch)
        return result_queue.get()

    def _send_batch(self, batch: _Batch) -> None:
        if self._sent_batch:
            self._sent_batch.ended.wait(_MAX_HOLD_S)
        # No key joins after this, so the call's barrier starts after each of its lookups.
        with self._lock:
            self._open_batch, self._sent_batch = None, batch
        results: list[LookupResult] = []
        try:
            results = self._fetch_results(batch.keys)
        finally:
            if not results:
                self._resume_time = time.monotonic() + _PAUSE_S
            for index, result_queue in enumerate(batch.result_queues):
                is_answered = results and results[index].status != FactStatus.FACT_STATUS_REFUSED
                result_queue.put(_copy_result(results[index]) if is_answered else None)
            batch.ended.set()

    def _fetch_results(self, keys: list[str]) -> list[LookupResult]:
        # Protobuf raises the last two for a key that is no valid string.
        with suppress(FactdError, TypeError, ValueError):
            address = self._cluster.get_preferred_address()
            request = LookupRequest(keys=keys)
            with closing(self._cluster.start_call(address, "Lookup", request, LookupResponse, None)) as attempt:
                # See Cluster.start_probe.
                attempt.is_cancellable = False
                if attempt.wait_for_end(self._timeout_s):
                    return list(attempt.read_response().results)
        return []


def _copy_result(shared: LookupResult) -> LookupResult:
    """A part of a response would keep the other threads' values in memory."""
    result = LookupResult()
    result.CopyFrom(shared)
    result.id = 0
    return result
