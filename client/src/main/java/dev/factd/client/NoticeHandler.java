package dev.factd.client;

import dev.factd.protocol.NoticeBatch;

/** Processes notices on the consumer's thread, in version order within each shard. */
@FunctionalInterface
public interface NoticeHandler {
  /** By default the batch is acknowledged after this returns. An exception stops the consumer. */
  void handleBatch(NoticeBatch batch) throws Exception;
}
