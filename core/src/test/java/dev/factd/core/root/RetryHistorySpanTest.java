package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A retry after a failover of 5 s, in which the cluster applies 250,000 writes a second. */
class RetryHistorySpanTest {
  private static final int WRITES_PER_ENTRY = 1_000;
  private static final int ENTRY_COUNT = 1_250;
  private static final int ENTRY_INTERVAL_MILLIS = 4;

  @Test
  void retryGetsItsResultAfterTheWritesOfOneClient() {
    assertThat(retryAfterWrites(1)).isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);
  }

  @Test
  void retryGetsItsResultAfterTheWritesOfManyClients() {
    WriteOutcome outcome = retryAfterWrites(WRITES_PER_ENTRY);

    assertThat(outcome).isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);
  }

  private static WriteOutcome retryAfterWrites(int clientCount) {
    RootState state = new RootState(new EvidenceTable());
    state.layout = ClusterLayout.newBuilder().setFeatureLevel(LastWrites.FEATURE_LEVEL).build();
    List<LoggedWrite> retriedWrite = List.of(createWrite(clientCount + 1, 1, 0));
    assertThat(applyWrites(state, retriedWrite)).isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);
    for (int firstIndex = 0;
        firstIndex < ENTRY_COUNT * WRITES_PER_ENTRY;
        firstIndex += WRITES_PER_ENTRY) {
      long baseRevision = state.table.getRevision();
      List<LoggedWrite> writes =
          IntStream.range(firstIndex, firstIndex + WRITES_PER_ENTRY)
              .mapToObj(
                  index ->
                      createWrite(1 + index % clientCount, 1 + index / clientCount, baseRevision))
              .toList();
      assertThat(applyWrites(state, writes)).isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);
    }
    return applyWrites(state, retriedWrite);
  }

  /** Returns the outcome of the first of {@code writes}. */
  private static WriteOutcome applyWrites(RootState state, List<LoggedWrite> writes) {
    long revision = state.table.getRevision() + 1;
    RootEntry entry =
        RootEntry.newBuilder()
            .setFormatVersion(RootState.FORMAT_VERSION)
            .setClockMs(revision * ENTRY_INTERVAL_MILLIS)
            .addAllWrites(writes)
            .build();
    return state.applyEntry(revision, entry).responses().getFirst().getOutcome();
  }

  private static LoggedWrite createWrite(int clientId, int sequence, long baseRevision) {
    WriteRequest.Builder request = WriteRequest.newBuilder();
    request
        .getIdBuilder()
        .setClientId(clientId)
        .setSequence(sequence)
        .setBaseRevision(baseRevision);
    request
        .addChangesBuilder()
        .getPutBuilder()
        .setKey("rate/" + (clientId + sequence) % WRITES_PER_ENTRY);
    return FlatChange.encodeWrite(request.build());
  }
}
