"""A non-blocking writer for feeds."""

import math
import threading
import time
from collections import Counter, deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from multiprocessing.util import Finalize

from factd._cluster import Cluster
from factd._event import SignalSafeEvent
from factd._fork import ProcessOwner
from factd._limits import check_key, check_value, convert_ttl, split_into_batches
from factd._locks import LockSet
from factd._signals import check_is_not_held, release_leaked_locks, run_close, start_thread
from factd._streams import LOGGER, Stream, StreamSet
from factd._writes import Writer, find_rejection
from factd.errors import (
    FactdError,
    PermanentError,
    RetryableError,
    UnknownOutcomeError,
    create_error,
    create_unknown_outcome,
)
from factd.v1.common_pb2 import ErrorCode
from factd.v1.evidence_pb2 import Change, Put, WriteOutcome, WriteRequest, WriteRequests, WriteResponse, WriteResponses

_SEND_INTERVAL_S = 0.01
_RETRY_DELAY_S = 0.1
_EXPIRY_CHECK_INTERVAL_S = 0.1
_MAX_PENDING_COUNT = 262_144
_MAX_SENT_COUNT = 16_384
# No value is sent while the node has not read this much.
_MAX_UNRECEIVED_BYTES = 8 << 20
# At either of these sizes, a value waits for the response to the previous value of its key. The second is large,
# because it includes the values that the cluster holds.
_BACKLOG_UNRECEIVED_BYTES = 256 << 10
_BACKLOG_UNANSWERED_BYTES = 16 << 20
_PROBE_INTERVAL_BYTES = _BACKLOG_UNRECEIVED_BYTES // 4


@dataclass
class _PendingValue:
    key: str
    request: WriteRequest
    # Shared with the values that this one has replaced.
    locks: LockSet
    deadline: float
    # The attempts that no node has definitely refused.
    unresolved_attempt_count: int = 0
    # The size of its last attempt, and the end of that attempt's message in the stream.
    byte_count: int = 0
    end_offset: int = 0


@dataclass(eq=False)
class _Flush:
    failure: FactdError | None = None
    wakeup: SignalSafeEvent = field(default_factory=SignalSafeEvent)


class _ThreadState(threading.local):
    # The publisher's failure count at this thread's first value since its last flush.
    start_sequence: int | None = None


def _select_failure(first: FactdError | None, second: FactdError | None) -> FactdError | None:
    """Prefer an unknown outcome, since any other failure would tell the caller that nothing has changed."""
    if isinstance(second, UnknownOutcomeError) and not isinstance(first, UnknownOutcomeError):
        return second
    return first or second


class Publisher:
    """Sends each key at most every 10 ms, without waiting for acknowledgements. Thread-safe.

    While the link or the cluster is behind, it sends a key's next value only after the previous one is acknowledged.
    A newer value replaces one that is unsent or unacknowledged, and an older value never overwrites a newer one.
    Values keep their order with the client's other writes.
    Create it with Client.create_publisher.
    """

    def __init__(self, cluster: Cluster, writer: Writer, on_closed: Callable[["Publisher"], None]) -> None:
        self._on_closed = on_closed
        self._sender = _Sender(cluster, writer)
        self._streams = StreamSet(cluster, "StreamWrites", self._sender, to_every_node=False)
        self._locks = cluster.client_locks
        self._owner = ProcessOwner("the publisher")
        self._thread_state = _ThreadState()
        # Unlike atexit, this also runs when a multiprocessing child ends, and never in a forked copy.
        self._exit_handler = Finalize(None, self._flush_at_exit, exitpriority=0)

    def publish(self, key: str, value: bytes, *, ttl_s: float | None = None) -> None:
        """Queue a value. This never blocks. See Client.put for `ttl_s`."""
        self._owner.check_is_current()
        check_key(key)
        check_value(value)
        ttl_ms = convert_ttl(ttl_s)
        if self._thread_state.start_sequence is None:
            self._thread_state.start_sequence = self._sender.failure_count
        try:
            self._sender.add_value(key, value, ttl_ms)
        except FactdError:
            # This includes the refusal of a signal handler's call, whose interrupted caller still needs its locks.
            raise
        except BaseException:
            release_leaked_locks(*self._locks)
            raise

    def flush(self) -> None:
        """Wait for every value published so far, then raise the first failure since the last flush.

        An unknown outcome takes precedence over other failures. Every flush that is running then raises too,
        and so does the next flush of each thread that had published.
        """
        self._owner.check_is_current()
        check_is_not_held(*self._locks)
        start_sequence, self._thread_state.start_sequence = self._thread_state.start_sequence, None
        try:
            self._sender.flush(start_sequence)
        except BaseException:
            release_leaked_locks(*self._locks)
            raise

    def close(self) -> None:
        """Refuse further values, flush, and stop. In a signal handler, that may finish after the call has returned."""
        if self._owner.is_current():
            run_close(self._flush_and_stop, self._locks)

    def _flush_at_exit(self) -> None:
        try:
            self.flush()
        except FactdError as error:
            LOGGER.error("the process exits, and published values may be lost: %s", error)

    def _flush_and_stop(self) -> None:
        error = PermanentError(ErrorCode.ERROR_CODE_FAILED_PRECONDITION, "the publisher is closed")
        self._sender.refuse_values(error)
        start_sequence, self._thread_state.start_sequence = self._thread_state.start_sequence, None
        try:
            self._sender.flush(start_sequence)
        finally:
            self._sender.on_permanent_error(error)
            self._streams.close()
            # After an interrupted flush, closing the client has to report the discarded values.
            if not self._sender.has_unreported_failure():
                self._sender.unregister_lock()
                self._exit_handler.cancel()
                self._on_closed(self)


