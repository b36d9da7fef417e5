package dev.factd.client;

import com.google.common.collect.Iterators;
import dev.factd.protocol.Change;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.WriteRequest;
import java.util.Iterator;
import java.util.List;

/** Deletes the evidence records or facts with a key prefix, in batches. */
final class PrefixDeleter {
  // With the longest keys, a batch is half of a request's limit.
  private static final int BATCH_SIZE = 4096;

  private PrefixDeleter() {}

  static long deleteEvidence(FactdClient client, String prefix) {
    checkPrefix(prefix);
    return writeBatches(
        client,
        Iterators.transform(
            client.scanEvidence(prefix),
            record -> Change.newBuilder().setDeleteEvidence(record.getKey()).build()));
  }

  static long deleteFacts(FactdClient client, String prefix) {
    checkPrefix(prefix);
    return writeBatches(
        client,
        Iterators.transform(
            client.scanFacts(prefix),
            fact -> Change.newBuilder().setDeleteFact(fact.getDefinition().getKey()).build()));
  }

  /** An unset variable must not delete everything. */
  private static void checkPrefix(String prefix) {
    if (prefix.isEmpty()) {
      throw new PermanentException(
          ErrorCode.ERROR_CODE_INVALID_ARGUMENT, "prefix must not be empty");
    }
  }

  private static long writeBatches(FactdClient client, Iterator<Change> deletes) {
    long deletedCount = 0;
    try {
      for (Iterator<List<Change>> batches = Iterators.partition(deletes, BATCH_SIZE);
          batches.hasNext(); ) {
        List<Change> batch = batches.next();
        client.write(WriteRequest.newBuilder().addAllChanges(batch).build());
        deletedCount += batch.size();
      }
    } catch (FactdException e) {
      if (deletedCount == 0) {
        throw e;
      }
      throw new UnknownOutcomeException(
          "at least %s keys were deleted; repeat the delete for the rest: %s"
              .formatted(deletedCount, e.getMessage()));
    }
    return deletedCount;
  }
}
