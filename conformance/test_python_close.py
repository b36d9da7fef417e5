"""A signal handler may close a client in the middle of a call on the same thread."""

import pytest
from factd import Client, PermanentError
from fakes import FakeNode


def test_close_while_a_call_starts_fails_that_call(node: FakeNode, monkeypatch: pytest.MonkeyPatch) -> None:
    client = Client(node.address)

    def close_client(*_: object) -> list[tuple[str, str]]:
        client.close()
        return []

    monkeypatch.setattr(client._cluster, "_create_headers", close_client)
    with pytest.raises(PermanentError, match="the client is closed"):
        client.get("key")
