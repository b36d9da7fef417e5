"""The blocking client."""

import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack, suppress
from typing import Self, TypeVar

from factd._calls import Call, fetch_topology, send_read
from factd._cluster import Cluster, Response
from factd._fork import add_fork_listener, detect_fork
from factd._limits import check_key_collection, check_value, convert_to_milliseconds, convert_ttl, split_into_batches
from factd._lookup_batcher import LookupBatcher
from factd._lookups import look_up_batch
from factd._signals import run_close
from factd._sources import wait_for_lsn
from factd._writes import Writer
from factd.consumer import NoticeConsumer
from factd.errors import FactdError, PermanentError, RetryableError, create_invalid_argument, create_unknown_outcome
from factd.options import ClientOptions
from factd.publisher import Publisher
from factd.v1.cluster_pb2 import Topology
from factd.v1.common_pb2 import Definition, ErrorCode, InputKey, KeyKind
from factd.v1.evidence_pb2 import (
    Change,
    Condition,
    EvidenceRecord,
    FunctionVersion,
    GetRequest,
    GetResponse,
    Put,
    ScanEvidenceRequest,
    ScanEvidenceResponse,
    WriteRequest,
    WriteResponse,
)
from factd.v1.facts_pb2 import (
    DefineRequest,
    DefineResponse,
    ExplainRequest,
    ExplainResponse,
    FactStatus,
    LookupRequest,
    LookupResponse,
    LookupResult,
    ScanFactsRequest,
    ScanFactsResponse,
    ScannedFact,
)
from factd.v1.functions_pb2 import (
    FunctionInfo,
    GetRolloutRequest,
    ListFunctionsRequest,
    ListFunctionsResponse,
    ListWorkersRequest,
    ListWorkersResponse,
    Rollout,
    RolloutAction,
    RolloutChange,
    RolloutState,
    WorkerInfo,
)
from factd.v1.notices_pb2 import (
    CreateRequestIdRequest,
    CreateRequestIdResponse,
    NoticeBatch,
    SubscribeRequest,
    SubscribeResponse,
    UnsubscribeRequest,
    UnsubscribeResponse,
)
from factd.v1.repairs_pb2 import ListedFact, ListFactsRequest, ListFactsResponse, RepairProgress, WaitForRepairsRequest

_REPAIR_POLL_S = 1
_ROLLOUT_POLL_S = 0.05

_Page = TypeVar("_Page", ScanEvidenceResponse, ScanFactsResponse, ListFactsResponse)