class _Sender:
    """Holds the latest unacknowledged value of each key, and sends it until it has an outcome.

    A conditional write of the key separates its earlier values from the later ones, which get new locks.
    """

    def __init__(self, cluster: Cluster, writer: Writer) -> None:
        self._cluster = cluster
        self._writer = writer
        self._lock = cluster.create_lock()
        self._condition = threading.Condition(self._lock)
        self._newest_locks: dict[str, LockSet] = {}
        self._latest_values: dict[LockSet, _PendingValue] = {}
        # For each key of _latest_values, the sequence of its oldest value that no outcome covers.
        self._oldest_sequences: dict[LockSet, int] = {}
        self._unsent_values: dict[LockSet, _PendingValue] = {}
        self._sent_values: dict[int, _PendingValue] = {}
        self._unanswered_bytes = 0
        # For the keys of _latest_values, the sequence that was sent last.
        self._last_sent_sequences: dict[LockSet, int] = {}
        # For the keys of _latest_values, the attempts that may still apply, including those of replaced values.
        self._unresolved_counts: Counter[LockSet] = Counter()
        self._stream: Stream | None = None
        # The messages that arrived while the lock was held. Adding one needs no lock.
        self._responses: deque[tuple[Stream, bytes]] = deque()
        self._next_send_time = 0.0
        self._last_refusal = "no node is reachable"
        self._first_failure: FactdError | None = None
        self.failure_count = 0
        # By whether it is an unknown outcome, the last failure and the failure count that includes it.
        self._last_failures: dict[bool, tuple[int, FactdError]] = {}
        self._running_flushes: set[_Flush] = set()
        self._stop_error: PermanentError | None = None
        self._refusal: PermanentError | None = None
        start_thread("publisher", self._run_timers)

    def add_value(self, key: str, value: bytes, ttl_ms: int | None = None) -> None:
        with self._lock:
            if error := self._stop_error or self._refusal:
                raise error
            if key not in self._newest_locks and len(self._latest_values) >= _MAX_PENDING_COUNT:
                raise RetryableError(ErrorCode.ERROR_CODE_OVERLOADED, f"{_MAX_PENDING_COUNT} keys are unacknowledged")
            # The id is never resolved, because a replaced value may stay in flight without an outcome.
            request = WriteRequest(changes=[Change(put=Put(key=key, value=value, ttl_ms=ttl_ms))])
            try:
                self._queue_value(key, request, self._writer.register_write(request, self._newest_locks.get(key)))
            except BaseException:
                # A signal handler has raised it. Later writes wait for a registered value, so it must be sent.
                if locks := self._writer.locks.find_locks(("evidence", key), request.id.sequence):
                    self._queue_value(key, request, locks)
                raise

    def _queue_value(self, key: str, request: WriteRequest, locks: LockSet) -> None:
        pending = _PendingValue(key, request, locks, self._cluster.compute_deadline())
        self._newest_locks[key] = locks
        self._latest_values[locks] = self._unsent_values[locks] = pending
        self._oldest_sequences.setdefault(locks, request.id.sequence)
        if len(self._unsent_values) == 1:
            self._condition.notify_all()

    def has_unreported_failure(self) -> bool:
        return self._first_failure is not None

    def unregister_lock(self) -> None:
        with suppress(ValueError):
            self._cluster.client_locks.remove(self._lock)

    def refuse_values(self, error: PermanentError) -> None:
        with self._lock:
            self._refusal = error

    def flush(self, start_sequence: int | None = None) -> None:
        """Also raise a failure after `start_sequence` that another flush has raised."""
        flush = _Flush()
        try:
            # Another flush may take the failure while this one waits for the lock.
            self._running_flushes.add(flush)
            with self._lock:
                # An exception from a signal handler may have ended add_value before it woke the timer thread.
                self._condition.notify_all()
                values = deque(self._latest_values.values())
            while not self._try_finish_flush(values):
                flush.wakeup.wait(_EXPIRY_CHECK_INTERVAL_S)
                flush.wakeup.clear()
        finally:
            self._running_flushes.discard(flush)
        for sequence, failure in self._last_failures.copy().values():
            if start_sequence is not None and sequence > start_sequence:
                flush.failure = _select_failure(flush.failure, failure)
        if flush.failure:
            raise flush.failure

    def _try_finish_flush(self, values: deque[_PendingValue]) -> bool:
        """Remove the leading `values` that have an outcome. If none remains, give the failure to the flushes."""
        with self._lock:
            while values:
                value = values[0]
                if self._oldest_sequences.get(value.locks, math.inf) <= value.request.id.sequence:
                    # A key that is published continuously has a new deadline with each value.
                    if time.monotonic() > value.deadline and self._latest_values[value.locks] is not value:
                        raise create_unknown_outcome(f"key {value.key!r} timed out: {self._last_refusal}")
                    return False
                values.popleft()
            for flush in self._running_flushes.copy():
                flush.failure = _select_failure(flush.failure, self._first_failure)
            self._first_failure = None
            return True

    def _wake_flushes(self) -> None:
        for flush in self._running_flushes.copy():
            flush.wakeup.set()

    def on_open(self, stream: Stream) -> None:
        with self._lock:
            self._stream = stream
            self._unsent_values = dict(self._latest_values)

    def on_end(self, stream: Stream) -> None:
        with self._lock:
            self._handle_queued_responses()
            self._stream = None
            self._sent_values.clear()
            self._unanswered_bytes = 0

    def on_response(self, stream: Stream, payload: bytes) -> None:
        """Waiting behind many publishing threads for each message would let the responses fall behind."""
        self._responses.append((stream, payload))
        if self._lock.acquire(blocking=False):
            try:
                self._handle_queued_responses()
            finally:
                self._lock.release()

    def _handle_queued_responses(self) -> None:
        while self._responses:
            stream, payload = self._responses.popleft()
            for response in WriteResponses.FromString(payload).responses:
                self._writer.record_revision(response.revision)
                if value := self._sent_values.pop(response.sequence, None):
                    self._unanswered_bytes -= value.byte_count
                    stream.receipts.record_response(value.end_offset)
                    self._handle_response(stream, value, response)
            self._wake_flushes()

    def on_permanent_error(self, error: PermanentError) -> None:
        with self._lock:
            self._handle_queued_responses()
            self._stop_error = self._stop_error or error
            for value in list(self._latest_values.values()):
                self._fail_value(value, error)
            self._condition.notify_all()
            self._wake_flushes()

    def _handle_response(self, stream: Stream, value: _PendingValue, response: WriteResponse) -> None:
        if response.HasField("error"):
            error: FactdError | None = create_error(response.error.code, response.error.message)
        elif response.outcome == WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED:
            error = RetryableError(
                ErrorCode.ERROR_CODE_REQUEST_EXPIRED, "base_revision is older than the retry history"
            )
        else:
            error = find_rejection(response)
        if value.locks in self._unresolved_counts and response.error.code != ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN:
            self._unresolved_counts[value.locks] -= 1
        if error is None:
            self._finish_value(value, has_failed=False)
            return
        if error.code != ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN:
            value.unresolved_attempt_count -= 1
        if error.code in (ErrorCode.ERROR_CODE_UNAVAILABLE, ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN):
            self._cluster.demote_address(stream.address)
            stream.cancel()
        self._last_refusal = str(error)
        is_final_expiry = error.code == ErrorCode.ERROR_CODE_REQUEST_EXPIRED and (
            value.locks.has_later_write or value.unresolved_attempt_count > 0
        )
        if isinstance(error, PermanentError) or (is_final_expiry and self._latest_values.get(value.locks) is value):
            self._fail_value(value, error)
        elif self._latest_values.get(value.locks) is value:
            self._unsent_values[value.locks] = value
            self._next_send_time = time.monotonic() + _RETRY_DELAY_S

    def _fail_value(self, value: _PendingValue, error: FactdError) -> None:
        is_latest = self._latest_values.get(value.locks) is value
        may_be_applied = (self._unresolved_counts[value.locks] if is_latest else value.unresolved_attempt_count) > 0
        failure = create_unknown_outcome(error) if may_be_applied else error
        self._first_failure = _select_failure(self._first_failure, failure)
        self.failure_count += 1
        self._last_failures[isinstance(failure, UnknownOutcomeError)] = self.failure_count, failure
        self._finish_value(value, has_failed=True)

    def _finish_value(self, value: _PendingValue, *, has_failed: bool) -> None:
        if self._latest_values.get(value.locks) is value:
            del self._latest_values[value.locks], self._oldest_sequences[value.locks]
            self._unsent_values.pop(value.locks, None)
            self._last_sent_sequences.pop(value.locks, None)
            self._unresolved_counts.pop(value.locks, None)
            self._writer.release_write(value.locks, has_failed=has_failed)
            if self._newest_locks.get(value.key) is value.locks:
                del self._newest_locks[value.key]
        elif value.locks in self._oldest_sequences:
            self._oldest_sequences[value.locks] = max(
                self._oldest_sequences[value.locks], value.request.id.sequence + 1
            )

    def _run_timers(self) -> None:
        expiry_check_time = 0.0
        while not self._stop_error:
            with self._lock:
                self._condition.wait_for(lambda: self._latest_values or self._stop_error)
                self._handle_queued_responses()
                now = time.monotonic()
                if now >= expiry_check_time:
                    expiry_check_time = now + _EXPIRY_CHECK_INTERVAL_S
                    self._expire_values(now)
                if self._stream and now >= self._next_send_time:
                    self._send_values(self._stream)
            time.sleep(_SEND_INTERVAL_S)

    def _expire_values(self, now: float) -> None:
        for value in [value for value in self._latest_values.values() if value.deadline < now]:
            message = f"key {value.key!r} timed out: {self._last_refusal}"
            self._fail_value(value, RetryableError(ErrorCode.ERROR_CODE_UNAVAILABLE, message))

    def _has_unanswered_value(self, locks: LockSet) -> bool:
        return self._last_sent_sequences.get(locks) in self._sent_values

    def _select_values(self, unreceived_bytes: int) -> list[_PendingValue]:
        """Return the values to send now. The others stay where a newer value can replace them."""
        values: list[_PendingValue] = []
        selected_bytes = 0
        room_bytes = min(
            _BACKLOG_UNRECEIVED_BYTES - unreceived_bytes, _BACKLOG_UNANSWERED_BYTES - self._unanswered_bytes
        )
        for locks, value in self._unsent_values.items():
            if (
                len(self._sent_values) + len(values) >= _MAX_SENT_COUNT
                or unreceived_bytes + selected_bytes >= _MAX_UNRECEIVED_BYTES
            ):
                break
            # The cluster may defer a later write of the key until it has this value.
            must_wait = selected_bytes >= room_bytes and not locks.has_later_write and self._has_unanswered_value(locks)
            if not must_wait and self._writer.locks.is_acquired(locks):
                values.append(value)
                selected_bytes += value.request.ByteSize()
        return values

    def _send_values(self, stream: Stream) -> None:
        values = self._select_values(stream.receipts.count_unreceived_bytes())
        for value in values:
            del self._unsent_values[value.locks]
            # The retry history may have dropped a later write that precedes a new base revision.
            if value.locks.has_later_write:
                value.request.id.base_revision = (
                    value.request.id.base_revision or self._writer.get_first_base_revision()
                )
            elif value.unresolved_attempt_count == 0:
                value.request.id.base_revision = self._writer.get_base_revision()
            self._writer.prepare_attempt(value.request, value.locks)
            value.unresolved_attempt_count += 1
            self._unresolved_counts[value.locks] += 1
            self._sent_values[value.request.id.sequence] = value
            self._last_sent_sequences[value.locks] = value.request.id.sequence
            value.byte_count = value.request.ByteSize()
            self._unanswered_bytes += value.byte_count
        for batch in split_into_batches(values, lambda value: value.byte_count):
            stream.send_request(WriteRequests(requests=[value.request for value in batch]))
            for value in batch:
                value.end_offset = stream.receipts.sent_offset
            if stream.receipts.sent_offset - stream.receipts.probed_offset >= _PROBE_INTERVAL_BYTES:
                stream.send_probe()
