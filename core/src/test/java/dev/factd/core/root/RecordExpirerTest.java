package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.core.api.ManualLoop;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.RepairReport;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Stage;
import dev.factd.protocol.StagedChanges;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A root leader whose entries commit and apply only when the test says so. */
class RecordExpirerTest {
  private static final ByteString LARGE_VALUE = ByteString.copyFrom(new byte[64 << 10]);

  private final Queue<byte[]> uncommittedPayloads = new ArrayDeque<>();
  private final ManualLoop loop = new ManualLoop();
  private final RootState state = new RootState(new EvidenceTable());
  private RootLeader leader = createLeader();
  private long sequence;

  @Test
  void expiryFollowsARenewalThatWaitsForTheEntriesInFlight() throws Exception {
    submitPuts("rate", 1, 100);
    applyEntries();
    long version = getVersion("rate0");
    for (int index = 0; index < 4; index++) {
      submitPuts("other" + index, 1, 0);
      runTicks(1);
    }

    submitPuts("rate", 1, 60_000);
    runTicks(20);
    applyEntries();

    assertThat(getVersion("rate0")).isEqualTo(version);
  }

  /** Later writes of other clients leave the backlog before the renewal. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiryFollowsARenewalInTheBacklogOfItsClient(boolean isStaged) throws Exception {
    submitPuts("rate", 1, 100);
    WriteRequest.Builder renewal = createPuts("rate", 1, 60_000);
    if (isStaged) {
      stageChanges(renewal);
    }
    applyEntries();
    long version = getVersion("rate0");

    submitLargeWrites(1, 200);
    submitWrite(renewal.build());
    runTicks(20);
    submitLargeWrites(2, 200);
    applyEntries();

    assertThat(getVersion("rate0")).isEqualTo(version);
  }

  @Test
  void expiryDoesNotWaitForABacklogOfOtherKeys() throws Exception {
    submitPuts("rate", 1, 100);
    applyEntries();

    submitLargeWrites(1, 200);
    runTicks(20);
    applyEntries();

    assertThat(getVersion("rate0")).isLessThan(getVersion("large/1/100/0"));
    assertThat(state.table.isTombstone(KeyHash.of(KeyHash.EVIDENCE, "rate0"))).isTrue();
  }

  /**
   * A queued write may change the value or be refused, so the record must not outlast the queue.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiryWaitsAtMostASecondForAWriteInTheBacklog(boolean isStaged) throws Exception {
    submitPuts("rate", 1, 100);
    WriteRequest.Builder refused = createPuts("rate", 1, 60_000);
    refused.addConditionsBuilder().setKey("other").setVersion(999);
    if (isStaged) {
      stageChanges(refused);
    }
    applyEntries();

    submitLargeWrites(1, 200);
    submitWrite(refused.build());
    runTicks(115);
    applyEntries();

    assertThat(state.table.isTombstone(KeyHash.of(KeyHash.EVIDENCE, "rate0"))).isTrue();
    assertThat(getVersion("rate0")).isLessThan(getVersion("large/1/100/0"));
  }

  @Test
  void expiryFollowsARefusedRenewalInTheBacklog() throws Exception {
    submitPuts("rate", 1, 100);
    applyEntries();

    submitLargeWrites(1, 200);
    WriteRequest.Builder renewal = createPuts("rate", 1, 60_000);
    renewal.addConditionsBuilder().setKey("rate0").setVersion(999);
    submitWrite(renewal.build());
    runTicks(20);
    applyEntries();

    assertThat(state.table.isTombstone(KeyHash.of(KeyHash.EVIDENCE, "rate0"))).isTrue();
  }

  @Test
  void expiryFollowsARenewalInAHeldStagedWrite() throws Exception {
    submitPuts("rate", 1, 100);
    WriteRequest.Builder renewal = stageChanges(createPuts("rate", 1, 60_000));
    renewal.addChangesBuilder().getPutBuilder().setKey("hot");
    applyEntries();
    long version = getVersion("rate0");

    for (int tick = 0; tick < 20; tick++) {
      leader.coalescer.recordReport(
          RepairReport.newBuilder()
              .addRunningKeyHashes(KeyHash.of(KeyHash.EVIDENCE, "hot"))
              .build());
      if (tick == 0) {
        submitWrite(renewal.build());
      }
      runTicks(1);
      applyEntries();
      if (tick == 5) {
        assertThat(getVersion("hot")).as("version during the hold").isZero();
      }
    }

    assertThat(getVersion("rate0")).isEqualTo(version);
  }

  @Test
  void heldWritesThatOnlyTestARecordDoNotDelayItsExpiry() throws Exception {
    submitPuts("lock", 1, 100);
    applyEntries();
    long version = getVersion("lock0");

    for (int tick = 0; tick < 12; tick++) {
      leader.coalescer.recordReport(
          RepairReport.newBuilder()
              .addRunningKeyHashes(KeyHash.of(KeyHash.EVIDENCE, "rate0"))
              .build());
      WriteRequest.Builder request = createPuts("rate", 1, 0);
      request.addConditionsBuilder().setKey("lock0").setVersion(version);
      submitWrite(request.build());
      runTicks(1);
      applyEntries();
    }

    assertThat(state.table.isTombstone(KeyHash.of(KeyHash.EVIDENCE, "lock0"))).isTrue();
  }

  @Test
  void expiriesKeepUpWithPutsThatExceedTheLimitsOfATick() throws Exception {
    for (int round = 0; round < 8; round++) {
      submitPuts("tick/" + round + "/", 50_000, 5);
      runTicks(1);
      applyEntries();
    }

    // The last two rounds are not due yet.
    assertThat(state.table.getEvidenceCount()).isLessThanOrEqualTo(100_000);
  }

  @Test
  void dueRecordExpiresAtTheNextTickBesideManyOthers() throws Exception {
    submitPuts("other", 100_000, 60_000);
    applyEntries();
    runTicks(1);
    submitPuts("rate", 20, 100);
    applyEntries();

    runTicks(9);
    applyEntries();
    assertThat(state.table.getEvidenceCount()).isEqualTo(100_020);
    runTicks(2);
    applyEntries();
    assertThat(state.table.getEvidenceCount()).isEqualTo(100_000);
  }

  @Test
  void nextTermRepeatsTheExpiriesThatWereLost() throws Exception {
    submitPuts("rate", 100, 100);
    applyEntries();
    runTicks(20);
    assertThat(uncommittedPayloads).hasSize(1);

    uncommittedPayloads.clear();
    leader = createLeader();
    runTicks(1);
    applyEntries();

    assertThat(state.table.getEvidenceCount()).isZero();
  }

  private RootLeader createLeader() {
    ConsensusGroup group =
        Reflection.newProxy(
            ConsensusGroup.class,
            (_, _, arguments) -> uncommittedPayloads.add((byte[]) arguments[1]));
    return new RootLeader(
        1, group, loop, state, new Pacing(), new HeapBudgets(), new LogClock(0, 0, 0));
  }

  private void submitPuts(String prefix, int recordCount, int ttlMillis) {
    submitWrite(createPuts(prefix, recordCount, ttlMillis).build());
    loop.runFor(0);
  }

  private WriteRequest.Builder createPuts(String prefix, int recordCount, int ttlMillis) {
    WriteRequest.Builder request =
        WriteRequest.newBuilder()
            .setId(WriteId.newBuilder().setClientId(1).setSequence(++sequence));
    for (int index = 0; index < recordCount; index++) {
      request.addChangesBuilder().getPutBuilder().setKey(prefix + index).setTtlMs(ttlMillis);
    }
    return request;
  }

  /** Uploads the changes of {@code request} as the only part of a stage, which replaces them. */
  private WriteRequest.Builder stageChanges(WriteRequest.Builder request) {
    WriteRequest.Builder upload = createPuts("", 0, 0);
    upload
        .addChangesBuilder()
        .getPutBuilder()
        .setKey(SystemKeys.getStageKey(7, 0))
        .setValue(
            StagedChanges.newBuilder()
                .addAllChanges(request.getChangesList())
                .build()
                .toByteString());
    submitWrite(upload.build());
    loop.runFor(0);
    return request.clearChanges().setStage(Stage.newBuilder().setId(7).setPartCount(1));
  }

