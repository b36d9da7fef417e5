"""Nodes whose responses a test scripts, and a TCP proxy with faults. Both listen on loopback."""

import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from queue import SimpleQueue
from typing import Any

import grpc
from factd.v1.cluster_pb2 import NodeInfo, NodeStatus, ShardInfo, Topology
from factd.v1.evidence_pb2 import (
    EvidenceRecord,
    GetRequest,
    GetResponse,
    WriteOutcome,
    WriteRequest,
    WriteRequests,
    WriteResponse,
    WriteResponses,
)
from factd.v1.facts_pb2 import (
    DefineRequest,
    DefineResponse,
    LookupRequest,
    LookupResponse,
    ScanFactsRequest,
    ScanFactsResponse,
)
from factd.v1.notices_pb2 import ConsumeRequest, ConsumeResponse, Notice, NoticeBatch, SubscriptionIdentity
from harness import wait_until

EPOCH_HEADER = "factd-recovery-epoch"
POSITION_HEADER = "factd-position"


@dataclass(eq=False)
class _ConsumerStream:
    epoch: int
    # None ends the stream.
    responses: SimpleQueue[ConsumeResponse | None] = field(default_factory=SimpleQueue)


class FakeOutbox:
    """Repeats the unacknowledged notices on each new stream, as a node does. An SDK may reopen one at any time."""

    def __init__(self) -> None:
        self.acknowledged_versions: list[int] = []
        self.stream_count = 0
        # The highest version that has passed flow control.
        self.sent_version = 0
        self._lock = threading.Lock()
        self._streams: list[_ConsumerStream] = []
        self._responses: list[tuple[int, ConsumeResponse]] = []

    def send_notices(
        self,
        *versions: int,
        key: str = "key",
        shard: int = 0,
        subscription_id: int = 1,
        padding: str = "",
        epoch: int = 0,
    ) -> None:
        """Only the streams that were opened in recovery epoch `epoch` get the batch."""
        notices = [Notice(key=key, version=version, value=str(version).encode()) for version in versions]
        for notice in notices:
            notice.inputs.add(key=padding)
        response = ConsumeResponse(
            batches=[NoticeBatch(shard=shard, notices=notices, last_version=versions[-1])],
            subscriptions=[SubscriptionIdentity(shard=shard, id=subscription_id)],
        )
        with self._lock:
            self._responses.append((epoch, response))
            for stream in self._streams:
                if stream.epoch == epoch:
                    stream.responses.put(response)

    def wait_for_acknowledgement(self, version: int) -> None:
        wait_until(lambda: version in self.acknowledged_versions)

    def wait_for_stream(self, previous_count: int = 0) -> None:
        wait_until(lambda: self.stream_count > previous_count)

    def end_streams(self) -> None:
        with self._lock:
            while self._streams:
                self._streams.pop().responses.put(None)

    def add_stream(self, stream: _ConsumerStream) -> None:
        with self._lock:
            self._streams.append(stream)
            self.stream_count += 1
            for epoch, response in self._responses:
                if epoch == stream.epoch and response.batches[0].last_version not in self.acknowledged_versions:
                    stream.responses.put(response)


