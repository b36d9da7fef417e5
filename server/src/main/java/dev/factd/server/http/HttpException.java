package dev.factd.server.http;

import dev.factd.client.FactdException;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ErrorDetail;
import dev.factd.server.grpc.Errors;
import dev.factd.server.security.AccessDeniedException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;

/** An error response. */
final class HttpException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int statusCode;
  private final String code;

  HttpException(int statusCode, String code, String message) {
    super(message, null, false, false);
    this.statusCode = statusCode;
    this.code = code;
  }

  HttpException(ErrorCode code, String message) {
    this(
        toStatusCode(code),
        code == ErrorCode.ERROR_CODE_ACCESS_DENIED
            ? "PERMISSION_DENIED"
            : ProtoJson.formatEnum(code.getValueDescriptor()),
        message);
  }

  static HttpException createInvalidArgument(String message) {
    return new HttpException(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, message);
  }

  static HttpException fromFailure(Throwable failure) {
    return switch (failure) {
      case HttpException error -> error;
      case CompletionException wrapper when wrapper.getCause() != null ->
          fromFailure(wrapper.getCause());
      case AccessDeniedException denial ->
          denial.isAuthenticated()
              ? new HttpException(403, "PERMISSION_DENIED", String.valueOf(denial.getMessage()))
              : new HttpException(401, "UNAUTHENTICATED", String.valueOf(denial.getMessage()));
      case FactdException error ->
          new HttpException(error.getCode(), String.valueOf(error.getMessage()));
      default -> {
        ErrorDetail detail = Errors.toDetail(failure);
        yield new HttpException(detail.getCode(), detail.getMessage());
      }
    };
  }

  int getStatusCode() {
    return statusCode;
  }

  Map<String, Object> toObject() {
    Map<String, Object> object = new LinkedHashMap<>();
    object.put("code", code);
    object.put("message", getMessage());
    return object;
  }

  private static int toStatusCode(ErrorCode code) {
    return switch (code) {
      case ERROR_CODE_INVALID_ARGUMENT -> 400;
      case ERROR_CODE_ACCESS_DENIED -> 403;
      case ERROR_CODE_NOT_FOUND -> 404;
      case ERROR_CODE_FAILED_PRECONDITION, ERROR_CODE_REQUEST_EXPIRED -> 409;
      case ERROR_CODE_RESYNCHRONIZATION_REQUIRED -> 410;
      case ERROR_CODE_OVERLOADED -> 429;
      case ERROR_CODE_UNAVAILABLE -> 503;
      case ERROR_CODE_OUTCOME_UNKNOWN, ERROR_CODE_UNSPECIFIED, UNRECOGNIZED -> 500;
    };
  }
}