  private void submitLargeWrites(long clientId, int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      WriteRequest.Builder request = createPuts("large/" + clientId + "/" + index + "/", 1, 0);
      request.getIdBuilder().setClientId(clientId);
      request.getChangesBuilder(0).getPutBuilder().setValue(LARGE_VALUE);
      submitWrite(request.build());
      loop.runFor(0);
    }
  }

  private void submitWrite(WriteRequest request) {
    leader.submitWrites(List.of(FlatWrite.of(FlatChange.encodeWrite(request))));
  }

  private void runTicks(int tickCount) {
    for (int index = 0; index < tickCount; index++) {
      loop.runFor(TimeUnit.MILLISECONDS.toNanos(10));
      leader.expirer.tick();
      loop.runFor(0);
    }
  }

  private void applyEntries() throws InvalidProtocolBufferException {
    for (byte[] payload; (payload = uncommittedPayloads.poll()) != null; loop.runFor(0)) {
      RootEntry entry = RootEntry.parseFrom(payload);
      state.applyEntry(state.table.getRevision() + 1, entry);
      leader.onEntryCommitted(payload.length);
      leader.expirer.onExpiriesApplied(entry.getExpiriesCount());
    }
  }

  private long getVersion(String key) {
    return state.table.getVersion(KeyHash.of(KeyHash.EVIDENCE, key));
  }
}