class FakeNode:
    """A plaintext node of a cluster with one shard. By default it applies every change."""

    def __init__(self, node_id: int, *server_options: tuple[str, int]) -> None:
        self.topology = Topology(node_id=node_id, cluster_uid=1, revision=100, root_leader=0, shards=[ShardInfo()])
        self.epoch = 0
        # The positions in the headers of unary calls, and in the responses of streams.
        self.position = "0.0.0"
        self.stream_position = ""
        # The headers of each Get that is no probe.
        self.read_headers: list[dict[str, str]] = []
        self.value = b"value"
        # If set, the node refuses every read and write, as if it were cut off from its peers.
        self.is_partitioned = False
        self.rejects_token = False
        self.token_prefix = ""
        # The nodes whose calls this one serves as their relay.
        self.relayed_ids: set[int] = set()
        self.relayed_stream_ids: set[int] = set()
        self.rejection_count = 0
        self.lookup_key_counts: list[int] = []
        self.holds_writes = False
        self.writes: list[WriteRequest] = []
        self.defines: list[DefineRequest] = []
        # The defines fail with these, and the last one repeats. None lets one succeed.
        # gRPC's own statuses have no epoch.
        self.define_failures: list[grpc.StatusCode | None] = [None]
        self.has_trailers = True
        self.outbox = FakeOutbox()
        self._held_writes: list[tuple[WriteRequest, SimpleQueue[WriteResponse | None]]] = []
        self._stream_generation = 0
        self._lock = threading.Lock()
        unary_handlers: dict[str, Callable[[bytes, Any], Any]] = {
            "GetTopology": lambda *_: self.topology,
            "GetNodeStatus": lambda *_: NodeStatus(topology=self.topology),
            "Get": self._get,
            "Lookup": self._look_up,
            "Write": self._write,
            "Define": self._define,
            "ScanFacts": self._scan_facts,
        }
        handlers = {name: self._wrap_unary(handler) for name, handler in unary_handlers.items()} | {
            "StreamWrites": grpc.stream_stream_rpc_method_handler(self._stream_writes, WriteRequests.FromString),
            "Consume": grpc.stream_stream_rpc_method_handler(self._consume, ConsumeRequest.FromString),
        }
        self._server = grpc.server(
            ThreadPoolExecutor(64),
            [grpc.method_handlers_generic_handler("factd.v1.Factd", handlers)],
            options=[("grpc.max_receive_message_length", -1), ("grpc.so_reuseport", 0), *server_options],
        )
        self.port: int = self._server.add_insecure_port("127.0.0.1:0")
        self.address = f"127.0.0.1:{self.port}"
        self.set_members(self.address)
        self._server.start()

    def set_members(self, *addresses: str) -> None:
        topology = Topology.FromString(self.topology.SerializeToString())
        topology.ClearField("nodes")
        topology.nodes.extend(NodeInfo(id=index, client_address=address) for index, address in enumerate(addresses))
        topology.revision += 1
        self.topology = topology

    def stall_streams(self) -> None:
        """Ignore the requests of the open streams, as a paused node behind a gRPC load balancer does."""
        self._stream_generation += 1

    def release_writes(self, outcome: WriteOutcome = WriteOutcome.WRITE_OUTCOME_APPLIED) -> None:
        with self._lock:
            self.holds_writes = False
            while self._held_writes:
                request, responses = self._held_writes.pop(0)
                responses.put(WriteResponse(outcome=outcome, revision=200, sequence=request.id.sequence))

    def refuse_write(self, sequence: int, outcome: WriteOutcome = WriteOutcome.WRITE_OUTCOME_HASH_COLLISION) -> None:
        """Refuse the held attempts of one write."""
        with self._lock:
            for request, responses in [held for held in self._held_writes if held[0].id.sequence == sequence]:
                self._held_writes.remove((request, responses))
                responses.put(WriteResponse(outcome=outcome, revision=200, sequence=sequence))

    def close(self) -> None:
        self._server.stop(None)

    def _wrap_unary(self, handler: Callable[[bytes, Any], Any]) -> Any:
        def handle_call(payload: bytes, context: Any) -> bytes:
            if self.rejects_token:
                self.rejection_count += 1
                context.abort(grpc.StatusCode.UNAUTHENTICATED, "unknown token")
            node_id = self.topology.node_id
            if int(dict(context.invocation_metadata()).get("factd-node-id", node_id)) not in {
                node_id,
                *self.relayed_ids,
            }:
                context.abort(grpc.StatusCode.UNAVAILABLE, "this node does not relay")
            metadata = [(EPOCH_HEADER, str(self.epoch))]
            context.send_initial_metadata([*metadata, (POSITION_HEADER, self.position)])
            if self.has_trailers:
                context.set_trailing_metadata(metadata)
            return bytes(handler(payload, context).SerializeToString())

        return grpc.unary_unary_rpc_method_handler(handle_call)

    def _check_partition(self, context: Any) -> None:
        if self.is_partitioned:
            context.abort(grpc.StatusCode.UNAVAILABLE, "no majority")

    def _get(self, payload: bytes, context: Any) -> GetResponse:
        self._check_partition(context)
        if not payload:  # The SDKs probe with a read without keys.
            return GetResponse(revision=self.topology.revision)
        if not GetRequest.FromString(payload).keys[0].startswith(self.token_prefix):
            context.abort(grpc.StatusCode.PERMISSION_DENIED, "the key is outside the token's prefix")
        self.read_headers.append(dict(context.invocation_metadata()))
        record = EvidenceRecord(version=1, value=self.value)
        return GetResponse(records=[record], revision=self.topology.revision)

    def _look_up(self, payload: bytes, context: Any) -> LookupResponse:
        """A fact's value is its key."""
        keys = LookupRequest.FromString(payload).keys
        self.lookup_key_counts.append(len(keys))
        response = LookupResponse()
        for key in keys:
            if key:
                response.results.add(status="FACT_STATUS_VALID", value=key.encode())
            else:
                response.results.add(error_code="ERROR_CODE_INVALID_ARGUMENT")
        return response

    def _scan_facts(self, payload: bytes, context: Any) -> ScanFactsResponse:
        page = ScanFactsResponse()
        page.facts.add().definition.key = str(ScanFactsRequest.FromString(payload).shard)
        return page

    def _define(self, payload: bytes, context: Any) -> DefineResponse:
        with self._lock:
            self.defines.append(DefineRequest.FromString(payload))
            code = self.define_failures[: len(self.defines)][-1]
        if code:
            context.abort(code, "scripted failure")
        return DefineResponse()

    def _accept_write(self, request: WriteRequest, responses: SimpleQueue[WriteResponse | None]) -> None:
        with self._lock:
            self.writes.append(request)
            self._held_writes.append((request, responses))
        if not self.holds_writes:
            self.release_writes()

    def _write(self, payload: bytes, context: Any) -> WriteResponse:
        self._check_partition(context)
        responses: SimpleQueue[WriteResponse | None] = SimpleQueue()
        if not context.add_callback(lambda: responses.put(None)):
            responses.put(None)
        self._accept_write(WriteRequest.FromString(payload), responses)
        return responses.get() or WriteResponse()

    def _stream_writes(self, messages: Iterator[WriteRequests], context: Any) -> Iterator[bytes]:
        self._check_partition(context)
        responses: SimpleQueue[WriteResponse | None] = SimpleQueue()

        def accept_writes(message: WriteRequests) -> None:
            if message.is_probe:
                responses.put(WriteResponse())
            for request in message.requests:
                self._accept_write(request, responses)

        for response in self._run_stream(messages, accept_writes, responses, context):
            message = WriteResponses(responses=[response], position=self.stream_position)
            yield message.SerializeToString() if response.sequence else b""

    def _consume(self, messages: Iterator[ConsumeRequest], context: Any) -> Iterator[bytes]:
        stream = _ConsumerStream(self.epoch)
        target_id = int(dict(context.invocation_metadata()).get("factd-node-id", self.topology.node_id))
        if target_id != self.topology.node_id:
            self.relayed_stream_ids.add(target_id)

        def accept_request(request: ConsumeRequest) -> None:
            if request.is_probe:
                stream.responses.put(ConsumeResponse())
            if request.HasField("hello"):
                self.outbox.add_stream(stream)
            self.outbox.acknowledged_versions.extend(item.version for item in request.acknowledgements)

        for response in self._run_stream(messages, accept_request, stream.responses, context):
            if response.batches:
                response.position = self.stream_position
            yield response.SerializeToString()
            for batch in response.batches:
                self.outbox.sent_version = max(self.outbox.sent_version, batch.last_version)

    def _run_stream(
        self, requests: Iterator[Any], handler: Callable[[Any], None], responses: SimpleQueue[Any], context: Any
    ) -> Iterator[Any]:
        generation = self._stream_generation

        def read_requests() -> None:
            with suppress(grpc.RpcError):
                for request in requests:
                    if generation == self._stream_generation:
                        handler(request)
            responses.put(None)

        context.send_initial_metadata([(EPOCH_HEADER, str(self.epoch))])
        threading.Thread(target=read_requests, daemon=True).start()
        return iter(responses.get, None)


