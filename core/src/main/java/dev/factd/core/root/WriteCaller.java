package dev.factd.core.root;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.WriteResponse;
import java.util.concurrent.CompletableFuture;

/** Waits for one attempt of a write. It gets one response or one error, on the node loop. */
public interface WriteCaller extends Cancellation {
  void completeWrite(WriteResponse response);

  void failWrite(RequestException error);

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
