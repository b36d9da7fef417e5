package dev.factd.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.Members;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults and membership changes, each with entries in flight. */
class RandomFaultTest {
  private static final int ROUND_COUNT = 12;
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2, 3, 4);

  @TempDir Path directory;

  static Stream<Arguments> listSeedsAndCompactionIntervals() {
    return IntStream.range(0, Integer.getInteger("raft.seedCount", 2))
        .boxed()
        .flatMap(seed -> Stream.of(Arguments.of(seed, 3_600_000), Arguments.of(seed, 10)));
  }

  @ParameterizedTest
  @MethodSource("listSeedsAndCompactionIntervals")
  void keepsEveryCommittedValue(int seed, int compactionIntervalMillis) throws Exception {
    Random random = new Random(seed);
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.settings =
          cluster
              .settings
              .withMinimumSnapshotLogBytes(20_000)
              .withCompactionIntervalMillis(compactionIntervalMillis);
      cluster.knownMembers = new Members(List.of(0, 1, 2), List.of(3, 4));
      cluster.startNodes(0, 1, 2, 3, 4);
      cluster.commitValues(1, 10);
      cluster.waitForConvergence();
      for (int round = 0; round < ROUND_COUNT; round++) {
        int leader = cluster.waitForLeader();
        for (int index = 0; index < 200; index++) {
          cluster.appendValue(leader, cluster.getLeaderTerm(leader), round + "-" + index);
        }
        injectFault(cluster, random, random.nextBoolean() ? leader : random.nextInt(5));
        cluster.commitMarker("end of round " + round);
        cluster.healNetwork();
        cluster.waitForConvergence();
        String prefix = round + "-";
        List<String> survivors =
            cluster.committedValues.stream().filter(value -> value.startsWith(prefix)).toList();
        assertThat(survivors)
            .as("the entries of a term that survive are a prefix of those appended")
            .isEqualTo(IntStream.range(0, survivors.size()).mapToObj(i -> prefix + i).toList());
      }
    }
  }

  private static void injectFault(TestCluster cluster, Random random, int nodeId)
      throws IOException {
    switch (random.nextInt(7)) {
      case 0 -> {
        cluster.crashNodes(nodeId);
        cluster.wipeDisk(nodeId);
        cluster.startNodes(nodeId);
      }
      case 1 -> {
        // The second crash interrupts the start.
        for (int crashCount = 0; crashCount < 2; crashCount++) {
          cluster.crashNodes(nodeId);
          cluster.startNodes(nodeId);
        }
      }
      case 2 -> cluster.isolateNode(nodeId);
      case 3 -> {
        cluster.crashNodes(0, 1, 2, 3, 4);
        cluster.startNodes(0, 1, 2, 3, 4);
      }
      case 4 -> cluster.getNode(nodeId).group().transferLeadership(List.of(random.nextInt(5)));
      default -> {
        List<Integer> nodeIds = new ArrayList<>(NODE_IDS);
        Collections.shuffle(nodeIds, random);
        int voterCount = random.nextInt(3, 6);
        Members target =
            new Members(nodeIds.subList(0, voterCount), nodeIds.subList(voterCount, 5));
        cluster.changeMembers(target);
      }
    }
  }
}
