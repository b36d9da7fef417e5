package dev.factd.server.security;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteResponse;
import dev.factd.server.runtime.NonBlockingLogStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs administrative changes with their token's name, on the node that receives them. */
final class AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final AtomicLong LAST_CALL_NUMBER = new AtomicLong();
  private static final int MAX_TEXT_LENGTH = 4096;

  private final Caller caller;
  // 0 until the call's first line.
  private volatile long callNumber;

  /** Creates the log of one call. */
  AuditLog(Caller caller) {
    this.caller = caller;
  }

  /** Whether it changes a function version, a rollout, a hold policy, a guard or define on read. */
  static boolean isAdministrative(Change change) {
    return switch (change.getChangeCase()) {
      case SET_FUNCTION_VERSION, CHANGE_ROLLOUT, SET_HOLD_POLICY -> true;
      case PUT, DELETE_EVIDENCE ->
          ChangeKeys.getKey(change).startsWith(SystemKeys.GUARD_PREFIX)
              || ChangeKeys.getKey(change).startsWith(SystemKeys.DEFINE_ON_READ_PREFIX);
      case REDEFINE_FACT, INVALIDATE_FACT, DELETE_FACT, CHANGE_NOT_SET -> false;
    };
  }

  /** The request is logged first, because the node may fail before it learns the outcome. */
  static <R> CompletableFuture<R> logCall(
      Caller caller, Message request, Supplier<CompletableFuture<R>> call) {
    AuditLog log = new AuditLog(caller);
    try {
      log.logRequest(request);
    } catch (RequestException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    return log.logOutcome(call.get());
  }

  /** Logs the administrative ones of {@code changes}, or throws OVERLOADED. */
  void logChanges(List<Change> changes) {
    for (Change change : changes) {
      if (isAdministrative(change)) {
        logRequest(change);
      }
    }
  }

  private void logRequest(Message request) {
    long number = callNumber != 0 ? callNumber : LAST_CALL_NUMBER.incrementAndGet();
    String type = request.getDescriptorForType().getName();
    String text =
        sanitizeText(TextFormat.printer().emittingSingleLine(true).printToString(request));
    if (!NonBlockingLogStream.tryLog(
        () -> LOG.info("Call {} of token {}: {} {}", number, caller.name, type, text))) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_OVERLOADED,
          "the node cannot write its audit log, because its standard error is blocked");
    }
    callNumber = number;
  }

  /** Logs how the call ends, if it has a line by then. */
  <R> CompletableFuture<R> logOutcome(CompletableFuture<R> result) {
    return result.whenComplete(
        (response, failure) -> {
          if (callNumber != 0) {
            String outcome =
                failure == null ? describeResponse(response) : describeFailure(failure);
            NonBlockingLogStream.logBeyondLimit(
                () -> LOG.info("Call {} of token {} {}", callNumber, caller.name, outcome));
          }
        });
  }

  private static String describeFailure(Throwable failure) {
    return "failed: " + sanitizeText(String.valueOf(Throwables.getRootCause(failure).getMessage()));
  }

  private static String describeResponse(Object response) {
    return response instanceof WriteResponse write
        ? "ended with " + write.getOutcome() + " at revision " + write.getRevision()
        : "succeeded";
  }

  /** A caller's text must not look like a further line of the log. */
  private static String sanitizeText(String text) {
    return CharMatcher.javaIsoControl()
        .replaceFrom(Ascii.truncate(text.strip(), MAX_TEXT_LENGTH, "..."), '?');
  }
}