class FaultProxy:
    """Forwards each new connection to `target_port`."""

    def __init__(self, target_port: int) -> None:
        self.target_port = target_port
        self.connection_count = 0
        self.bytes_per_second: float | None = None
        self.connect_delay_s = 0.0
        self._listener = socket.socket()
        # A small buffer makes the writes of a client block soon after the proxy stops reading.
        self._listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        self._listener.bind(("127.0.0.1", 0))
        self._listener.listen()
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self._sockets = [self._listener]
        self._frozen_sockets: set[socket.socket] = set()
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def freeze_connections(self) -> None:
        """Stop reading from the existing connections, and leave them open."""
        self._frozen_sockets.update(self._sockets)

    def stop(self) -> None:
        for connection in self._sockets:
            with suppress(OSError), connection:
                connection.shutdown(socket.SHUT_RDWR)

    def _accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                upstream = socket.create_connection(("127.0.0.1", self.target_port))
                self.connection_count += 1
                self._sockets += [client, upstream]
                for pair in ((client, upstream), (upstream, client)):
                    threading.Thread(target=self._copy_bytes, args=pair, daemon=True).start()

    def _copy_bytes(self, source: socket.socket, target: socket.socket) -> None:
        time.sleep(self.connect_delay_s)
        with suppress(OSError):
            while (data := source.recv(1 << 14)) and source not in self._frozen_sockets:
                target.sendall(data)
                if self.bytes_per_second:
                    time.sleep(len(data) / self.bytes_per_second)
            if source not in self._frozen_sockets:
                target.shutdown(socket.SHUT_RDWR)
