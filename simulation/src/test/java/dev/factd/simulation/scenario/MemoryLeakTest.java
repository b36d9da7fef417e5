package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.ShardStatus;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** With constant data, ten times as many writes need no more memory. */
class MemoryLeakTest {
  private static final Key RATE = Key.ofEvidence("rate");
  private static final int CHAIN_COUNT = 16;
  private static final int CHAIN_LENGTH = 30;

  @Test
  void chainsOfWideClosuresKeepTheirSizeWhileARateChanges() {
    try (TestCluster context = new TestCluster(1, 2)) {
      List<String> lastKeys = defineChains(context);

      assertLevelMemory(
          context,
          count -> {
            context.putEvidence("rate", count);
            lastKeys.forEach(context::waitUntilValid);
          });
    }
  }

  @Test
  void chainsOfWideClosuresKeepTheirSizeWhileSweepsDropTheirInvalidations() {
    try (TestCluster context = new TestCluster(2, 2, 1 << 30, 20)) {
      List<String> lastKeys = defineChains(context);

      assertLevelMemory(
          context,
          _ -> {
            context.writeChange(Change.newBuilder().setInvalidateFact("opening").build());
            lastKeys.forEach(context::waitUntilValid);
          });
    }
  }

  /** Each segment exceeds 8 KiB, so the table's size is exact. */
  @Test
  void segmentsThatOnlyASweptTombstoneMadeStaleAreDroppedByTheNextLeader() {
    try (TestCluster context = new TestCluster(5, 1, 1 << 30, 100)) {
      List<Key> rows = createRows(1_000).toList();
      context.defineFact("total", TestCluster.createProgram(10, 0, rows.toArray(Key[]::new)), rows);
      long byteCount = commitAndMeasure(context, TestCluster.SHARD_LEADER);
      context.writeChange(Change.newBuilder().setInvalidateFact("total").build());
      context.runFor(2_000);
      assertThat(context.getStatus(0).getTombstoneCount()).isZero();

      context.electLeader(TestCluster.SHARD_GROUP, 1);

      assertThat(commitAndMeasure(context, 1) - byteCount).isLessThan(1_000);
    }
  }

  @Test
  void dependentsOfAFailedInputKeepTheirSizeWhileARateChanges() {
    try (TestCluster context = new TestCluster(3, 2)) {
      context.putEvidence("row/last", 7);
      List<Program.Step> steps = new ArrayList<>();
      createRows(200).forEach(row -> steps.add(new Program.Read(row)));
      steps.add(new Program.FailIf(Key.ofEvidence("row/last"), 7));
      context.defineFact("tax", new Program(TestCluster.FUNCTION, steps, 10, 0));
      for (int index = 0; index < 300; index++) {
        context.defineFact("quote/" + index, RATE, Key.ofFact("tax"));
      }
      context.startWorker();
      context.waitForStatus("quote/299", FACT_STATUS_FAILED);

      assertLevelMemory(
          context,
          count -> {
            context.putEvidence("rate", count);
            context.runFor(300);
          });
    }
  }

  @Test
  void factsThatFailAlikeShareTheirMessage() {
    try (TestCluster context = new TestCluster(4)) {
      context.putEvidence("rate", 7);
      Program program =
          new Program(TestCluster.FUNCTION, List.of(new Program.FailIf(RATE, 7)), 10, 0);
      context.defineFact("quote/1", program);
      context.defineFact("quote/2", program);
      context.startWorker();
      context.waitForStatus("quote/1", FACT_STATUS_FAILED);
      context.waitForStatus("quote/2", FACT_STATUS_FAILED);

      // The simulation passes the leader's strings on without encoding them.
      assertThat(context.explainFact("quote/1").getFailureMessage())
          .isNotEmpty()
          .isSameAs(context.explainFact("quote/2").getFailureMessage());
    }
  }

  /** The count is the size of the leader's set of such tasks. */
  @Test
  void leaderKeepsNoEndedTaskOfAReaderOfAnUndefinedFact() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineFact("quote", Key.ofFact("undefined"));
      context.startWorker();

      for (int count = 0; count < 5; count++) {
        context.redefineFact("quote");
        context.runFor(500);
      }

      assertThat(HeapBudgetTest.getLeaderStatus(context).getUndefinedInputCount()).isEqualTo(1);
    }
  }

  /** Commits one fact, and returns the size of a follower's tables. */
  private static long commitAndMeasure(TestCluster context, int leaderId) {
    ManualWorker worker = new ManualWorker(context, leaderId);
    worker.commitJob(worker.takeJob());
    worker.close();
    context.runFor(500);
    return context.getStatus(0).getShards(0).getMemoryBytes();
  }

  /** Returns the last key of each chain. A fact reads its predecessor and 41 evidence keys. */
  private static List<String> defineChains(TestCluster context) {
    context.defineFact("opening", RATE);
    List<String> lastKeys = new ArrayList<>();
    for (int chain = 0; chain < CHAIN_COUNT; chain++) {
      String key = "opening";
      for (int index = 0; index < CHAIN_LENGTH; index++) {
        List<Key> inputs = Stream.concat(Stream.of(Key.ofFact(key)), createRows(41)).toList();
        key = "balance/" + chain + "/" + index;
        context.defineFact(
            key,
            TestCluster.createProgram(Integer.MAX_VALUE, 0, inputs.toArray(Key[]::new)),
            inputs);
      }
      lastKeys.add(key);
    }
    context.startWorker();
    return lastKeys;
  }

  private static Stream<Key> createRows(int count) {
    return IntStream.range(0, count).mapToObj(index -> Key.ofEvidence("row/" + index));
  }

  private static void assertLevelMemory(TestCluster context, IntConsumer writer) {
    IntStream.range(0, 2).forEach(writer);
    long followerBytes = sumMemoryBytes(context, false);
    long leaderBytes = sumMemoryBytes(context, true);

    IntStream.range(2, 20).forEach(writer);

    // Longer versions move records to other cell sizes, each of which takes a page.
    assertThat(sumMemoryBytes(context, false))
        .as("followers")
        .isLessThan(followerBytes + 2_000_000);
    // An index keeps up to 100,000 obsolete postings of 8 bytes.
    assertThat(sumMemoryBytes(context, true)).as("leaders").isLessThan(leaderBytes + 4_000_000);
  }

  private static long sumMemoryBytes(TestCluster context, boolean isLeader) {
    return IntStream.range(0, 3)
        .boxed()
        .flatMap(nodeId -> context.getStatus(nodeId).getShardsList().stream())
        .filter(shard -> shard.hasLeader() == isLeader)
        .mapToLong(ShardStatus::getMemoryBytes)
        .sum();
  }
}
