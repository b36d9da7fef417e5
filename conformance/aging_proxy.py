"""A gRPC proxy that limits the age of its connections."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import grpc
from factd.v1.cluster_pb2 import Topology
from harness import Cluster


class AgingProxy:
    """The plaintext route to every node of `cluster`. It sends a GOAWAY after `age_ms`, and closes `grace_ms` later."""

    def __init__(self, cluster: Cluster, age_ms: int, grace_ms: int) -> None:
        credentials = grpc.ssl_channel_credentials(Path(cluster.environment["FACTD_CA_FILE"]).read_bytes())
        self._token = Path(cluster.get_token_file("admin")).read_text().strip()
        self._channels = [grpc.secure_channel(endpoint, credentials) for endpoint in cluster.endpoints]
        self._servers = []
        self.addresses: list[str] = []
        options = [("grpc.max_connection_age_ms", age_ms), ("grpc.max_connection_age_grace_ms", grace_ms)]
        for channel in self._channels:
            handlers = {
                method: grpc.stream_stream_rpc_method_handler(partial(self._forward_call, channel, method))
                for method in ("GetTopology", "GetNodeStatus", "Get", "Work")
            }
            service = grpc.method_handlers_generic_handler("factd.v1.Factd", handlers)
            server = grpc.server(ThreadPoolExecutor(16), [service], options=options)
            self.addresses.append(f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}")
            self._servers.append(server)
            server.start()

    def close(self) -> None:
        for server, channel in zip(self._servers, self._channels, strict=True):
            server.stop(None)
            channel.close()

    def _forward_call(
        self, channel: grpc.Channel, method: str, requests: Iterator[bytes], context: Any
    ) -> Iterator[bytes]:
        def read_requests() -> Iterator[bytes]:
            with suppress(grpc.RpcError):
                yield from requests

        headers = [*_select_headers(context.invocation_metadata()), ("authorization", f"Bearer {self._token}")]
        call = channel.stream_stream(f"/factd.v1.Factd/{method}")(read_requests(), metadata=headers)
        context.add_callback(call.cancel)
        context.send_initial_metadata(_select_headers(call.initial_metadata()))
        with suppress(grpc.RpcError):
            yield from map(self._replace_addresses, call) if method == "GetTopology" else call
        context.set_trailing_metadata(_select_headers(call.trailing_metadata()))
        context.set_code(call.code())

    def _replace_addresses(self, payload: bytes) -> bytes:
        topology = Topology.FromString(payload)
        for node in topology.nodes:
            node.client_address = self.addresses[node.id]
        return topology.SerializeToString()


def _select_headers(metadata: Any) -> list[tuple[str, str]]:
    return [(key, value) for key, value in metadata or () if key.startswith("factd-")]
