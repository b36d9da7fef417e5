"""The consumer of a durable subscription."""

import inspect
import secrets
import threading
from collections import Counter
from collections.abc import Callable
from queue import SimpleQueue
from weakref import WeakKeyDictionary

from factd._cluster import Cluster
from factd._event import SignalSafeEvent
from factd._limits import clamp_timeout
from factd._service import Service, Termination
from factd._shards import list_split_shards
from factd._signals import start_thread
from factd._streams import Stream, StreamSet
from factd.errors import PermanentError
from factd.v1.common_pb2 import ErrorCode
from factd.v1.notices_pb2 import Acknowledgement, ConsumeRequest, ConsumeResponse, ConsumerHello, NoticeBatch

# The window of a shard is no bound: it starts again whenever the shard returns to a stream.
_MAX_QUEUED_BYTES = 8 << 20
_DEFERRED_HANDLER_MESSAGE = "handler must process a batch before it returns, so it cannot be async or a generator"


class NoticeConsumer(Service):
    """Passes batches to a handler on one thread, and acknowledges each after the handler returns.

    Create it with Client.consume. An exception from the handler stops it.
    """

    def __init__(
        self,
        cluster: Cluster,
        subscription: str,
        handler: Callable[[NoticeBatch], object],
        on_closed: Callable[["NoticeConsumer"], None],
    ) -> None:
        if inspect.iscoroutinefunction(handler):
            raise TypeError(_DEFERRED_HANDLER_MESSAGE)
        self._cluster = cluster
        self._delivered_versions: dict[int, int] = {}
        self._termination = Termination(f"the consumer of subscription {subscription!r}")
        self._handler = handler
        self._on_closed = on_closed
        self._close_timeout_s = clamp_timeout(cluster.options.timeout_s)
        self._receiver = _Receiver(subscription, self._termination)
        self._streams = StreamSet(cluster, "Consume", self._receiver, to_every_node=True)
        self._thread_ended = SignalSafeEvent()
        self._thread: threading.Thread | None = None
        start_thread("consumer", self._handle_batches)

    def close(self) -> None:
        """Stop after the running call of the handler, for which this waits up to the client's timeout."""
        if not self._termination.owner.is_current():
            return
        self._termination.stop_service()
        self._receiver.batches.put(None)
        if threading.current_thread() is not self._thread:
            self._thread_ended.wait(self._close_timeout_s)
            self._streams.close()

    def _handle_batches(self) -> None:
        self._thread = threading.current_thread()
        try:
            for stream, batch, revocation_count in iter(self._receiver.batches.get, None):
                self._receiver.count_queued_bytes(-batch.ByteSize())
                if self._termination.event.is_set():
                    break
                # Another stream repeats the batches of one that has ended, or has lost their shard.
                if (
                    not stream.ended.is_set()
                    and self._receiver.revocation_counts[stream][batch.shard] == revocation_count
                ):
                    self._deliver_new_notices(batch)
                    acknowledgement = Acknowledgement(shard=batch.shard, version=batch.last_version)
                    stream.send_request(ConsumeRequest(acknowledgements=[acknowledgement]))
        except BaseException as error:
            self._termination.stop_service(error)
        self._streams.close()
        # The application may keep a consumer that has stopped.
        self._receiver.batches = SimpleQueue()
        self._on_closed(self)
        self._thread_ended.set()

    def _deliver_new_notices(self, batch: NoticeBatch) -> None:
        """A new leader repeats unacknowledged notices, and a deposed one may send them after newer ones."""
        delivered_version = self._delivered_versions.get(batch.shard, 0)
        self._delivered_versions[batch.shard] = max(delivered_version, batch.last_version)
        del batch.notices[: sum(notice.version <= delivered_version for notice in batch.notices)]
        self._remove_moved_notices(batch)
        if batch.notices:
            result = self._handler(batch)
            if inspect.iscoroutine(result):
                result.close()
            if inspect.iscoroutine(result) or inspect.isgenerator(result) or inspect.isasyncgen(result):
                raise TypeError(_DEFERRED_HANDLER_MESSAGE)

    def _remove_moved_notices(self, batch: NoticeBatch) -> None:
        """A split gives the unacknowledged notices of a key to its new shard, with their versions.

        A batch from before the split may arrive after that shard has delivered them, and newer ones.
        """
        topology = self._cluster.topology
        founding_count = topology.founding_shard_count or len(topology.shards)
        last_shard = max(self._delivered_versions)
        for index in reversed(range(len(batch.notices))) if last_shard >= founding_count else ():
            notice = batch.notices[index]
            if any(
                shard > batch.shard and notice.version <= self._delivered_versions.get(shard, 0)
                for shard in list_split_shards(notice.key, founding_count, last_shard + 1)
            ):
                del batch.notices[index]


class _Receiver:
    """Queues the batches of all streams. It stops reading them while the queue is full."""

    def __init__(self, subscription: str, termination: Termination) -> None:
        self.batches: SimpleQueue[tuple[Stream, NoticeBatch, int] | None] = SimpleQueue()
        # By stream and shard.
        self.revocation_counts: WeakKeyDictionary[Stream, Counter[int]] = WeakKeyDictionary()
        self._hello = ConsumerHello(
            subscription=subscription, consumer_id=secrets.randbits(64) | 1, accepts_revocations=True
        )
        self._termination = termination
        self._subscription_ids: dict[int, int] = {}
        self._lock = threading.Lock()
        self._queued_bytes = 0
        self._has_room = threading.Event()
        self._has_room.set()

    def count_queued_bytes(self, byte_count: int) -> None:
        with self._lock:
            self._queued_bytes += byte_count
            if self._queued_bytes < _MAX_QUEUED_BYTES:
                self._has_room.set()
            else:
                self._has_room.clear()

    def on_open(self, stream: Stream) -> None:
        stream.has_room = self._has_room
        self.revocation_counts[stream] = Counter()
        stream.send_request(ConsumeRequest(hello=self._hello))

    def on_response(self, stream: Stream, payload: bytes) -> None:
        if self._termination.event.is_set():
            return
        response = ConsumeResponse.FromString(payload)
        for identity in response.subscriptions:
            if self._subscription_ids.setdefault(identity.shard, identity.id) != identity.id:
                message = f"subscription {self._hello.subscription} was deleted and created again, so notices are lost"
                self.on_permanent_error(PermanentError(ErrorCode.ERROR_CODE_NOT_FOUND, message))
        for batch in response.batches:
            if batch.is_revocation:
                self.revocation_counts[stream][batch.shard] += 1
            else:
                self.count_queued_bytes(batch.ByteSize())
                self.batches.put((stream, batch, self.revocation_counts[stream][batch.shard]))

    def on_end(self, stream: Stream) -> None:
        pass

    def on_permanent_error(self, error: PermanentError) -> None:
        self._termination.stop_service(error)
        self.batches.put(None)
