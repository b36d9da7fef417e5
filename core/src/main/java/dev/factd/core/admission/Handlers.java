package dev.factd.core.admission;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Runs the handlers of admitted requests. */
public final class Handlers {
  private Handlers() {}

  /**
   * When {@code handler} throws or its future completes, runs {@code onEnd} and completes {@code
   * result}. It avoids {@code thenCompose} and {@code whenComplete}: they wrap a refusal in a
   * {@link CompletionException}, whose stack trace costs more than a successful write.
   */
  public static <T> void runHandler(
      Supplier<CompletableFuture<T>> handler, Runnable onEnd, CompletableFuture<T> result) {
    CompletableFuture<T> outcome;
    try {
      outcome = handler.get();
    } catch (RuntimeException e) {
      outcome = CompletableFuture.failedFuture(e);
    }
    var _ =
        outcome.handle(
            (response, error) -> {
              onEnd.run();
              return error == null
                  ? result.complete(response)
                  : result.completeExceptionally(
                      error instanceof CompletionException ? error.getCause() : error);
            });
  }
}
