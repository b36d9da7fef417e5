package dev.factd.simulation.scenario;

import static dev.factd.protocol.ErrorCode.ERROR_CODE_OVERLOADED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_APPLIED;
import static dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.Change;
import dev.factd.protocol.Limits;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Put;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A full queue of docs/limits.md refuses requests with OVERLOADED, and accepts them again once it
 * has drained. The requests that fill it bypass the oracle.
 */
class QueueLimitsTest {
  @Test
  void lookupsThatWaitForABarrierAreLimited() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineQuote();
      context.startWorker();
      context.waitUntilValid("quote");
      context.runFor(100);
      context.network.holdMessages(matchNode(1));

      List<LookupResult> results = startLookups(context, (1 << 20) + Limits.MAX_BATCH_COUNT, 0);

      // A request is admitted whole, and counts as one more key.
      assertThat(results)
          .hasSizeBetween(Limits.MAX_BATCH_COUNT, 2 * Limits.MAX_BATCH_COUNT)
          .allMatch(result -> result.getErrorCode() == ERROR_CODE_OVERLOADED);
      context.healNetwork();
      context.waitUntil(() -> results.size() == (1 << 20) + Limits.MAX_BATCH_COUNT);
      assertThat(context.lookupFact(1, "quote").getStatus()).isEqualTo(FACT_STATUS_VALID);
    }
  }

  @Test
  void lookupsThatWaitForARepairAreLimited() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineQuote();

      List<LookupResult> results = startLookups(context, (1 << 18) + Limits.MAX_BATCH_COUNT, 500);

      assertThat(results)
          .hasSize(Limits.MAX_BATCH_COUNT)
          .allMatch(result -> result.getErrorCode() == ERROR_CODE_OVERLOADED);
      context.waitUntil(() -> results.size() == (1 << 18) + Limits.MAX_BATCH_COUNT);
      assertThat(context.lookupFact(1, "quote").getStatus()).isEqualTo(FACT_STATUS_STALE);
    }
  }

  /** One client gets three quarters of the limit, and others the rest. */
  @Test
  void unfinishedWritesAreLimited() {
    try (TestCluster context = new TestCluster(1)) {
      context.network.dropMessages(matchNode(1));
      ByteString value = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);
      Change put = Change.newBuilder().setPut(Put.newBuilder().setKey("a").setValue(value)).build();
      NodeApi api = context.cluster.getNode(1).getApi();

      List<CompletableFuture<WriteResponse>> writes = new ArrayList<>();
      for (int index = 0; index < 257; index++) {
        WriteRequest.Builder request = context.createWrite(put).toBuilder();
        if (index >= 192) {
          request.getIdBuilder().setClientId(index);
        }
        writes.add(api.write(request.build()));
      }

      assertThat(writes.subList(0, 191)).noneMatch(CompletableFuture::isDone);
      assertThat(writes.subList(192, 256)).noneMatch(CompletableFuture::isDone);
      for (CompletableFuture<WriteResponse> refused : List.of(writes.get(191), writes.getLast())) {
        assertThat(refused.exceptionNow())
            .isInstanceOfSatisfying(
                RequestException.class,
                error -> assertThat(error.getDetail().getCode()).isEqualTo(ERROR_CODE_OVERLOADED));
      }
      context.waitUntil(() -> writes.stream().allMatch(CompletableFuture::isDone));
      assertThat(api.write(context.createWrite(put))).isNotDone();
      context.cluster.crashNode(1);
    }
  }

  @Test
  void retryOfAWriteThatHasLeftTheHistoryIsNotApplied() {
    try (TestCluster context = new TestCluster(1)) {
      NodeApi api = context.cluster.getNode(0).getApi();
      WriteRequest first = context.createWrite(Writer.createPut("rate", 1));
      long revision = context.waitFor(api.write(first)).getRevision();
      // The margin covers the empty writes with which a node probes its full window.
      revision = sendWrites(context, (1 << 20) - 1_000, revision);
      assertThat(context.waitFor(api.write(first)).getOutcome()).isEqualTo(WRITE_OUTCOME_APPLIED);

      sendWrites(context, 1_100, revision);

      assertThat(context.waitFor(api.write(first)).getOutcome())
          .isEqualTo(WRITE_OUTCOME_HISTORY_EXPIRED);
    }
  }

  /** Returns the last revision. */
  private static long sendWrites(TestCluster context, int writeCount, long baseRevision) {
    NodeApi api = context.cluster.getNode(0).getApi();
    long revision = baseRevision;
    for (int sentCount = 0; sentCount < writeCount; ) {
      List<CompletableFuture<WriteResponse>> writes = new ArrayList<>();
      for (; sentCount < writeCount && writes.size() < 1 << 16; sentCount++) {
        WriteRequest.Builder write = context.createWrite(Writer.createPut("other", 1)).toBuilder();
        // Only consecutive sequences share an entry of the history.
        write
            .getIdBuilder()
            .setBaseRevision(revision)
            .setSequence(16 * write.getId().getSequence());
        writes.add(api.write(write.build()));
      }
      for (CompletableFuture<WriteResponse> write : writes) {
        revision = Math.max(revision, context.waitFor(write).getRevision());
      }
    }
    return revision;
  }

  /** Looks up {@code quote} on node 1, runs for 100 ms, and returns the growing list of results. */
  private static List<LookupResult> startLookups(
      TestCluster context, int keyCount, int waitMillis) {
    List<LookupResult> results = new ArrayList<>();
    SimulatedNode node = context.cluster.getNode(1);
    LookupRequest request =
        LookupRequest.newBuilder()
            .addAllKeys(Collections.nCopies(Limits.MAX_BATCH_COUNT, "quote"))
            .setWaitMs(waitMillis)
            .build();
    for (int count = 0; count < keyCount; count += request.getKeysCount()) {
      node.getApi()
          .lookup(
              request,
              node.getConnectionLoop(),
              Cancellation.NONE,
              response -> results.addAll(response.getResultsList()));
    }
    context.runFor(100);
    return results;
  }
}
