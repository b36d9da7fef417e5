package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.factd.consensus.StateMachine;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.FeedEntry;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Change;
import dev.factd.protocol.Condition;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FunctionVersion;
import dev.factd.protocol.HoldPolicy;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Put;
import dev.factd.protocol.Revisions;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RootStateTest {
  @Test
  void onlyTheLastValueOfARevisionReachesTheTable() {
    RootState state = new RootState(new EvidenceTable());

    state.applyEntry(
        7, createEntry(createPut(1, 1, "rate"), createPut(1, 2, "rate"), createPut(1, 3, "rate")));

    RootRecord row = state.table.getRecord(KeyHash.of(KeyHash.EVIDENCE, "rate"));
    assertThat(row.value().toStringUtf8()).isEqualTo("v3");
    assertThat(state.table.getChangeCount()).isEqualTo(1);
  }

  @Test
  void writeThatSharesItsRevisionWithALaterOneIsReportedAsOverwritten() {
    RootState state = new RootState(new EvidenceTable());
    RootEntry entry =
        createEntry(createPut(1, 1, "rate"), createPut(2, 1, "fee"), createPut(3, 1, "rate"));

    // The second entry holds retries, which get the results of the first.
    for (long revision : new long[] {7, 8}) {
      assertThat(state.applyEntry(revision, entry).responses())
          .allMatch(response -> response.getRevision() == 7)
          .allMatch(response -> response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED)
          .extracting(WriteResponse::getIsOverwritten)
          .containsExactly(true, false, false);
    }
  }

  @Test
  void writeThatArrivesAfterALaterWriteOfItsClientIsReportedAsOverwritten() {
    RootState state = new RootState(new EvidenceTable());
    state.applyEntry(7, createEntry(createPut(1, 2, "rate")));

    RootState.Applied applied = state.applyEntry(8, createEntry(createPut(1, 1, "rate")));

    assertThat(applied.responses().getFirst().getIsOverwritten()).isTrue();
  }

  @Test
  void onlyTheVersionOfTheStoredWriteSatisfiesACondition() {
    RootState state = new RootState(new EvidenceTable());
    RootEntry entry = createEntry(createPut(1, 1, "rate"), createPut(2, 1, "rate"));
    List<WriteResponse> responses = state.applyEntry(7, entry).responses();
    assertThat(state.applyEntry(8, entry).responses()).isEqualTo(responses);

    RootState.Applied applied =
        state.applyEntry(
            9,
            createEntry(
                createConditionalPut(3, responses.get(0).getVersion()),
                createConditionalPut(4, responses.get(1).getVersion())));

    assertThat(applied.responses())
        .extracting(WriteResponse::getOutcome)
        .containsExactly(
            WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED, WriteOutcome.WRITE_OUTCOME_APPLIED);
    assertThat(applied.responses().getFirst().getVersion()).isNotIn(0L, 9L);
  }

  @Test
  void overwrittenWriteAndItsRetryReportTheReservedIndex() {
    RootState state = new RootState(new EvidenceTable());
    RootEntry entry = createEntry(createPut(1, 1, "rate"), createPut(2, 1, "rate"));

    List<WriteResponse> responses =
        state.applyEntry(7, entry.toBuilder().setFollowsReservedIndex(true).build()).responses();

    assertThat(responses).extracting(WriteResponse::getRevision).containsExactly(6L, 7L);
    assertThat(responses).extracting(Revisions::getEntryRevision).containsOnly(7L);
    assertThat(state.applyEntry(8, entry).responses()).isEqualTo(responses);
  }

  @Test
  void redefinitionAppliesAfterALaterInvalidationOfItsClient() {
    RootState state = new RootState(new EvidenceTable());
    Definition definition = Definition.newBuilder().setKey("quote").setFunction("price").build();

    state.applyEntry(
        7, createEntry(createWrite(1, 2, Change.newBuilder().setInvalidateFact("quote"))));
    state.applyEntry(
        8, createEntry(createWrite(1, 1, Change.newBuilder().setRedefineFact(definition))));

    assertThat(state.table.getRecord(KeyHash.of(KeyHash.FACT, "quote")).value())
        .isEqualTo(definition.toByteString());
  }

  @Test
  void holdPoliciesAreLimitedAndCanStillBeChanged() {
    RootState state = new RootState(new EvidenceTable());
    for (int index = 0; index < Limits.MAX_HOLD_POLICY_COUNT; index++) {
      state.applyEntry(7 + index, createEntry(createPolicy(1 + index, "prefix" + index)));
    }

    assertThat(
            state
                .applyEntry(
                    5000, createEntry(createPolicy(5000, "other"), createPolicy(5001, "prefix0")))
                .responses())
        .extracting(WriteResponse::getOutcome)
        .containsExactly(
            WriteOutcome.WRITE_OUTCOME_TOO_MANY_HOLD_POLICIES, WriteOutcome.WRITE_OUTCOME_APPLIED);
    assertThat(state.holdPolicies).hasSize(Limits.MAX_HOLD_POLICY_COUNT);
  }

  @Test
  void recordWithAValueOf32BytesTakesAbout80Bytes() {
    EvidenceTable table = new EvidenceTable();
    ByteString value = ByteString.copyFrom(new byte[32]);
    int recordCount = 1_000_000;
    for (int index = 0; index < recordCount; index++) {
      String key = "item/" + (10_000_000 + index);
      table.put(
          KeyHash.of(KeyHash.EVIDENCE, key),
          new RootRecord(ByteString.copyFromUtf8(key), 7, 7, false, value));
    }

    assertThat(table.getMemorySize().getTotalBytes() / (double) recordCount).isLessThan(82);
  }

  @Test
  void tombstonesFromASnapshotAreFreedInVersionOrder() throws IOException {
    RootState state = new RootState(new EvidenceTable());
    for (int revision = 1; revision <= 100; revision++) {
      Change.Builder delete = Change.newBuilder().setDeleteFact("quote/" + revision);
      state.applyEntry(revision, createEntry(createWrite(revision, 1, delete)));
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (RootSnapshot snapshot = new RootSnapshot(state, List.of())) {
      snapshot.writeTo(output);
    }
    EvidenceRows rows = RootSnapshot.read(new ByteArrayInputStream(output.toByteArray())).rows();

    rows.freeTombstones(60, 100);

    assertThat(rows.tombstoneCounts[KeyHash.FACT]).isEqualTo(40);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void historyOfAnUnneededSnapshotIsSkipped(int sequence) throws IOException {
    RootState state = new RootState(new EvidenceTable());
    WriteRequest write = createPut(1, sequence, "rate");
    state.applyEntry(7, createEntry(write));
    FeedEntry unstableEntry = FeedEntry.newBuilder().setRevision(8).build();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (RootSnapshot snapshot = new RootSnapshot(state, List.of(unstableEntry))) {
      snapshot.writeTo(output);
    }

    RootSnapshot.Contents contents =
        RootSnapshot.read(
            new ByteArrayInputStream(output.toByteArray()), _ -> false, Runnable::run);

    assertThat(contents.history().findResult(write.getId())).isNull();
    assertThat(contents.unstableEntries()).containsExactly(unstableEntry);
  }

  @Test
  void snapshotOfARecoveryUndoesALostSweep() throws IOException {
    RootState recovered = createStateWithRate();
    recovered.table.setRecoveryEpoch(1_000_000);
    recovered.table.setRevision(1_000_000);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (RootSnapshot snapshot = new RootSnapshot(recovered, List.of())) {
      snapshot.writeTo(output);
    }
    RootState returning = createStateWithRate();
    returning.applyEntry(9, RootEntry.newBuilder().setDropTombstonesThrough(8).build());

    RootSnapshot.read(new ByteArrayInputStream(output.toByteArray())).replaceState(returning);

    assertThat(returning.table.hasDroppedTombstonesAfter(0)).isFalse();
  }

  @Test
  void holdPolicyDoesNotOverwriteTheFunctionVersionThatItOvertakes() {
    RootState state = new RootState(new EvidenceTable());
    FunctionVersion.Builder version =
        FunctionVersion.newBuilder().setFunction("quote").setVersion(2);
    state.applyEntry(
        7, createEntry(createWrite(1, 2, createPolicy(1, "quote").getChanges(0).toBuilder())));

    state.applyEntry(
        8, createEntry(createWrite(1, 1, Change.newBuilder().setSetFunctionVersion(version))));

    assertThat(state.table.getVersion(KeyHash.of(KeyHash.FUNCTION, "quote"))).isEqualTo(8);
  }

  @Test
  void putOfTheSameValueAndItsRetryReportTheKeptVersion() {
    RootState state = createStateWithRate();
    RootEntry entry = createEntry(createPut(2, 1, "rate"));

    RootState.Applied applied = state.applyEntry(8, entry);

    assertThat(applied.changedHashes()).isEmpty();
    assertThat(applied.responses().getFirst().getRevision()).isEqualTo(8);
    assertThat(applied.responses().getFirst().getVersion()).isEqualTo(7);
    assertThat(getRateVersion(state)).isEqualTo(7);
    state.applyEntry(9, createEntry(createPut(3, 2, "rate")));
    assertThat(state.applyEntry(10, entry).responses()).isEqualTo(applied.responses());
    assertThat(getRateVersion(state)).isEqualTo(9);
  }

  @Test
  void valuesAreComparedAtPublication() {
    RootState state = createStateWithRate();

    state.applyEntry(8, createEntry(createPut(2, 2, "rate"), createPut(3, 1, "rate")));

    assertThat(getRateVersion(state)).isEqualTo(7);
  }

  @Test
  void putOfTheSameValueStillOverwritesTheEarlierWriteThatItOvertakes() {
    RootState state = new RootState(new EvidenceTable());
    state.applyEntry(7, createEntry(createPut(1, 2, "rate")));
    state.applyEntry(8, createEntry(createPut(2, 2, "rate")));

    state.applyEntry(9, createEntry(createPut(2, 1, "rate")));

    assertThat(getRateVersion(state)).isEqualTo(7);
  }

  @Test
  void onlyOneOfTwoConditionalPutsOfTheSameValueApplies() {
    RootState state = createStateWithRate();
    RootEntry entry =
        createEntry(
            createConditionalPut(2, 7), createPut(3, 1, "rate"), createConditionalPut(4, 7));

    assertThat(state.applyEntry(8, entry).responses().getLast().getOutcome())
        .isEqualTo(WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED);
    assertThat(getRateVersion(state)).isEqualTo(8);
  }

  @Test
  void versionOfAWriteWithKeptAndNewVersionsSatisfiesACondition() {
    RootState state = createStateWithRate();
    WriteRequest write =
        createPut(2, 1, "rate").toBuilder()
            .addChanges(createPut(2, 1, "fee").getChanges(0))
            .build();
    long version = state.applyEntry(8, createEntry(write)).responses().getFirst().getVersion();
    assertThat(getRateVersion(state)).isEqualTo(7);

    state.applyEntry(9, createEntry(createConditionalPut(3, version)));

    assertThat(getRateVersion(state)).isEqualTo(9);
  }

  @Test
  void entryOfFormatOneMakesANewVersionForTheSameValue() {
    RootState state = createStateWithRate();

    state.applyEntry(
        8, createEntry(createPut(2, 1, "rate")).toBuilder().clearFormatVersion().build());

    assertThat(getRateVersion(state)).isEqualTo(8);
  }

  @Test
  void overwrittenDeleteOfAnAbsentRecordSatisfiesNoCondition() {
    RootState state = new RootState(new EvidenceTable());
    WriteRequest putAndDelete =
        createPut(1, 1, "fee").toBuilder()
            .addChanges(Change.newBuilder().setDeleteEvidence("rate"))
            .build();
    WriteResponse response =
        state.applyEntry(7, createEntry(putAndDelete, createPut(2, 1, "rate"))).responses().get(0);

    RootState.Applied applied =
        state.applyEntry(8, createEntry(createConditionalPut(3, response.getVersion())));

    assertThat(response.getIsOverwritten()).isTrue();
    assertThat(applied.responses().getFirst().getOutcome())
        .isEqualTo(WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED);
  }

  /** The last column has the flags of format 2, which a replay must reproduce. */
  @ParameterizedTest
  @CsvSource({
    "delete put, true false, false false",
    "delete delete put, true true false, false false false",
    "put delete delete, true false false, true false false",
    "delete_fact invalidate, false false, true false",
    "redefine invalidate, false false, true false",
    "invalidate redefine, false false, true false",
    "redefine invalidate delete_fact, true false false, true true false",
    "delete_fact delete_fact, false false, true false",
    "version1 version2, true false, false false",
    "version2 version2 version1, true true false, true false false",
    "policy no_policy, true false, false false"
  })
  void overwrittenFlagFollowsTheFinalRow(String changes, String flags, String formatTwoFlags) {
    List<WriteRequest> writes = new ArrayList<>();
    for (String name : Splitter.on(' ').split(changes)) {
      writes.add(createWrite(1 + writes.size(), 1, createChange(name)));
    }
    RootEntry entry = createEntry(writes.toArray(WriteRequest[]::new));

    assertThat(formatOverwrittenFlags(entry)).isEqualTo(flags);
    assertThat(formatOverwrittenFlags(entry.toBuilder().setFormatVersion(2).build()))
        .isEqualTo(formatTwoFlags);
  }

  @Test
  void claimBelowFeatureLevelOneCountsWhenTheLevelRises() {
    RootState state = createStateWithRate();
    long absentHash = KeyHash.of(KeyHash.EVIDENCE, "cost/1");
    state.applyEntry(8, createEntry(createPut(2, 1, SourceKeys.getOwnerKey("cost/"))));
    assertThat(state.table.getVersion(absentHash)).isZero();
    ClusterLayout.Builder layout = ClusterLayout.newBuilder().setGeneration(1).setFeatureLevel(1);

    state.applyEntry(9, createEntry().toBuilder().setLayout(layout).build());
    state.applyEntry(10, createEntry(createPut(2, 2, SourceKeys.getOwnerKey("cost/"))));

    assertThat(state.table.getVersion(absentHash)).isEqualTo(9);
    assertThat(getRateVersion(state)).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"0, 100", "1, 8"})
  void restoreThatRaisesTheFeatureLevelCountsAsAClaim(int backupLevel, long expectedRevision)
      throws Exception {
    RootState state = createStateWithRate();
    state.layout = ClusterLayout.newBuilder().setGeneration(1).setFeatureLevel(backupLevel).build();
    state.applyEntry(8, createEntry(createPut(2, 1, SourceKeys.getOwnerKey("cost/"))));
    RootBackup backup = loadBackup(RootBackup.captureState(state.table, state.layout, Map.of()));

    ClusterLayout layout = state.layout.toBuilder().setFeatureLevel(1).build();
    RootBackup restored = loadBackup(backup.captureRestoredState(100, layout));

    assertThat(restored.getHeader().getClaimRevision()).isEqualTo(expectedRevision);
  }

  private static RootBackup loadBackup(StateMachine.Snapshot snapshot) throws Exception {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (snapshot) {
      snapshot.writeTo(output);
    }
    return new RootBackup(new ByteArrayInputStream(output.toByteArray()));
  }

  private static String formatOverwrittenFlags(RootEntry entry) {
    return new RootState(new EvidenceTable())
        .applyEntry(7, entry).responses().stream()
            .map(response -> String.valueOf(response.getIsOverwritten()))
            .collect(Collectors.joining(" "));
  }

  private static Change.Builder createChange(String name) {
    Change.Builder change = Change.newBuilder();
    FunctionVersion.Builder version = FunctionVersion.newBuilder().setFunction("key");
    return switch (name) {
      case "put" -> change.setPut(Put.newBuilder().setKey("key"));
      case "delete" -> change.setDeleteEvidence("key");
      case "delete_fact" -> change.setDeleteFact("key");
      case "invalidate" -> change.setInvalidateFact("key");
      case "redefine" -> change.setRedefineFact(Definition.newBuilder().setKey("key"));
      case "version1" -> change.setSetFunctionVersion(version.setVersion(1));
      case "version2" -> change.setSetFunctionVersion(version.setVersion(2));
      case "policy" -> change.setSetHoldPolicy(HoldPolicy.newBuilder().setMaxHoldMs(0));
      case "no_policy" -> change.setSetHoldPolicy(HoldPolicy.getDefaultInstance());
      default -> throw new IllegalArgumentException("unknown change " + name);
    };
  }

  /** The record {@code rate} has the value v1 and version 7. */
  private static RootState createStateWithRate() {
    RootState state = new RootState(new EvidenceTable());
    state.applyEntry(7, createEntry(createPut(1, 1, "rate")));
    return state;
  }

  private static long getRateVersion(RootState state) {
    return state.table.getVersion(KeyHash.of(KeyHash.EVIDENCE, "rate"));
  }

  private static WriteRequest createPolicy(long clientId, String prefix) {
    return createWrite(
        clientId,
        1,
        Change.newBuilder()
            .setSetHoldPolicy(HoldPolicy.newBuilder().setPrefix(prefix).setMaxHoldMs(0)));
  }

  @ParameterizedTest
  @CsvSource({
    "3, rate, WRITE_OUTCOME_HISTORY_EXPIRED, 1",
    "3, rate fee, WRITE_OUTCOME_APPLIED, 2",
    "2, rate, WRITE_OUTCOME_APPLIED, 2"
  })
  void partlyOvertakenWriteIsRefusedWholeSinceFormatThree(
      int formatVersion, String laterKeys, WriteOutcome expectedOutcome, int expectedRowCount) {
    RootState state = new RootState(new EvidenceTable());
    WriteRequest.Builder later = createPut(1, 2, "rate").toBuilder();
    if (laterKeys.contains("fee")) {
      later.addChanges(createPut(1, 2, "fee").getChanges(0));
    }
    state.applyEntry(7, createEntry(later.build()));
    WriteRequest earlier =
        createPut(1, 1, "rate").toBuilder()
            .addChanges(createPut(1, 1, "fee").getChanges(0))
            .build();

    RootState.Applied applied =
        state.applyEntry(
            8, createEntry(earlier).toBuilder().setFormatVersion(formatVersion).build());

    assertThat(applied.responses().getFirst().getOutcome()).isEqualTo(expectedOutcome);
    assertThat(state.table.getRowCount(KeyHash.EVIDENCE)).isEqualTo(expectedRowCount);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 2, rate, WRITE_OUTCOME_HISTORY_EXPIRED",
    "1, 3, rate, WRITE_OUTCOME_APPLIED",
    "1, 2, fee, WRITE_OUTCOME_APPLIED",
    "2, 2, rate, WRITE_OUTCOME_APPLIED"
  })
  void failedConditionFencesOnlyTheAbandonedWritesOfItsClientAndKey(
      long clientId, long sequence, String key, WriteOutcome expectedOutcome) {
    RootState state = new RootState(new EvidenceTable());
    WriteRequest later =
        createPut(1, 4, "rate").toBuilder()
            .addConditions(Condition.newBuilder().setKey("rate").setVersion(5))
            .setLastAbandonedSequence(2)
            .build();

    RootState.Applied applied =
        state.applyEntry(7, createEntry(later, createPut(clientId, sequence, key)));

    assertThat(applied.responses())
        .extracting(WriteResponse::getOutcome)
        .containsExactly(WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED, expectedOutcome);
  }

  private static WriteRequest createConditionalPut(long clientId, long version) {
    return createPut(clientId, 1, "rate").toBuilder()
        .addConditions(Condition.newBuilder().setKey("rate").setVersion(version))
        .build();
  }

  private static WriteRequest createPut(long clientId, long sequence, String key) {
    Put.Builder put =
        Put.newBuilder().setKey(key).setValue(ByteString.copyFromUtf8("v" + sequence));
    return createWrite(clientId, sequence, Change.newBuilder().setPut(put));
  }

  private static WriteRequest createWrite(long clientId, long sequence, Change.Builder change) {
    return WriteRequest.newBuilder()
        .setId(
            WriteId.newBuilder()
                .setClientId(clientId)
                .setSequence(sequence)
                .setOverlapsEarlierWrite(sequence > 1))
        .addChanges(change)
        .build();
  }

  private static RootEntry createEntry(WriteRequest... requests) {
    RootEntry.Builder entry = RootEntry.newBuilder().setFormatVersion(RootState.FORMAT_VERSION);
    for (WriteRequest request : requests) {
      entry.addWrites(FlatChange.encodeWrite(request));
    }
    return entry.build();
  }
}
