package dev.factd.core.fact;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Definition;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.ShardMap;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Version 1 is confirmed. The versions 2 and 3 are in the last entry of a deposed leader. */
class VersionShiftTest {
  private static final long EPOCH = 1_800_000_000_000_000L;

  private final ShardEntry entry = new ShardEntry();
  private final RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, entry::addWord);

  @Test
  void epochShiftsUnconfirmedRecordsAndInterruptsSubscriptions() throws IOException {
    FactStore store = reloadStore(createStoreWithUnconfirmedVersions());

    store.startEpoch(EPOCH);

    for (FactStore replica : List.of(store, reloadStore(store))) {
      Outbox outbox = replica.getOutbox();
      assertThat(outbox.getUnsynchronizedNames()).containsExactly("early", "late");
      assertThat(List.of("early", "late", "lost")).allMatch(outbox::needsResynchronization);
      assertThat(outbox.readBatchAfter(0)).isNull();
      assertThat(Stream.of(1, 2, 3).map(version -> replica.getCopy(getHash(version)).getVersion()))
          .containsExactly(1L, EPOCH + 1, EPOCH + 2);
    }
  }

  @Test
  void laterEntryConfirmsTheVersions() {
    FactStore store = createStoreWithUnconfirmedVersions();
    entry.begin(1, 2);
    entry.advanceCursor("early", 1);
    ShardEntry.apply(entry.takeBytes(), 1, store);

    store.startEpoch(EPOCH);

    assertThat(Stream.of(2, 3).map(version -> store.getCopy(getHash(version)).getVersion()))
        .containsExactly(2L, 3L);
  }

  @Test
  void currentCommitKeepsItsVersion() {
    FactStore store = createStoreWithUnconfirmedCommit(EPOCH);

    store.startEpoch(EPOCH);

    assertThat(store.getCopy(getHash(1)).getVersion()).isEqualTo(1);
    assertThat(store.getOutbox().getLastVersion()).isEqualTo(EPOCH);
  }

  @Test
  void commitFromBeforeTheEpochIsShiftedWhileTheRootReplicaLags() {
    FactStore store = createStoreWithUnconfirmedCommit(1);

    store.startEpoch(EPOCH);

    assertThat(store.getCopy(getHash(1)).getVersion()).isEqualTo(EPOCH + 1);
    assertThat(store.getCopy(getHash(1)).hasValue()).isFalse();
  }

  @Test
  void unconfirmedFreezeCoversTheShiftedNotices() {
    FactStore store = createStoreWithUnconfirmedVersions();
    entry.begin(1, 2);
    entry.setSplitState(SplitState.NONE.freezeChild(0, new ShardMap(1, 2), 3));
    entry.markUnconfirmed(2);
    ShardEntry.apply(entry.takeBytes(), 1, store);

    store.startEpoch(EPOCH);

    assertThat(store.getSplitState().lastVersion()).isEqualTo(EPOCH + 2);
  }

  private FactStore createStoreWithUnconfirmedVersions() {
    entry.begin(1, 1);
    entry.subscribe("early", "", 1, false);
    withdrawFact(1);
    withdrawFact(2);
    entry.subscribe("late", "", 2, false);
    withdrawFact(3);
    entry.markUnconfirmed(2);
    return applyToNewStore();
  }

  /** The store's evidence table has no epoch, so the commit is current at any revision. */
  private FactStore createStoreWithUnconfirmedCommit(long validatedRevision) {
    entry.begin(1, 1);
    Closure closure = new ClosureBuilder().takeClosure();
    TestCommit commit =
        new TestCommit(1, 1, 1, validatedRevision, 1, 1, ByteString.EMPTY, closure, List.of());
    entry.putFact(getHash(1), TestCommit.encode(encoder, createRecord(1), commit));
    entry.addNotices(NoticeBatch.newBuilder().setLastVersion(1).build());
    entry.markUnconfirmed(1);
    return applyToNewStore();
  }

  private FactStore applyToNewStore() {
    FactStore store = new FactStore(new EvidenceTable(), new TestNoticeLog());
    ShardEntry.apply(entry.takeBytes(), 1, store);
    return store;
  }

  private FactRecord createRecord(int version) {
    Definition definition =
        Definition.newBuilder().setKey("quote/" + version).setFunction("price").build();
    return encoder.create(getHash(version), definition, 0);
  }

  private void withdrawFact(int version) {
    entry.putFact(getHash(version), createRecord(version).withWithdrawal(version));
    Notice.Builder notice = Notice.newBuilder().setKey("quote/" + version).setVersion(version);
    entry.addNotices(NoticeBatch.newBuilder().addNotices(notice).setLastVersion(version).build());
  }

  private static long getHash(int version) {
    return KeyHash.of(KeyHash.FACT, "quote/" + version);
  }

  private static FactStore reloadStore(FactStore store) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (var snapshot = store.captureSnapshot()) {
      snapshot.writeTo(output);
    }
    return FactStore.readSnapshot(
        new ByteArrayInputStream(output.toByteArray()), new EvidenceTable(), new TestNoticeLog());
  }
}