class Client:
    """Reads and writes a cluster. Thread-safe. It connects at its first call, and again after a fork.

    Args:
        options: The cluster, as ClientOptions or as endpoints. The default comes from the environment.
    """

    def __init__(self, options: ClientOptions | str | None = None) -> None:
        self._process_cluster = Cluster(options)
        self._process_writer = Writer(self._process_cluster)
        self._lookup_batcher = LookupBatcher(self._process_cluster)
        # The open consumers and publishers, in the order of their creation.
        self._children: dict[NoticeConsumer | Publisher, None] = {}
        add_fork_listener(self)

    @property
    def _cluster(self) -> Cluster:
        detect_fork()
        return self._process_cluster

    @property
    def _writer(self) -> Writer:
        detect_fork()
        return self._process_writer

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the client's consumers and publishers, and then its connections.

        In a signal handler, that may finish after the call has returned, but before the interpreter exits.
        """
        run_close(self._close_now, self._cluster.client_locks)

    def _close_now(self) -> None:
        with ExitStack() as stack:
            stack.callback(self._cluster.close)
            for child in self._children.copy():
                stack.callback(child.close)

    def _prepare_fork(self, after_fork: ExitStack) -> None:
        self._cluster.prepare_fork(after_fork)

    def _reset_in_child(self) -> None:
        self._process_cluster.reset_in_child()
        # With the parent's client id, the cluster would take the child's writes for retries.
        self._process_writer = Writer(self._process_cluster)
        self._lookup_batcher = LookupBatcher(self._process_cluster)
        self._children = {}

    def _remove_child(self, child: NoticeConsumer | Publisher) -> None:
        self._children.pop(child, None)

    def write(
        self, changes: Iterable[Change], conditions: Iterable[Condition] = (), *, max_hold_ms: int | None = None
    ) -> WriteResponse:
        """Apply `changes` atomically. A failed condition is the outcome CONDITION_FAILED, not an exception."""
        return self._writer.send_write(WriteRequest(changes=changes, conditions=conditions, max_hold_ms=max_hold_ms))

    def put(self, key: str, value: bytes, *, ttl_s: float | None = None) -> WriteResponse:
        """Store a record. With `ttl_s`, it is deleted after that time unless it is written again, with any value."""
        return self.put_all({key: value}, ttl_s=ttl_s)

    def put_all(self, values: Mapping[str, bytes], *, ttl_s: float | None = None) -> WriteResponse:
        return self.write([_create_put(key, value, ttl_s) for key, value in values.items()])

    def compare_and_set(self, key: str, expected_version: int, value: bytes) -> WriteResponse:
        """Write only if the record has `expected_version`. Version 0 means that it is absent."""
        return self.write([_create_put(key, value)], [Condition(key=key, version=expected_version)])

    def delete(self, key: str) -> WriteResponse:
        return self.write([Change(delete_evidence=key)])

    def delete_by_prefix(self, prefix: str) -> int:
        """Delete the evidence records with a non-empty key prefix, and return their number.

        This is not atomic, and is safe to repeat. The timeout applies to each batch. A record that is created
        meanwhile may remain.
        """
        return self._delete_matches(prefix, (Change(delete_evidence=item.key) for item in self.scan_evidence(prefix)))

    def delete_facts_by_prefix(self, prefix: str) -> int:
        """Like `delete_by_prefix`, for facts."""
        return self._delete_matches(
            prefix, (Change(delete_fact=fact.definition.key) for fact in self.scan_facts(prefix))
        )

    def _delete_matches(self, prefix: str, deletes: Iterable[Change]) -> int:
        if not prefix:
            raise create_invalid_argument("prefix must not be empty")
        deleted_count = 0
        try:
            for batch in split_into_batches(deletes, Change.ByteSize):
                self.write(batch)
                deleted_count += len(batch)
        except FactdError as error:
            if deleted_count == 0:
                raise
            raise create_unknown_outcome(f"at least {deleted_count} keys were deleted: {error}") from error
        return deleted_count

    def get(self, key: str) -> EvidenceRecord:
        """Read an evidence record. An absent one has version 0."""
        return self.get_all([key]).records[0]

    def get_all(self, keys: Iterable[str]) -> GetResponse:
        """Read evidence records at one revision."""
        check_key_collection(keys)
        return send_read(self._cluster, "Get", GetRequest(keys=keys), GetResponse)

    def scan_evidence(self, prefix: str = "") -> Iterator[EvidenceRecord]:
        for page in self._iterate_pages("ScanEvidence", ScanEvidenceRequest(prefix=prefix), ScanEvidenceResponse):
            yield from page.records

    def define(self, key: str, function: str, parameters: bytes = b"") -> DefineResponse:
        return self.define_all([Definition(key=key, function=function, parameters=parameters)])

    def define_all(self, definitions: Iterable[Definition]) -> DefineResponse:
        """Define any number of facts. This is not atomic, and is safe to repeat. The timeout applies to each batch."""
        total = DefineResponse()
        for index, batch in enumerate(split_into_batches(definitions, Definition.ByteSize)):
            try:
                response = self._send_definitions("Define", DefineRequest(definitions=batch), DefineResponse)
            except FactdError as error:
                if index == 0:
                    raise
                raise create_unknown_outcome(f"only some definitions were applied: {error}") from error
            total.created_count += response.created_count
            total.conflicting_keys.extend(response.conflicting_keys)
        return total

    def redefine(self, key: str, function: str, parameters: bytes = b"") -> WriteResponse:
        return self.write([Change(redefine_fact=Definition(key=key, function=function, parameters=parameters))])

    def invalidate(self, key: str) -> WriteResponse:
        return self.write([Change(invalidate_fact=key)])

    def delete_fact(self, key: str) -> WriteResponse:
        return self.write([Change(delete_fact=key)])

    def set_function_version(self, function: str, version: int, *, force: bool = False) -> WriteResponse:
        """Make the function's facts stale. Unless `force` is set, a worker must offer that version."""
        change = FunctionVersion(function=function, version=version, require_worker=not force)
        return self.write([Change(set_function_version=change)])

    def start_rollout(
        self, function: str, version: int, percent: float = 100, *, max_failed_count: int = 0, force: bool = False
    ) -> WriteResponse:
        """Move `percent` of the function's facts to `version`, a few at a time, or change that rollout's percentage.

        It pauses when more than `max_failed_count` facts newly fail. Without `force`, a worker must offer `version`.
        """
        change = RolloutChange(
            function=function,
            version=version,
            percent=percent,
            max_failed_count=max_failed_count,
            require_worker=not force,
        )
        return self.write([Change(change_rollout=change)])

    def pause_rollout(self, function: str) -> WriteResponse:
        return self._change_rollout(function, RolloutAction.ROLLOUT_ACTION_PAUSE)

    def resume_rollout(self, function: str) -> WriteResponse:
        """Continue a paused rollout, and accept its failures so far."""
        return self._change_rollout(function, RolloutAction.ROLLOUT_ACTION_RESUME)

    def abort_rollout(self, function: str) -> WriteResponse:
        """Return the moved facts to the previous version. A wait for the revision covers their repairs."""
        return self._change_rollout(function, RolloutAction.ROLLOUT_ACTION_ABORT)

    def get_rollout(self, function: str) -> Rollout:
        return send_read(self._cluster, "GetRollout", GetRolloutRequest(function=function), Rollout)

    def wait_for_rollout(self, function: str, timeout_s: float) -> Rollout:
        """Return the function's rollout when it is not RUNNING, or else after `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        while True:
            rollout = self.get_rollout(function)
            if rollout.state != RolloutState.ROLLOUT_STATE_RUNNING or time.monotonic() >= deadline:
                return rollout
            time.sleep(_ROLLOUT_POLL_S)

    def list_functions(self) -> list[FunctionInfo]:
        """Return the functions that have a worker or a stale fact, or whose version was ever set."""
        return list(send_read(self._cluster, "ListFunctions", ListFunctionsRequest(), ListFunctionsResponse).functions)

    def list_workers(self) -> list[WorkerInfo]:
        return list(send_read(self._cluster, "ListWorkers", ListWorkersRequest(), ListWorkersResponse).workers)

    def lookup(
        self, key: str, *, wait_s: float = 0, include_stale_value: bool = False, max_stale_age_s: float | None = None
    ) -> LookupResult:
        """Return a fact, whose `value` is set only if it is VALID. `wait_s` waits for a repair, and prioritizes it.

        With `max_stale_age_s`, another result has a `stale_value` if that has been outdated for at most this long.
        """
        detect_fork()
        has_options = wait_s or include_stale_value or max_stale_age_s is not None
        if not has_options and (result := self._lookup_batcher.try_lookup(key)) is not None:
            return result
        return self.lookup_all(
            [key], wait_s=wait_s, include_stale_value=include_stale_value, max_stale_age_s=max_stale_age_s
        )[0]

    def lookup_all(
        self,
        keys: Iterable[str],
        *,
        wait_s: float = 0,
        include_stale_value: bool = False,
        max_stale_age_s: float | None = None,
    ) -> list[LookupResult]:
        """Look up any number of facts. Their results may hold at different revisions."""
        check_key_collection(keys)
        wait_deadline = time.monotonic() + wait_s
        max_stale_age_ms = None if max_stale_age_s is None else convert_to_milliseconds(max_stale_age_s)

        def look_up_keys(batch: list[str]) -> list[LookupResult]:
            try:
                return list(
                    look_up_batch(
                        self._cluster,
                        batch,
                        wait_deadline,
                        include_stale_value=include_stale_value,
                        max_stale_age_ms=max_stale_age_ms,
                    ).results
                )
            except PermanentError as error:
                if error.code != ErrorCode.ERROR_CODE_INVALID_ARGUMENT or len(batch) == 1:
                    raise
            # The values may have exceeded the size of one response.
            return look_up_keys(batch[: len(batch) // 2]) + look_up_keys(batch[len(batch) // 2 :])

        return [result for batch in split_into_batches(keys, len) for result in look_up_keys(batch)]

    def lookup_or_define(self, key: str, function: str, parameters: bytes = b"", *, wait_s: float = 0) -> LookupResult:
        """Look up a fact. If it is undefined and define on read is enabled for its key, it gets this definition.

        It is ordered like `define`, and its outcome can be unknown.
        """
        wait_deadline = time.monotonic() + wait_s
        definition = Definition(key=key, function=function, parameters=parameters)
        request = LookupRequest(keys=[key], definitions=[definition], is_consistent=True)
        result = self._send_definitions("Lookup", request, LookupResponse).results[0]
        result.ClearField("valid_from_revision")
        result.ClearField("valid_through_revision")
        # The wait holds no lock. Its failure would tell the caller that nothing has changed.
        if wait_s and result.status in (FactStatus.FACT_STATUS_STALE, FactStatus.FACT_STATUS_FAILED):
            with suppress(RetryableError):
                return look_up_batch(self._cluster, [key], wait_deadline).results[0]
        return result

    def lookup_consistent(self, keys: Iterable[str], *, wait_s: float = 0) -> LookupResponse:
        """Look up facts whose VALID results all hold at the response's `revision`."""
        check_key_collection(keys)
        return look_up_batch(self._cluster, list(keys), time.monotonic() + wait_s, is_consistent=True)

    def explain(self, key: str) -> ExplainResponse:
        return send_read(self._cluster, "Explain", ExplainRequest(key=key), ExplainResponse)

    def scan_facts(self, prefix: str = "") -> Iterator[ScannedFact]:
        """Yield each fact with its definition and its value."""
        shard = 0
        while shard < len(self.get_topology().shards):
            request = ScanFactsRequest(shard=shard, prefix=prefix)
            for page in self._iterate_pages("ScanFacts", request, ScanFactsResponse):
                yield from page.facts
            shard += 1

    def list_facts(
        self,
        *,
        statuses: Iterable[FactStatus] = (),
        function: str = "",
        prefix: str = "",
        depends_on: InputKey | None = None,
        omit_facts: bool = False,
        include_unknown: bool = False,
    ) -> Iterator[ListFactsResponse]:
        """Yield pages of the facts that match every filter. Each page also groups its facts by cause."""
        request = ListFactsRequest(
            statuses=statuses,
            function=function,
            prefix=prefix,
            depends_on=depends_on,
            omit_facts=omit_facts,
            include_unknown=include_unknown,
        )
        return self._iterate_pages("ListFacts", request, ListFactsResponse)

    def list_dependents(self, key: str, kind: KeyKind = KeyKind.KEY_KIND_EVIDENCE) -> Iterator[ListedFact]:
        """Yield the facts that depend on a record or fact, directly or through other facts."""
        for page in self.list_facts(depends_on=InputKey(kind=kind, key=key)):
            yield from page.facts

    def wait_for_repairs(self, revision: int, timeout_s: float) -> RepairProgress:
        """Wait until the dependents of a write are VALID or FAILED. After `timeout_s`, `is_done` is false."""
        deadline = time.monotonic() + timeout_s
        request = WaitForRepairsRequest(revision=revision)
        while True:
            wait_s = min(_REPAIR_POLL_S, max(0, deadline - time.monotonic()))
            request.wait_ms = convert_to_milliseconds(wait_s)
            progress = send_read(
                self._cluster, "WaitForRepairs", request, RepairProgress, self._cluster.compute_deadline(wait_s)
            )
            if progress.is_done or time.monotonic() >= deadline:
                return progress
            request.is_continuation = True

    def wait_for_source(self, source: str, lsn: str, timeout_s: float) -> int:
        """Return a revision with all of a PostgreSQL source's transactions through `lsn`, or raise TimeoutError."""
        return wait_for_lsn(self.get, source, lsn, timeout_s)

    def create_publisher(self) -> Publisher:
        publisher = Publisher(self._cluster, self._writer, self._remove_child)
        self._children[publisher] = None
        return publisher

    def subscribe(self, name: str, prefix: str = "", *, include_values: bool = False) -> None:
        """Create a durable subscription to every later commit. Repeating this changes nothing."""
        request = SubscribeRequest(name=name, prefix=prefix, include_values=include_values)
        self._change_subscription("Subscribe", request, SubscribeResponse)

    def unsubscribe(self, name: str) -> None:
        self._change_subscription("Unsubscribe", UnsubscribeRequest(name=name), UnsubscribeResponse)

    def consume(self, name: str, handler: Callable[[NoticeBatch], object]) -> NoticeConsumer:
        """Pass a subscription's notices to `handler`, at least once, and in version order within each shard."""
        consumer = NoticeConsumer(self._cluster, name, handler, self._remove_child)
        self._children[consumer] = None
        return consumer

    def get_topology(self) -> Topology:
        return fetch_topology(self._cluster)

    def _change_rollout(self, function: str, action: RolloutAction) -> WriteResponse:
        return self.write([Change(change_rollout=RolloutChange(function=function, action=action))])

    def _send_definitions(
        self, method: str, request: DefineRequest | LookupRequest, response_type: type[Response]
    ) -> Response:
        deadline = self._cluster.compute_deadline()
        keys = [definition.key for definition in request.definitions]

        def send_definitions() -> Response:
            self._writer.cancel_abandoned_writes(keys, deadline)
            while True:
                request.base_revision = send_read(self._cluster, "Get", GetRequest(), GetResponse, deadline).revision
                try:
                    return Call(self._cluster, method, response_type, deadline, is_change=True).send_request(request)
                except RetryableError as error:
                    # A sweep of tombstones has expired the base revision, and no attempt was applied.
                    if error.code != ErrorCode.ERROR_CODE_REQUEST_EXPIRED:
                        raise

        return self._writer.run_with_locks("fact", keys, deadline, send_definitions)

    def _change_subscription(
        self,
        method: str,
        request: SubscribeRequest | UnsubscribeRequest,
        response_type: type[SubscribeResponse | UnsubscribeResponse],
    ) -> None:
        deadline = self._cluster.compute_deadline()

        def send_change() -> None:
            request.request_id = send_read(
                self._cluster, "CreateRequestId", CreateRequestIdRequest(), CreateRequestIdResponse, deadline
            ).request_id
            Call(self._cluster, method, response_type, deadline, is_change=True).send_request(request)

        self._writer.run_with_locks("subscription", [request.name], deadline, send_change)

    def _iterate_pages(
        self, method: str, request: ScanEvidenceRequest | ScanFactsRequest | ListFactsRequest, page_type: type[_Page]
    ) -> Iterator[_Page]:
        while True:
            page = send_read(self._cluster, method, request, page_type)
            yield page
            if not page.next_cursor:
                return
            request.cursor = page.next_cursor


def _create_put(key: str, value: bytes, ttl_s: float | None = None) -> Change:
    # Protobuf would store None as an empty value.
    check_value(value)
    return Change(put=Put(key=key, value=value, ttl_ms=convert_ttl(ttl_s)))
