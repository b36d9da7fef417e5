"""The probes of the Python SDK."""

import socket
from contextlib import closing

from factd import ClientOptions
from factd._cluster import Cluster


def test_unanswered_probe_is_not_cancelled_on_an_open_connection() -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        address = f"127.0.0.1:{silent_server.getsockname()[1]}"
        with closing(Cluster(ClientOptions(address))) as cluster:
            probe = cluster.start_probe(address, None)
            # The SDK may replace a silent connection, which ends its calls unless something else uses it.
            probe.connection.add_reference()
            probe.close()
            assert not probe.wait_for_end()
            probe.connection.release_reference()
