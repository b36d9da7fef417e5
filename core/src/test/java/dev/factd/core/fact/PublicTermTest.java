package dev.factd.core.fact;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.root.EvidenceTable;
import dev.factd.core.wire.SplitPart;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.ShardMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Follows one fact, whose shard may split, lose entries, and be restored from any backup. */
class PublicTermTest {
  private static final long STEP_MICROS = 1_000_000;

  private final List<byte[]> backups = new ArrayList<>();
  private long clockMicros;
  private FactStore store;
  private long raftTerm;
  private long lastPublicTerm;
  private long lastVersion;

  @Property(seed = "1", tries = 200)
  void termsAndVersionsIncrease(@ForAll Random random, @ForAll boolean hasDoubledTerm)
      throws IOException {
    startShard();
    if (hasDoubledTerm) {
      doubleTerm();
    }
    for (int step = 0; step < 30; step++) {
      commitFact();
      backups.add(writeBackup());
      clockMicros += STEP_MICROS;
      byte[] earlierState = backups.get(random.nextInt(backups.size()));
      switch (random.nextInt(4)) {
        case 0 -> raftTerm += 1 + random.nextInt(5);
        case 1 -> splitShard(random.nextBoolean(), random.nextBoolean());
        case 2 -> startEpoch(earlierState);
        default -> restoreBackup(earlierState);
      }
    }
  }

  /**
   * The backup does not know of that term, so the operator gives it as the minimum base version.
   */
  @Test
  void termIncreasesAfterTheRestoreOfABackupFromBeforeItWasDoubled() throws IOException {
    startShard();
    commitFact();
    byte[] backup = writeBackup();
    doubleTerm();
    commitFact();
    clockMicros = lastPublicTerm;

    restoreBackup(backup);

    assertThat(getPublicTerm()).isGreaterThan(lastPublicTerm);
  }

  private void startShard() {
    backups.clear();
    clockMicros = 1_800_000_000_000_000L;
    lastPublicTerm = 0;
    lastVersion = 0;
    store = createStore();
    raftTerm = 2;
  }

  /** Applies what format 2 stored after an epoch, a split and another epoch. */
  private void doubleTerm() {
    raftTerm = clockMicros;
    SplitState state =
        new SplitState(1, new ShardMap(1, 2), clockMicros, 0, SplitState.Handoff.NONE, 0);
    applyEntry(entry -> entry.setSplitState(state));
  }

  private void commitFact() {
    assertThat(getPublicTerm()).isGreaterThan(lastPublicTerm);
    lastPublicTerm = getPublicTerm();
    long version = store.getOutbox().getLastVersion() + 1;
    assertThat(version).isGreaterThan(lastVersion);
    lastVersion = version;
    applyEntry(entry -> entry.addNotices(NoticeBatch.newBuilder().setLastVersion(version).build()));
  }

  private void splitShard(boolean isFactMoved, boolean hasChildEpoch) {
    SplitState before = store.getSplitState();
    int child = Math.max(1, before.map().shardCount());
    SplitState frozen = before.freezeChild(before.shard(), new ShardMap(1, child + 1), lastVersion);
    applyEntry(entry -> entry.setSplitState(frozen));
    if (!isFactMoved) {
      return;
    }
    FactStore parent = store;
    long parentTerm = getPublicTerm();
    store = createStore();
    raftTerm = hasChildEpoch ? clockMicros : 2;
    SplitPart part =
        SplitPart.newBuilder()
            .setNext(SplitExport.createFirstCursor(child, store, raftTerm))
            .build();
    while (part.hasNext()) {
      part = SplitExport.createPart(parent, parentTerm, part.getNext());
      byte[] operations = part.getOperations().toByteArray();
      applyEntry(entry -> entry.addOperations(operations));
    }
  }

  private void startEpoch(byte[] oldDisk) throws IOException {
    store =
        FactStore.readSnapshot(
            new ByteArrayInputStream(oldDisk), new EvidenceTable(), new DiscardingNoticeLog());
    store.startEpoch(clockMicros);
    raftTerm = clockMicros + 1;
  }

  private void restoreBackup(byte[] bytes) throws IOException {
    ShardBackup backup = new ShardBackup(new ByteArrayInputStream(bytes));
    backup.prepareRestore(clockMicros, LongSet.of(), Set.of());
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (var snapshot = backup.captureSnapshot()) {
      snapshot.writeTo(output);
    }
    store =
        FactStore.readSnapshot(
            new ByteArrayInputStream(output.toByteArray()),
            new EvidenceTable(),
            new DiscardingNoticeLog());
    raftTerm = clockMicros + 1;
  }

  private byte[] writeBackup() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (var snapshot = store.captureBackup()) {
      snapshot.writeTo(output);
    }
    return output.toByteArray();
  }

  private long getPublicTerm() {
    return raftTerm + store.getSplitState().termOffset();
  }

  private void applyEntry(Consumer<ShardEntry> writer) {
    ShardEntry entry = new ShardEntry();
    entry.begin(raftTerm, store.getLastOrdinal(raftTerm) + 1);
    writer.accept(entry);
    ShardEntry.apply(entry.takeBytes(), raftTerm, store);
  }

  private static FactStore createStore() {
    return new FactStore(new EvidenceTable(), new DiscardingNoticeLog());
  }
}
