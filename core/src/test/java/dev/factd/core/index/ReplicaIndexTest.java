package dev.factd.core.index;

import static dev.factd.core.root.TestEvidence.changeKey;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.api.EventLoop;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.Dictionary;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.fact.ShardEntry;
import dev.factd.core.fact.TestCommit;
import dev.factd.core.fact.TestNoticeLog;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.LongTable;
import dev.factd.protocol.Definition;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ReplicaIndexTest {
  private static final int FACT_COUNT = 300;
  private static final int EVIDENCE_COUNT = 40;

  @Property(tries = 100, seed = "1")
  void newLeaderFindsEveryStaleFactWhateverTheDelays(@ForAll long seed) {
    Follower follower = new Follower(seed);
    for (int step = 1; step <= 6_000; step++) {
      follower.runRandomAction();
      if (step % 300 == 0) {
        follower.completePass();
        LongSet candidates = follower.listIndexedStaleFacts();
        follower.index.collectUnsearchedKeys(follower.keys);
        candidates.addAll(follower.searchKeys());
        assertThat(follower.listStaleFacts()).allMatch(hash -> candidates.contains((long) hash));
      }
    }

    for (int step = 0; step < 1_000; step++) {
      Follower.runNext(follower.timers);
      follower.completePass();
      Follower.runNext(follower.tasks);
    }
    assertThat(follower.listStaleFacts()).hasSameElementsAs(follower.listIndexedStaleFacts());
  }

  @Test
  void repairedChangeIsNotSearched() {
    Follower follower = new Follower(1);
    follower.completePass();
    follower.changes.addRevision(1, new long[] {4});
    follower.changes.addRevision(2, new long[] {8});

    follower.index.onRepairedRevision(1);

    assertThat(follower.index.collectUnsearchedKeys(follower.keys)).isEqualTo(2);
    assertThat(follower.keys.toLongArray()).containsExactly(8);
  }

  @Test
  void preparedIndexListsTheStaleFactsWithoutAPass() {
    Follower follower = new Follower(1);
    follower.storeCommits(20_000);
    follower.writeKey(Follower.getHash(KeyHash.EVIDENCE, 10));
    follower.writeKey(Follower.getHash(KeyHash.FACT, 1));
    follower.writeKey(Follower.getHash(KeyHash.EVIDENCE, 11));
    follower.restartIndex(Integer.MAX_VALUE);

    follower.index.start();
    // A pass takes a step for every 64 facts.
    for (int step = 0; step < 10; step++) {
      Follower.runNext(follower.tasks);
    }

    assertThat(follower.index.getCheckedCursor()).isEqualTo(LongTable.TAG_LIMIT);
    assertThat(follower.listStaleFacts())
        .isNotEmpty()
        .hasSameElementsAs(follower.listIndexedStaleFacts());
  }

  /** Both keys have the same prefix, so the search of the first reaches the function's facts. */
  @Test
  void evidenceKeyWithTheNameOfAFunctionDoesNotHideThatFunctionsChange() {
    Follower follower = new Follower(1);
    follower.completePass();
    follower.storeCommits(FACT_COUNT);
    long[] hashes = {Follower.getHash(KeyHash.EVIDENCE, 1), Follower.getHash(KeyHash.FUNCTION, 1)};
    changeKey(follower.evidence, hashes[0]);
    changeKey(follower.evidence, hashes[1]);
    follower.changes.addRevision(follower.evidence.getRevision(), hashes);

    for (int step = 0; step < 100; step++) {
      Follower.runNext(follower.timers);
      Follower.runNext(follower.tasks);
    }

    assertThat(follower.listStaleFacts())
        .hasSizeGreaterThanOrEqualTo(FACT_COUNT / 3)
        .hasSameElementsAs(follower.listIndexedStaleFacts());
  }

  @Test
  void buildWaitsBetweenItsStepsWhileALeaderOfTheNodeIsBusy() {
    Follower follower = new Follower(1);
    follower.storeCommits(2_000);
    follower.restartIndex(0);
    follower.hasBusyLeader = true;

    follower.index.start();

    assertThat(follower.tasks).isEmpty();
    assertThat(follower.index.isBuilt()).isFalse();
    follower.hasBusyLeader = false;
    Follower.runNext(follower.timers);
    while (!follower.tasks.isEmpty()) {
      Follower.runNext(follower.tasks);
    }
    assertThat(follower.index.isBuilt()).isTrue();
  }

  /** A replica that gets its log entries and its revisions with independent delays. */
  private static final class Follower implements EventLoop {
    final EvidenceTable evidence = new EvidenceTable();
    final FactStore store = new FactStore(evidence, new TestNoticeLog());
    final ChangeQueue changes = new ChangeQueue();
    ReplicaIndex index =
        new ReplicaIndex(new StoreIndexer(store), evidence, changes, this, this::isNodeBusy);
    final RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, null);
    final ClosureBuilder builder = new ClosureBuilder();
    final LongList keys = new LongArrayList();
    final Queue<Runnable> logEntries = new ArrayDeque<>();
    final Queue<Runnable> revisions = new ArrayDeque<>();
    final Queue<Runnable> tasks = new ArrayDeque<>();
    final Queue<Runnable> timers = new ArrayDeque<>();
    final SplittableRandom random;
    long ordinal;
    boolean hasBusyLeader;

    Follower(long seed) {
      random = new SplittableRandom(seed);
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      timers.add(task);
    }

    @Override
    public long getNanoTime() {
      return 0;
    }

    @Override
    public long getWallClockMillis() {
      return 0;
    }

    boolean isNodeBusy() {
      return hasBusyLeader;
    }

    void storeCommits(int factCount) {
      for (int fact = 0; fact < factCount; fact++) {
        logCommit(fact);
        while (!logEntries.isEmpty()) {
          runNext(logEntries);
        }
      }
    }

    void runRandomAction() {
      int draw = random.nextInt(1000);
      if (draw < 400) {
        logCommit(random.nextInt(FACT_COUNT));
      } else if (draw < 815) {
        runNext(logEntries);
      } else if (draw < 850) {
        runNext(revisions);
      } else if (draw < 865) {
        writeKey(drawHash(KeyHash.EVIDENCE, EVIDENCE_COUNT));
      } else if (draw < 875) {
        writeKey(drawHash(KeyHash.FACT, FACT_COUNT));
      } else if (draw < 876) {
        writeKey(drawHash(KeyHash.FUNCTION, 3));
      } else if (draw < 885) {
        long hash = drawHash(KeyHash.FACT, FACT_COUNT);
        logEntry(entry -> entry.deleteFact(hash));
      } else if (draw < 886) {
        index.checkAllFacts();
      } else if (draw < 890) {
        index.start();
      } else if (draw < 895) {
        logEntry(entry -> entry.recordRepairedRevision(findRepairedRevision()));
      } else if (draw < 897) {
        restartIndex(random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(8));
      } else if (draw < 899) {
        index.setLateListener(_ -> {});
        index.setLateListener(null);
      } else if (draw < 975) {
        runNext(timers);
      } else {
        runNext(tasks);
      }
    }

    /** The node's queue of changes starts after the present revision. */
    void restartIndex(int idleStepCount) {
      index.stop();
      tasks.clear();
      timers.clear();
      while (!revisions.isEmpty()) {
        runNext(revisions);
      }
      StoreIndexer indexer = new StoreIndexer(store);
      for (int count = 0; count < idleStepCount && indexer.prepareIndex(); count++) {}
      index = new ReplicaIndex(indexer, evidence, changes, this, this::isNodeBusy);
    }

    void completePass() {
      index.start();
      while (!revisions.isEmpty() || index.getCheckedCursor() < LongTable.TAG_LIMIT) {
        runNext(revisions);
        runNext(tasks);
      }
    }

    List<Long> listStaleFacts() {
      LongList hashes = store.getTable().collectAll();
      hashes.removeIf(hash -> store.isCurrent(requireNonNull(store.getCopy(hash))));
      return hashes;
    }

    LongSet listIndexedStaleFacts() {
      LongList hashes = new LongArrayList();
      for (long cursor = 0; cursor < LongTable.TAG_LIMIT; ) {
        cursor = index.collectStaleFacts(cursor, 64, hashes);
      }
      return new LongOpenHashSet(hashes);
    }

    LongList searchKeys() {
      DependentSearch search = index.createSearch(null);
      keys.forEach(search::addKey);
      keys.clear();
      LongList hashes = new LongArrayList();
      LongList batch = new LongArrayList();
      while (!search.isFinished()) {
        search.collectBatch(batch);
        hashes.addAll(batch);
      }
      return hashes;
    }

    /** Later commits in the log were validated earlier, so this replica must check them. */
    private long findRepairedRevision() {
      return listStaleFacts().stream()
          .mapToLong(hash -> requireNonNull(store.getCopy(hash)).getValidatedRevision())
          .min()
          .orElse(evidence.getRevision());
    }

    private void writeKey(long hash) {
      changeKey(evidence, hash);
      long revision = evidence.getRevision();
      revisions.add(() -> changes.addRevision(revision, new long[] {hash}));
    }

    private void logEntry(Consumer<ShardEntry> operation) {
      logEntries.add(
          () -> {
            ShardEntry entry = new ShardEntry();
            entry.begin(1, ++ordinal);
            operation.accept(entry);
            ShardEntry.apply(entry.takeBytes(), 1, store);
          });
    }

    private void logCommit(int fact) {
      if (random.nextInt(5) == 0) {
        builder.addSegment(logSegment());
      }
      long hash = getHash(KeyHash.FACT, fact);
      readKey(hash);
      readKey(getHash(KeyHash.FACT, fact / 2));
      readKey(getHash(KeyHash.FUNCTION, fact % 3));
      readKey(getHash(KeyHash.EVIDENCE, (fact + random.nextInt(5) / 4) % EVIDENCE_COUNT));
      FactRecord record =
          TestCommit.encode(
              encoder,
              encoder.create(hash, Definition.getDefaultInstance(), 0),
              new TestCommit(
                  1,
                  1,
                  1,
                  evidence.getRevision(),
                  1,
                  1,
                  ByteString.EMPTY,
                  builder.takeClosure(),
                  List.of()));
      logEntry(entry -> putCommit(entry, record));
    }

    private long logSegment() {
      readKey(drawHash(KeyHash.EVIDENCE, EVIDENCE_COUNT));
      byte[] encoding = builder.takeBytes();
      long segmentId = KeyHash.of(KeyHash.SEGMENT, encoding);
      logEntry(entry -> entry.addSegment(segmentId, encoding));
      return segmentId;
    }

    private void putCommit(ShardEntry entry, FactRecord record) {
      FactRecord previous = store.getCopy(record.getHash());
      if (previous != null
          && builder.expandClosure(previous).hasSameHashes(builder.expandClosure(record))) {
        entry.putRecommit(record);
      } else {
        entry.putFact(record.getHash(), record);
      }
    }

    private void readKey(long hash) {
      builder.addEntry(hash, evidence.getVersion(hash));
    }

    private long drawHash(int kind, int keyCount) {
      return getHash(kind, random.nextInt(keyCount));
    }

    private static long getHash(int kind, int number) {
      return KeyHash.of(kind, "key/" + number);
    }

    private static void runNext(Queue<Runnable> actions) {
      if (!actions.isEmpty()) {
        actions.remove().run();
      }
    }
  }
}
