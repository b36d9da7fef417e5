"""The Python SDK of factd. The messages of the gRPC API are in factd.v1."""

from factd.client import Client
from factd.consumer import NoticeConsumer
from factd.context import FactContext, LeaseEnded
from factd.errors import FactdError, PermanentError, RetryableError, UnknownOutcomeError
from factd.options import ClientOptions
from factd.publisher import Publisher
from factd.v1.common_pb2 import Definition, ErrorCode, InputKey, KeyKind
from factd.v1.evidence_pb2 import WriteOutcome
from factd.v1.facts_pb2 import FactStatus, LookupResult
from factd.v1.functions_pb2 import RolloutState
from factd.v1.notices_pb2 import Notice, NoticeBatch
from factd.worker import Function, Worker

__all__ = [
    "Client",
    "ClientOptions",
    "Definition",
    "ErrorCode",
    "FactContext",
    "FactStatus",
    "FactdError",
    "Function",
    "InputKey",
    "KeyKind",
    "LeaseEnded",
    "LookupResult",
    "Notice",
    "NoticeBatch",
    "NoticeConsumer",
    "PermanentError",
    "Publisher",
    "RetryableError",
    "RolloutState",
    "UnknownOutcomeError",
    "Worker",
    "WriteOutcome",
]
