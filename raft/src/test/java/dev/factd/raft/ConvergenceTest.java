package dev.factd.raft;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs {@link FaultSchedule} on real files and sockets, which the simulation replaces. */
class ConvergenceTest {
  private static final int ROUND_COUNT = 6;

  @TempDir Path directory;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("raft.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void membersConvergeAfterOverlappingFaults(long seed) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.groupId = (int) (seed % 2); // The root group has its own disk threads.
      FaultSchedule schedule = new FaultSchedule(cluster, seed);
      try {
        schedule.startCluster();
        for (int round = 0; round < ROUND_COUNT; round++) {
          schedule.runRound();
        }
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed + " failed after:\n" + schedule.describeState(), e);
      }
    }
  }
}
