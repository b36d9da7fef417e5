package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Change;
import dev.factd.protocol.Put;
import dev.factd.protocol.StagedChanges;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A staged write has the effect of a plain one with the staged changes, its own changes and the
 * deletes of the parts. Every release applies it so, and an entry must replay with that result.
 */
class StageEquivalenceTest {
  private static final List<String> KEYS =
      List.of("a", "b", "c", "d", "e", "f", "g", "h", "factd/guard/a");
  private static final List<String> COLLIDING_KEYS =
      List.of("mkhbpipblpfcajoe", "ebjngfepogfnopbh");

  private final Random random = new Random(1);
  private final RootState stagedState = new RootState(new EvidenceTable());
  private final RootState plainState = new RootState(new EvidenceTable());
  private final Set<WriteOutcome> outcomes = EnumSet.noneOf(WriteOutcome.class);
  private long revision = 10;
  private long lastSequence = 100;

  @Test
  void randomEntriesHaveTheResultsOfTheirPlainForm() {
    for (int entryIndex = 0; entryIndex < 5_000; entryIndex++) {
      List<WriteRequest> stagedWrites = new ArrayList<>();
      List<WriteRequest> plainWrites = new ArrayList<>();
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        addRandomWrite(stagedWrites, plainWrites);
      }
      applyToBothStates(stagedWrites, plainWrites);
    }
    assertThat(outcomes)
        .containsOnly(
            WriteOutcome.WRITE_OUTCOME_APPLIED,
            WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED,
            WriteOutcome.WRITE_OUTCOME_HASH_COLLISION,
            WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED);
  }

  private void addRandomWrite(List<WriteRequest> stagedWrites, List<WriteRequest> plainWrites) {
    WriteRequest.Builder request = createRequest().setKeepsUnchangedVersions(random.nextBoolean());
    request.addAllChanges(createRandomChanges(3));
    if (random.nextInt(4) == 0) {
      String key = KEYS.get(random.nextInt(KEYS.size()));
      RootRecord row = plainState.table.getRecord(KeyHash.of(KeyHash.EVIDENCE, key));
      request.addConditionsBuilder().setKey(key).setVersion(row == null ? 0 : row.version());
    }
    if (random.nextInt(4) == 0) {
      stagedWrites.add(request.build());
      plainWrites.add(request.build());
      return;
    }
    List<Change> changes = createRandomChanges(8);
    long stageId = random.nextLong();
    uploadParts(stageId, StagedChanges.newBuilder().addAllChanges(changes).build().toByteString());
    plainWrites.add(
        request
            .clone()
            .clearChanges()
            .addAllChanges(changes)
            .addAllChanges(request.getChangesList())
            .addAllChanges(StagedWrites.createPartDeletes(stageId, 2))
            .build());
    request.getStageBuilder().setId(stageId).setPartCount(2);
    stagedWrites.add(request.build());
  }

  /** Some sequences are lower than earlier ones, as for a delayed write. */
  private WriteRequest.Builder createRequest() {
    lastSequence += 2;
    WriteRequest.Builder request = WriteRequest.newBuilder();
    request
        .getIdBuilder()
        .setClientId(1)
        .setSequence(random.nextInt(8) == 0 ? lastSequence - 7 : lastSequence)
        .setBaseRevision(revision)
        .setOverlapsEarlierWrite(random.nextBoolean());
    return request.setLastAbandonedSequence(random.nextInt(8) == 0 ? lastSequence : 0);
  }

  private List<Change> createRandomChanges(int maxCount) {
    return Stream.generate(this::createRandomChange).limit(random.nextInt(maxCount)).toList();
  }

  private Change createRandomChange() {
    List<String> keys = random.nextInt(20) == 0 ? COLLIDING_KEYS : KEYS;
    String key = keys.get(random.nextInt(keys.size()));
    if (random.nextInt(4) == 0) {
      return Change.newBuilder().setDeleteEvidence(key).build();
    }
    Put.Builder put =
        Put.newBuilder().setKey(key).setValue(ByteString.copyFromUtf8("" + random.nextInt(2)));
    return Change.newBuilder().setPut(random.nextInt(4) == 0 ? put.setTtlMs(9) : put).build();
  }

  private void uploadParts(long stageId, ByteString bytes) {
    int offset = random.nextInt(bytes.size() + 1);
    List<ByteString> parts = List.of(bytes.substring(0, offset), bytes.substring(offset));
    WriteRequest.Builder request = WriteRequest.newBuilder();
    request.getIdBuilder().setClientId(2).setSequence(revision).setBaseRevision(revision);
    for (int index = 0; index < parts.size(); index++) {
      request
          .addChangesBuilder()
          .getPutBuilder()
          .setKey(SystemKeys.getStageKey(stageId, index))
          .setValue(parts.get(index));
    }
    applyToBothStates(List.of(request.build()), List.of(request.build()));
  }

  private void applyToBothStates(List<WriteRequest> stagedWrites, List<WriteRequest> plainWrites) {
    revision += 2;
    // Absent rows let the colliding keys meet within one write.
    long droppedThrough = random.nextInt(4) == 0 ? revision : 0;
    RootState.Applied actual =
        stagedState.applyEntry(revision, createEntry(stagedWrites, droppedThrough));
    RootState.Applied expected =
        plainState.applyEntry(revision, createEntry(plainWrites, droppedThrough));

    assertThat(actual.responses()).as("%s", plainWrites).isEqualTo(expected.responses());
    assertThat(actual.changedHashes()).containsExactlyInAnyOrder(expected.changedHashes());
    assertThat(actual.writtenHashes()).containsExactlyInAnyOrder(expected.writtenHashes());
    for (long hash : expected.writtenHashes()) {
      assertThat(stagedState.table.getRecord(hash)).isEqualTo(plainState.table.getRecord(hash));
    }
    actual.responses().forEach(response -> outcomes.add(response.getOutcome()));
  }

  private RootEntry createEntry(List<WriteRequest> writes, long droppedThrough) {
    return RootEntry.newBuilder()
        .setFormatVersion(RootState.FORMAT_VERSION)
        .setFollowsReservedIndex(true)
        .setClockMs(revision)
        .setWallClockMs(revision)
        .setDropTombstonesThrough(droppedThrough)
        .addAllWrites(writes.stream().map(FlatChange::encodeWrite).toList())
        .build();
  }
}
