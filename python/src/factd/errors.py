"""The SDK's exceptions, and their mapping from the protocol's errors."""

import grpc

from factd.v1.common_pb2 import ErrorCode


class FactdError(Exception):
    """A failed call. `code` is the protocol's ErrorCode."""

    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(code, message)
        self.code = code

    def __str__(self) -> str:
        return str(self.args[1])


class RetryableError(FactdError):
    """Nothing changed. The timeout passed, or a queue is full."""


class PermanentError(FactdError):
    """Nothing changed, and a repeated call would fail too."""


class UnknownOutcomeError(FactdError):
    """The change may have been applied, or may still be."""


_CODES_BY_STATUS = {
    grpc.StatusCode.INVALID_ARGUMENT: ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
    grpc.StatusCode.NOT_FOUND: ErrorCode.ERROR_CODE_NOT_FOUND,
    grpc.StatusCode.FAILED_PRECONDITION: ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
    grpc.StatusCode.UNIMPLEMENTED: ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
    grpc.StatusCode.OUT_OF_RANGE: ErrorCode.ERROR_CODE_RESYNCHRONIZATION_REQUIRED,
    grpc.StatusCode.UNAUTHENTICATED: ErrorCode.ERROR_CODE_ACCESS_DENIED,
    grpc.StatusCode.PERMISSION_DENIED: ErrorCode.ERROR_CODE_ACCESS_DENIED,
    grpc.StatusCode.ABORTED: ErrorCode.ERROR_CODE_REQUEST_EXPIRED,
    grpc.StatusCode.RESOURCE_EXHAUSTED: ErrorCode.ERROR_CODE_OVERLOADED,
}

_PERMANENT_CODES = {
    ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
    ErrorCode.ERROR_CODE_NOT_FOUND,
    ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
    ErrorCode.ERROR_CODE_RESYNCHRONIZATION_REQUIRED,
    ErrorCode.ERROR_CODE_ACCESS_DENIED,
}


def create_error(code: ErrorCode, message: str) -> FactdError:
    if code == ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN:
        return UnknownOutcomeError(code, message)
    return PermanentError(code, message) if code in _PERMANENT_CODES else RetryableError(code, message)


def convert_rpc_error(address: str, error: grpc.RpcError) -> FactdError:
    code = _CODES_BY_STATUS.get(error.code(), ErrorCode.ERROR_CODE_UNAVAILABLE)
    return create_error(code, f"{address}: {error.code().name}: {error.details()}")


def create_unknown_outcome(cause: object) -> FactdError:
    return UnknownOutcomeError(ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN, f"the change may have been applied: {cause}")


def create_unavailable(message: str) -> RetryableError:
    return RetryableError(ErrorCode.ERROR_CODE_UNAVAILABLE, message)


def create_invalid_argument(message: str) -> FactdError:
    return PermanentError(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, message)
