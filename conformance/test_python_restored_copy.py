"""A restored cluster has the uid of the original, so calls to advertised addresses name the restore."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from queue import SimpleQueue
from typing import Any

import grpc
from factd import Client
from fakes import FakeNode
from harness import TIMEOUT_S


def test_call_to_an_advertised_address_names_the_restore_of_the_endpoint() -> None:
    received_headers: SimpleQueue[dict[str, str]] = SimpleQueue()

    def refuse_call(_: bytes, context: Any) -> None:
        received_headers.put(dict(context.invocation_metadata()))
        context.abort(grpc.StatusCode.UNAVAILABLE, "another copy of the cluster")

    handlers = {"GetTopology": grpc.unary_unary_rpc_method_handler(refuse_call)}
    server = grpc.server(ThreadPoolExecutor(1), [grpc.method_handlers_generic_handler("factd.v1.Factd", handlers)])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    try:
        with closing(FakeNode(0)) as node:
            node.topology.restore_revision = 7
            node.set_members(f"127.0.0.1:{port}")
            with Client(node.address) as client:
                client.get_topology()
                assert received_headers.get(timeout=TIMEOUT_S)["factd-restore-revision"] == "7"
    finally:
        server.stop(None)
