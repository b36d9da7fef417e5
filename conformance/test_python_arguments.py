"""Arguments that a type checker accepts, and that would give a wrong result."""

import pytest
from factd import Client, FactContext
from factd.v1.work_pb2 import Input, Lease
from fakes import FakeNode


@pytest.mark.parametrize("method", ["get_all", "lookup_all", "lookup_consistent"])
def test_client_refuses_one_string_as_keys(node: FakeNode, method: str) -> None:
    with Client(node.address) as client, pytest.raises(TypeError, match="'rate'"):
        getattr(client, method)("rate")


@pytest.mark.parametrize("method", ["read_evidence_records", "read_facts"])
def test_context_refuses_one_string_as_keys(method: str) -> None:
    context = FactContext(Lease(), 1, lambda keys, *_: [Input(kind=key.kind, key=key.key) for key in keys])
    with pytest.raises(TypeError, match="'rate'"):
        getattr(context, method)("rate")
