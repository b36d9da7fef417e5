"""Calls without the SDK, so that a scenario chooses each WriteId and each attempt's node."""

import random
import time
from collections.abc import Callable
from typing import Any, TypeVar

from checks import check
from local_cluster import LocalCluster
from sdk import evidence_pb2, facts_pb2, grpc

_Result = TypeVar("_Result")
_RETRYABLE_CODES = {"UNAVAILABLE", "UNKNOWN", "DEADLINE_EXCEEDED", "RESOURCE_EXHAUSTED", "CANCELLED"}
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    ("grpc.max_reconnect_backoff_ms", 500),
    ("grpc.enable_http_proxy", 0),
]


def _open_channel(cluster: LocalCluster, node_id: int) -> Any:
    if cluster.ca_file is None:
        return grpc.insecure_channel(cluster.get_endpoint(node_id), _CHANNEL_OPTIONS)
    credentials = grpc.composite_channel_credentials(
        grpc.ssl_channel_credentials(cluster.ca_file.read_bytes()), grpc.access_token_call_credentials(cluster.token)
    )
    return grpc.secure_channel(cluster.get_endpoint(node_id), credentials, _CHANNEL_OPTIONS)


class RawClient:
    """Retries each call on a random node."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._channels = [
            cluster.cleanup.enter_context(_open_channel(cluster, node_id)) for node_id in cluster.node_ids
        ]

    def call(self, method: str, request: Any, response_type: Any) -> Any:
        return self._retry(
            lambda channel: response_type.FromString(
                channel.unary_unary(f"/factd.v1.Factd/{method}")(request.SerializeToString(), timeout=20)
            )
        )

    def read_records(self, keys: list[str]) -> Any:
        return self.call("Get", evidence_pb2.GetRequest(keys=keys), evidence_pb2.GetResponse)

    def look_up_facts(self, keys: list[str], **options: Any) -> list[Any]:
        request = facts_pb2.LookupRequest(keys=keys, **options)
        return list(self.call("Lookup", request, facts_pb2.LookupResponse).results)

    def stream_writes(self, requests: list[Any]) -> list[Any]:
        """Sends the unanswered requests as one message in each attempt, some with a very short timeout."""
        responses: dict[int, Any] = {}

        def send_unanswered_requests(channel: Any) -> bool | None:
            message = evidence_pb2.WriteRequests(
                requests=[request for request in requests if request.id.sequence not in responses]
            )
            timeout_s = random.choice([20, 20, random.uniform(0.001, 0.02)])
            stream = channel.stream_stream("/factd.v1.Factd/StreamWrites")
            for encoded_responses in stream(iter([message.SerializeToString()]), timeout=timeout_s):
                for response in evidence_pb2.WriteResponses.FromString(encoded_responses).responses:
                    if not response.HasField("error"):
                        responses[response.sequence] = response
            return len(responses) == len(requests) or None

        self._retry(send_unanswered_requests)
        return [responses[request.id.sequence] for request in requests]

    def _retry(self, attempt: Callable[[Any], _Result | None]) -> _Result:
        deadline = time.monotonic() + 150
        last_error = "no response"
        while True:
            try:
                if (result := attempt(random.choice(self._channels))) is not None:
                    return result
            except grpc.RpcError as error:
                last_error = f"{error.code().name}: {error.details()}"
                check(error.code().name in _RETRYABLE_CODES, f"a valid request got {last_error}")
            check(time.monotonic() < deadline, f"a call failed for 150 s: {last_error}")
            time.sleep(0.02)
