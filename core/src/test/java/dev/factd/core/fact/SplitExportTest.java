package dev.factd.core.fact;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.Members;
import dev.factd.core.index.ChangeQueue;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.StoppedLoop;
import dev.factd.core.shard.ShardHost;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.SplitCursor;
import dev.factd.core.wire.SplitPart;
import dev.factd.protocol.Definition;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.ShardMap;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SplitExportTest {
  private static final ShardMap MAP = new ShardMap(1, 2);
  private static final long EPOCH = 1_000_000;

  @Test
  void recoveryEpochDuringAnImportSkipsNoNoticeAndReusesNoVersion() {
    // The parent has started a slightly earlier epoch, and has a subscription from after it.
    NoticeBatch.Builder notices = NoticeBatch.newBuilder().setLastVersion(EPOCH - 80);
    LongStream.rangeClosed(EPOCH - 99, EPOCH - 80)
        .forEach(
            version -> notices.addNoticesBuilder().setKey("quote/" + version).setVersion(version));
    List<Notice> movedNotices =
        notices.getNoticesList().stream()
            .filter(notice -> MAP.getShard(notice.getKey()) == 1)
            .toList();
    FactStore child = createChildAfterEpoch();

    importParts(createFrozenParent(notices.build()), child);

    assertThat(child.getOutbox().readBatchAfter(0).decode().getNoticesList())
        .isNotEmpty()
        .isEqualTo(movedNotices);
    assertThat(child.getOutbox().getLastVersion()).isEqualTo(EPOCH);
  }

  @Test
  void epochThatOnlyTheChildHasInterruptsOnlyItsSubscriptions() {
    FactStore parent = createFrozenParent(NoticeBatch.getDefaultInstance());
    FactStore child = createChildAfterEpoch();

    importParts(parent, child);

    assertThat(child.getOutbox().needsResynchronization("cache")).isTrue();
    assertThat(child.getOutbox().getLastVersion()).isEqualTo(EPOCH);
    assertThat(parent.getOutbox().getSubscriptions()).containsKey("cache");
  }

  @Test
  void importFromARecoveredParentKeepsNoWordOrFactOfTheLostFreeze() {
    FactStore child = createChildAfterEpoch();
    FactStore lostParent = createFrozenParent("lost/", 0);
    SplitCursor cursor = SplitExport.createFirstCursor(1, child, EPOCH);
    while (cursor.getPhase() != SplitCursor.Phase.PHASE_COMPLETION) {
      cursor = importPart(lostParent, child, cursor).getNext();
    }
    assertThat(listKeys(child)).isNotEmpty();
    FactStore parent = createFrozenParent("kept/", EPOCH);

    assertThat(SplitExport.createPart(parent, 2, cursor).getIsCursorObsolete()).isTrue();
    importParts(parent, child);

    assertThat(listKeys(child))
        .containsExactlyInAnyOrderElementsOf(
            listKeys(parent).stream().filter(key -> MAP.getShard(key) == 1).toList());
  }

  @Test
  void importFromARecoveredParentInterruptsTheSubscriptionsOfAnEarlierAttempt() {
    FactStore parent = createFrozenParent(NoticeBatch.getDefaultInstance());
    FactStore child = createChildAfterEpoch();
    importPart(parent, child, SplitExport.createFirstCursor(1, child, EPOCH));
    assertThat(child.getOutbox().getSubscriptions()).containsKey("cache");
    parent.startEpoch(EPOCH);

    importParts(parent, child);

    assertThat(child.getOutbox().needsResynchronization("cache")).isTrue();
  }

  @Test
  void importKeepsNoInterruptedSubscriptionThatTheParentHasDeleted() {
    FactStore parent = createFrozenParent(NoticeBatch.getDefaultInstance());
    parent.startEpoch(EPOCH);
    FactStore child = createChildAfterEpoch();
    importPart(parent, child, SplitExport.createFirstCursor(1, child, EPOCH));
    assertThat(child.getOutbox().getUnsynchronizedNames()).containsExactly("cache");
    parent.getOutbox().unsubscribe("cache", 2);

    importParts(parent, child);

    assertThat(child.getOutbox().getUnsynchronizedNames()).isEmpty();
  }

  @Test
  void recoveredParentOfAPendingShardServesNoneOfItsKeys() {
    SplitState split = createShardAfterEpoch(0).getSplitState();

    assertThat(split.handoff()).isEqualTo(SplitState.Handoff.FROZEN);
    assertThat(split.map()).isEqualTo(MAP);
  }

  private static List<String> listKeys(FactStore store) {
    return store
        .getTable()
        .collectAll()
        .longStream()
        .mapToObj(hash -> store.getCopy(hash).getKeyText())
        .toList();
  }

  private static FactStore createFrozenParent(String keyPrefix, long lastVersion) {
    FactStore parent = new FactStore(new EvidenceTable(), new TestNoticeLog());
    ShardEntry entry = new ShardEntry();
    entry.begin(1, 1);
    RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, entry::addWord);
    for (int index = 0; index < 200; index++) {
      String key = keyPrefix + index;
      long hash = KeyHash.of(KeyHash.FACT, key);
      Definition definition = Definition.newBuilder().setKey(key).setFunction("price").build();
      entry.putFact(hash, encoder.create(hash, definition, 0));
    }
    entry.setSplitState(SplitState.NONE.freezeChild(0, MAP, lastVersion));
    ShardEntry.apply(entry.takeBytes(), 1, parent);
    return parent;
  }

  private static FactStore createFrozenParent(NoticeBatch notices) {
    FactStore parent = new FactStore(new EvidenceTable(), new TestNoticeLog());
    ShardEntry entry = new ShardEntry();
    entry.begin(1, 1);
    entry.subscribe("cache", "", 1, false);
    entry.addNotices(notices);
    entry.setSplitState(SplitState.NONE.freezeChild(0, MAP, notices.getLastVersion()));
    ShardEntry.apply(entry.takeBytes(), 1, parent);
    return parent;
  }

  private static FactStore createChildAfterEpoch() {
    return createShardAfterEpoch(1);
  }

  private static FactStore createShardAfterEpoch(int shard) {
    ShardHost host =
        Reflection.newProxy(
            ShardHost.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "getEvidence" -> new EvidenceTable();
                  case "getChanges" -> new ChangeQueue();
                  case "createNoticeLog" -> new TestNoticeLog();
                  case "getPlannedShardMap" -> MAP;
                  case "getShardMap" -> MAP.withShardCount(1);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    CommittedMembers members = CommittedMembers.createFounding(new Members(List.of(0), List.of()));
    ShardReplica replica = new ShardReplica(shard, members, host, new StoppedLoop(), 0);
    replica.startEpoch(EPOCH);
    replica.onCaughtUp();
    return replica.getStore();
  }

  private static void importParts(FactStore parent, FactStore child) {
    SplitPart part =
        SplitPart.newBuilder().setNext(SplitExport.createFirstCursor(1, child, EPOCH)).build();
    while (part.hasNext()) {
      part = importPart(parent, child, part.getNext());
    }
  }

  private static SplitPart importPart(FactStore parent, FactStore child, SplitCursor cursor) {
    SplitPart part = SplitExport.createPart(parent, 2, cursor);
    ShardEntry entry = new ShardEntry();
    entry.begin(EPOCH, child.getLastOrdinal(EPOCH) + 1);
    entry.addOperations(part.getOperations().toByteArray());
    ShardEntry.apply(entry.takeBytes(), EPOCH, child);
    return part;
  }
}
