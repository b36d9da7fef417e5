package dev.factd.core.repair.index;

import static dev.factd.core.root.TestEvidence.changeKey;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.Dictionary;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.fact.TestNoticeLog;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Definition;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ReplicaIndexTest {
  private static final int FACT_COUNT = 300;
  private static final int EVIDENCE_COUNT = 40;

  @Property(tries = 100, seed = "1")
  void candidatesCoverTheStaleFactsWhateverTheDelays(@ForAll long seed) {
    Follower follower = new Follower(seed);
    for (int step = 0; step < 5_000; step++) {
      follower.runRandomAction();
      if (step % 100 == 0) {
        follower.completeMarks();
        LongSet candidates = follower.collectCandidates();
        assertThat(follower.listStaleFacts()).allMatch(hash -> candidates.contains((long) hash));
      }
    }

    follower.completeMarks();
    for (int step = 0; step < 40; step++) {
      follower.index.pruneCandidates();
    }
    assertThat(follower.listStaleFacts()).hasSameElementsAs(follower.collectCandidates());
  }

  /** A replica that gets its log entries and its revisions with independent delays. */
  private static final class Follower {
    final EvidenceTable evidence = new EvidenceTable();
    final FactStore store = new FactStore(evidence, new TestNoticeLog());
    final ReplicaIndex index = new ReplicaIndex(store, 0);
    final RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, null);
    final ClosureBuilder builder = new ClosureBuilder();
    final Queue<Runnable> logEntries = new ArrayDeque<>();
    final Queue<Runnable> revisions = new ArrayDeque<>();
    final SplittableRandom random;

    Follower(long seed) {
      random = new SplittableRandom(seed);
    }

    void runRandomAction() {
      int draw = random.nextInt(1000);
      if (draw < 300) {
        logCommit(random.nextInt(FACT_COUNT));
      } else if (draw < 620) {
        runNext(logEntries);
      } else if (draw < 700) {
        runNext(revisions);
      } else if (draw < 740) {
        writeKey(drawHash(KeyHash.EVIDENCE, EVIDENCE_COUNT));
      } else if (draw < 760) {
        writeKey(drawHash(KeyHash.FACT, FACT_COUNT));
      } else if (draw < 761) {
        writeKey(drawHash(KeyHash.FUNCTION, 3));
      } else if (draw < 770) {
        logDelete(drawHash(KeyHash.FACT, FACT_COUNT));
      } else if (draw < 780) {
        index.startRebuild();
      } else {
        var _ = index.runStep();
      }
    }

    void completeMarks() {
      while (!revisions.isEmpty() || !index.isComplete()) {
        runNext(revisions);
        var _ = index.runStep();
      }
    }

    List<Long> listStaleFacts() {
      LongList hashes = store.getTable().collectAll();
      hashes.removeIf(hash -> store.isCurrent(requireNonNull(store.getCopy(hash))));
      return hashes;
    }

    LongSet collectCandidates() {
      LongList candidates = new LongArrayList();
      long cursor = 0;
      do {
        cursor = index.collectCandidates(cursor, 64, candidates);
      } while (cursor != 0);
      return new LongOpenHashSet(candidates);
    }

    private void writeKey(long hash) {
      changeKey(evidence, hash);
      long revision = evidence.getRevision();
      revisions.add(() -> index.onRevision(revision, new long[] {hash}));
    }

    private void logDelete(long hash) {
      logEntries.add(
          () -> {
            FactRecord previous = store.getCopy(hash);
            store.getTable().remove(hash);
            index.onFactChange(hash, previous, null);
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
      readKey(getHash(KeyHash.EVIDENCE, fact % EVIDENCE_COUNT));
      FactRecord record =
          encoder.commit(
              encoder.create(hash, Definition.getDefaultInstance(), 0),
              new RecordEncoder.Commit(
                  1,
                  1,
                  1,
                  evidence.getRevision(),
                  1,
                  1,
                  ByteString.EMPTY,
                  builder.takeClosure(),
                  List.of()));
      logEntries.add(() -> applyCommit(record));
    }

    private long logSegment() {
      readKey(drawHash(KeyHash.EVIDENCE, EVIDENCE_COUNT));
      byte[] encoding = builder.takeBytes();
      long segmentId = KeyHash.of(KeyHash.SEGMENT, encoding);
      logEntries.add(
          () -> {
            store.getSegments().getTable().put(segmentId, encoding);
            index.onSegmentChange(segmentId, null, new Closure(encoding, 0));
          });
      return segmentId;
    }

    private void applyCommit(FactRecord record) {
      FactRecord previous = store.getCopy(record.getHash());
      store.getTable().put(record.getHash(), record.getBytes());
      if (previous != null
          && builder.expandClosure(previous).hasSameHashes(builder.expandClosure(record))) {
        index.onRecommit(record.getHash(), record.getValidatedRevision());
      } else {
        index.onFactChange(record.getHash(), previous, record);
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
