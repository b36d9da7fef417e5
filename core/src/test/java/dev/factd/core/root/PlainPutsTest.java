package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Change;
import dev.factd.protocol.Put;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares {@link PlainPuts} with {@link EntryRows}, which gets the writes that are not flat. */
class PlainPutsTest {
  @Property(seed = "1", tries = 400)
  void flatEntriesHaveTheResultsOfTheGeneralPath(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    RootState expected = new RootState(new EvidenceTable());
    RootState actual = new RootState(new EvidenceTable());
    expected.layout = ClusterLayout.newBuilder().setFeatureLevel((int) (seed & 1)).build();
    actual.layout = expected.layout;
    int keyCount = 2 << random.nextInt(9);
    List<WriteRequest> requests = new ArrayList<>();
    long wallClockMillis = 1_700_000_000_000L;
    for (long revision = 2; revision < 60; revision++) {
      wallClockMillis += random.nextInt(-10_000, 70_000);
      RootEntry.Builder general =
          RootEntry.newBuilder()
              .setFormatVersion(RootState.FORMAT_VERSION)
              .setClockMs(revision * 10)
              .setWallClockMs(random.nextInt(20) == 0 ? 0 : wallClockMillis)
              .setDropTombstonesThrough(random.nextInt(10) == 0 ? revision - 1 : 0);
      RootEntry.Builder flat = general.clone();
      for (int count = random.nextInt(1, 2 << random.nextInt(6)); count > 0; count--) {
        boolean isRetry = !requests.isEmpty() && random.nextInt(20) == 0;
        WriteRequest request =
            isRetry
                ? requests.get(random.nextInt(requests.size()))
                : drawRequest(random, requests.size(), keyCount);
        requests.add(request);
        int heldMillis = random.nextInt(5) / 4;
        general.addWrites(LoggedWrite.newBuilder().setRequest(request).setHeldMs(heldMillis));
        flat.addWrites(FlatChange.encodeWrite(request).toBuilder().setHeldMs(heldMillis));
      }

      RootState.Applied expectedEffects = expected.applyEntry(revision, general.build());
      RootState.Applied effects = actual.applyEntry(revision, flat.build());

      assertThat(effects.responses()).isEqualTo(expectedEffects.responses());
      assertThat(effects.changedHashes())
          .containsExactlyInAnyOrder(expectedEffects.changedHashes());
      assertThat(effects.writtenHashes())
          .containsExactlyInAnyOrder(expectedEffects.writtenHashes());
      assertEqualTables(actual.table, expected.table);
      if (random.nextInt(5) == 0) {
        for (RootState state : List.of(expected, actual)) {
          state.table.getRows().freeTombstones(state.table.getDroppedThrough(), Integer.MAX_VALUE);
        }
      }
    }
    assertThat(encodeHistory(actual)).isEqualTo(encodeHistory(expected));
  }

  @Example
  void newValuesArePublishedAndAnEqualValueIsLeftToTheGeneralPath() {
    EvidenceTable table = new EvidenceTable();
    DecodedEntry entry =
        DecodedEntry.of(createEntry(FlatChange.encodeWrite(createPuts(1, "a", "b"))));

    PlainPuts puts = PlainPuts.scanEntry(table, 2, entry);
    assertThat(puts.tryPublishWrite(0)).isTrue();
    puts.flushRows();
    assertThat(PlainPuts.scanEntry(table, 3, entry).tryPublishWrite(0)).isFalse();
    assertThat(table.getVersion(KeyHash.of(KeyHash.EVIDENCE, "b"))).isEqualTo(2);
  }

  @Example
  void hashCollisionRefusesTheWholeWrite() {
    RootState state = new RootState(new EvidenceTable());
    state.applyEntry(2, createEntry(FlatChange.encodeWrite(createPuts(1, "a"))));
    LoggedWrite colliding =
        FlatChange.encodeWrite(createPuts(2, "b", "c")).toBuilder()
            .setKeyHashes(1, KeyHash.of(KeyHash.EVIDENCE, "a"))
            .build();

    RootState.Applied applied = state.applyEntry(3, createEntry(colliding));

    assertThat(applied.responses().getFirst().getOutcome())
        .isEqualTo(WriteOutcome.WRITE_OUTCOME_HASH_COLLISION);
    assertThat(state.table.getEvidenceCount()).isOne();
  }

