package dev.factd.consensus.rejoin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.consensus.rejoin.RejoinSimulation.Envelope;
import dev.factd.consensus.rejoin.RejoinSimulation.Violation;
import dev.factd.consensus.rejoin.SimulatedReplica.AppendRequest;
import dev.factd.consensus.rejoin.SimulatedReplica.DiskImage;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RejoinSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("rejoin.seedCount", 1_000);
  private static final int PHASE_COUNT = 200;
  private static final int RECOVERY_TICKS = 3 * Rejoin.ROUND_TIMEOUT_TICKS;

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0", "3, 0", "3, 2", "4, 0", "5, 0", "5, 1"})
  void keepsInvariantsAndRecovers(int voterCount, int learnerCount) {
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(
            seed ->
                assertThatCode(() -> runSeed(seed, voterCount, learnerCount, Defect.NONE))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException());
  }

  @ParameterizedTest
  @CsvSource({
    "TRUSTS_DISK, 3",
    "FORGETS_TERM, 3",
    "VOTES_FOR_ANY_LOG, 3",
    "CAMPAIGNS_EARLY, 3",
    "IGNORES_FENCES, 5",
    "COUNTS_UNRESTORED_REPLIES, 5"
  })
  void detectsDefect(Defect defect, int voterCount) {
    assertThatThrownBy(
            () -> LongStream.range(0, 20_000).forEach(seed -> runSeed(seed, voterCount, 0, defect)))
        .isInstanceOf(Violation.class);
  }

  @Test
  void voteThatWasForgottenElectsNoSecondLeader() {
    assertThatThrownBy(() -> runForgottenVote(Defect.IGNORES_FENCES))
        .isInstanceOf(Violation.class)
        .hasMessage("a term has one leader");
    runForgottenVote(Defect.NONE).runUntilRecovered();
  }

  @Test
  void acknowledgementThatWasForgottenCommitsNothing() {
    assertThatThrownBy(() -> runForgottenAcknowledgement(Defect.IGNORES_FENCES))
        .isInstanceOf(Violation.class);
    runForgottenAcknowledgement(Defect.NONE).runUntilRecovered();
  }

  /** Node 3 replies before it gets the entry, and the leader after it has lost its own disk. */
  @Test
  void secondRoundFindsEntryThatMovedBetweenReplies() {
    RejoinSimulation simulation = startWithLeaderZero(Defect.NONE);
    simulation.replicas.get(0).appendEntry();
    deliverAmong(simulation, 0, 1);
    simulation.restartReplica(1, DiskImage.EMPTY);
    simulation.runTicks(selectNodes(1, 2, 3, 4), 1);
    deliverAmong(simulation, 0, 3);
    int commitCount = simulation.committedEntries.size();
    simulation.restartReplica(0, DiskImage.EMPTY);
    simulation.runTicks(envelope -> !(envelope.message() instanceof AppendRequest), 1);

    simulation.replicas.get(2).startElection();
    deliverAmong(simulation, 1, 2, 4);
    assertThat(simulation.replicas.get(2).isLeader()).isFalse();
    assertThat(simulation.replicas.get(3).readDisk().log()).hasSize(commitCount);
    simulation.runUntilRecovered();
  }

  @Test
  void replyCountsOnlyAfterItsSenderHasStoredTheIncarnation() {
    RejoinSimulation simulation = new RejoinSimulation(0, 3, 0, Defect.NONE);
    simulation.runUntilRecovered();
    simulation.restartReplica(1, simulation.replicas.get(1).readDisk());
    SimulatedReplica restarted = simulation.replicas.get(1);
    restarted.peersWithoutIncarnation.add(2);

    simulation.runTicks(_ -> true, RECOVERY_TICKS);
    assertThat(restarted.rejoin.isRestored()).isFalse();

    restarted.peersWithoutIncarnation.clear();
    simulation.runTicks(_ -> true, 1);
    assertThat(restarted.rejoin.isRestored()).isTrue();
  }

  @Test
  void roundsAreRepeatedWhileProcessesAreFenced() {
    RejoinSimulation simulation = new RejoinSimulation(0, 3, 0, Defect.NONE);
    simulation.runUntilRecovered();
    simulation.restartReplica(1, simulation.replicas.get(1).readDisk());
    SimulatedReplica restarted = simulation.replicas.get(1);

    restarted.rejoin.onTick();
    for (int messageCount = 0; messageCount < 100; messageCount++) {
      restarted.fenceCount++;
      simulation.deliverMessages(_ -> true, 1);
    }
    assertThat(restarted.rejoin.isRestored()).isFalse();

    simulation.runTicks(_ -> true, 1);
    assertThat(restarted.rejoin.isRestored()).isTrue();
  }

  @Test
  void fiveVotersRejoinWhileOneIsUnreachable() {
    RejoinSimulation simulation = startWithLeaderZero(Defect.NONE);
    simulation.restartReplica(1, DiskImage.EMPTY);
    simulation.runTicks(selectNodes(0, 1, 2, 3), RECOVERY_TICKS);
    for (int round = 0; round < 2; round++) {
      simulation.replicas.get(0).appendEntry();
      deliverAmong(simulation, 0, 1, 2, 3);
    }
    assertThat(simulation.replicas.get(1).isCaughtUp()).isTrue();
    assertThat(simulation.replicas.get(0).isLeader()).isTrue();
  }

  @Test
  void votersWithEmptyDisksStartNoNewLogBesideALearnerWithData() {
    RejoinSimulation simulation = new RejoinSimulation(0, 3, 1, Defect.NONE);
    simulation.runUntilRecovered();
    for (int voter = 0; voter < 3; voter++) {
      simulation.restartReplica(voter, DiskImage.EMPTY);
    }
    Rejoin rejoin = simulation.replicas.get(0).rejoin;

    simulation.runTicks(selectNodes(0, 1, 2), RECOVERY_TICKS + 1);
    assertThat(rejoin.isRestored()).isFalse();
    assertThat(rejoin.describeWait()).contains("nodes [3] to confirm that the cluster is new");

    simulation.runTicks(selectNodes(0, 1, 2, 3), RECOVERY_TICKS);
    assertThat(rejoin.isRestored()).isFalse();
    assertThat(rejoin.describeWait()).contains("another node has data");
  }

  private static RejoinSimulation runForgottenVote(Defect defect) {
    RejoinSimulation simulation = startWithLeaderZero(defect);
    DiskImage oldDisk = simulation.replicas.get(1).readDisk();
    simulation.replicas.get(4).startElection();
    deliverAmong(simulation, 1, 4);
    simulation.restartReplica(1, oldDisk);
    simulation.runTicks(selectNodes(0, 1, 2, 3), RECOVERY_TICKS);
    deliverAmong(simulation, 3, 4);
    simulation.replicas.get(2).startElection();
    deliverAmong(simulation, 0, 1, 2);
    return simulation;
  }

  private static RejoinSimulation runForgottenAcknowledgement(Defect defect) {
    RejoinSimulation simulation = startWithLeaderZero(defect);
    simulation.replicas.get(0).appendEntry();
    deliverAmong(simulation, 0, 1);
    simulation.restartReplica(1, DiskImage.EMPTY);
    simulation.runTicks(selectNodes(1, 2, 3, 4), RECOVERY_TICKS);
    deliverAmong(simulation, 0, 3);
    simulation.replicas.get(2).startElection();
    deliverAmong(simulation, 1, 2, 4);
    return simulation;
  }

  private static RejoinSimulation startWithLeaderZero(Defect defect) {
    RejoinSimulation simulation = new RejoinSimulation(0, 5, 0, defect);
    simulation.runTicks(_ -> true, RECOVERY_TICKS);
    simulation.runUntilRecovered();
    assertThat(simulation.replicas.get(0).isLeader()).isTrue();
    return simulation;
  }

  private static void deliverAmong(RejoinSimulation simulation, Integer... nodeIds) {
    simulation.deliverMessages(selectNodes(nodeIds), Integer.MAX_VALUE);
  }

  private static Predicate<Envelope> selectNodes(Integer... nodeIds) {
    Set<Integer> nodes = Set.of(nodeIds);
    return envelope -> nodes.contains(envelope.senderId()) && nodes.contains(envelope.receiverId());
  }

  private static void runSeed(long seed, int voterCount, int learnerCount, Defect defect) {
    RejoinSimulation simulation = new RejoinSimulation(seed, voterCount, learnerCount, defect);
    simulation.runWithFaults(PHASE_COUNT);
    simulation.runUntilRecovered();
  }
}
