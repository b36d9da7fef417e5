package dev.factd.core.root;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteResponse;
import java.util.concurrent.CompletableFuture;

/** Waits for one attempt of a write. It gets one response or one error, on the node loop. */
public interface WriteCaller extends Cancellation {
  void completeWrite(WriteResponse response);

  void failWrite(RequestException error);

  /** A refusal by a prefix's owner gets the error code that the receiving node would have given. */
  default void deliverResult(WriteResponse response) {
    if (response.getOutcome() == WriteOutcome.WRITE_OUTCOME_OWNED_PREFIX) {
      failWrite(
          new RequestException(
              ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
              "a source owns the prefix of one of the write's keys; repeat the write for its name"));
    } else {
      completeWrite(response);
    }
  }

  static WriteCaller of(CompletableFuture<WriteResponse> future, Cancellation cancellation) {
    return new WriteCaller() {
      @Override
      public boolean isCancelled() {
        return cancellation.isCancelled();
      }

      @Override
      public void completeWrite(WriteResponse response) {
        future.complete(response);
      }

      @Override
      public void failWrite(RequestException error) {
        future.completeExceptionally(error);
      }
    };
  }
}