  @Example
  void expiredWriteIsRefused() {
    RootState state = new RootState(new EvidenceTable());
    state.history = new WriteHistory(5);

    RootState.Applied applied =
        state.applyEntry(6, createEntry(FlatChange.encodeWrite(createPuts(1, "a"))));

    assertThat(applied.responses().getFirst().getOutcome())
        .isEqualTo(WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED);
    assertThat(state.table.getEvidenceCount()).isZero();
  }

  private static RootEntry createEntry(LoggedWrite write) {
    return RootEntry.newBuilder()
        .setFormatVersion(RootState.FORMAT_VERSION)
        .addWrites(write)
        .build();
  }

  private static WriteRequest createPuts(long sequence, String... keys) {
    WriteRequest.Builder request =
        WriteRequest.newBuilder().setId(WriteId.newBuilder().setClientId(1).setSequence(sequence));
    for (String key : keys) {
      request
          .addChangesBuilder()
          .getPutBuilder()
          .setKey(key)
          .setValue(ByteString.copyFromUtf8(key));
    }
    return request.build();
  }

  /** Some sequences are out of order, so that claims and fences take effect. */
  private static WriteRequest drawRequest(Random random, int requestIndex, int keyCount) {
    long sequence = 100L + requestIndex - (random.nextInt(10) == 0 ? random.nextInt(50) : 0);
    WriteRequest.Builder request =
        WriteRequest.newBuilder()
            .setId(
                WriteId.newBuilder()
                    .setClientId(random.nextInt(1, 4))
                    .setSequence(sequence)
                    .setOverlapsEarlierWrite(random.nextInt(10) == 0))
            .setLastAbandonedSequence(random.nextInt(5) == 0 ? sequence - 1 : 0);
    if (random.nextInt(40) == 0) {
      request.addConditionsBuilder().setKey("item/" + random.nextInt(keyCount));
    }
    int changeCount = random.nextInt(50) == 0 ? random.nextInt(100) : random.nextInt(1, 3);
    for (int index = 0; index < changeCount; index++) {
      request.addChanges(drawChange(random, keyCount));
    }
    return request.build();
  }

  private static Change.Builder drawChange(Random random, int keyCount) {
    int keyIndex = random.nextInt(keyCount);
    String prefix = random.nextInt(300) == 0 ? SystemKeys.GUARD_PREFIX : "item/";
    String key = prefix + "x".repeat(keyIndex % 7 == 6 ? 150 : 0) + keyIndex;
    String value = "v".repeat(random.nextInt(30) == 0 ? random.nextInt(10_000) : random.nextInt(5));
    Put.Builder put = Put.newBuilder().setKey(key).setValue(ByteString.copyFromUtf8(value));
    Change.Builder change = Change.newBuilder();
    if (random.nextInt(300) == 0) {
      return change.setInvalidateFact(key);
    }
    return random.nextInt(15) == 0
        ? change.setDeleteEvidence(key)
        : change.setPut(
            put.setTtlMs(random.nextInt(5) == 0 ? random.nextInt() >>> random.nextInt(32) : 0));
  }

  private static void assertEqualTables(EvidenceTable actual, EvidenceTable expected) {
    EvidenceRows rows = actual.getRows();
    EvidenceRows expectedRows = expected.getRows();
    for (long hash : expectedRows.records[KeyHash.EVIDENCE].collectAll()) {
      assertThat(rows.records[KeyHash.EVIDENCE].get(hash))
          .isEqualTo(expectedRows.records[KeyHash.EVIDENCE].get(hash));
      assertThat(rows.deadlines.get(hash)).isEqualTo(expectedRows.deadlines.get(hash));
      assertThat(rows.evidenceChanges.getMaxVersion(hash))
          .isEqualTo(expectedRows.evidenceChanges.getMaxVersion(hash));
    }
    assertThat(actual.getEvidenceCount()).isEqualTo(expected.getEvidenceCount());
    assertThat(actual.getTombstoneCount()).isEqualTo(expected.getTombstoneCount());
    assertThat(actual.getChangeCount()).isEqualTo(expected.getChangeCount());
    assertThat(actual.getSystemRecords().getGuardedPrefixes())
        .containsExactlyElementsOf(expected.getSystemRecords().getGuardedPrefixes());
  }

  private static byte[] encodeHistory(RootState state) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    state.history.writeTo(new DataOutputStream(output));
    return output.toByteArray();
  }
}
