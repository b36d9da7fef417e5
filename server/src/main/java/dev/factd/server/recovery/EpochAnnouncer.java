package dev.factd.server.recovery;

import dev.factd.core.node.Node;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the epoch of a recovery, which clients need in order to refuse the dropped nodes. */
public final class EpochAnnouncer {
  private static final Logger LOG = LoggerFactory.getLogger(EpochAnnouncer.class);
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);

  private EpochAnnouncer() {}

  /** Does not block. A node with a recovery flag has a topology only once the epoch is stable. */
  public static void announceWhenStable(Node node) {
    var _ =
        node.getTopology()
            .whenComplete(
                (_, error) -> {
                  long epoch = node.getTermHistory().epoch();
                  if (error != null) {
                    RETRY_EXECUTOR.execute(() -> announceWhenStable(node));
                  } else if (epoch > 0) {
                    LOG.warn(
                        "The cluster continues in recovery epoch {}. Set FACTD_MIN_EPOCH={} for all clients and workers, so that they refuse nodes from before the recovery. Subscribers must resynchronize",
                        epoch,
                        epoch);
                  }
                });
  }
}
