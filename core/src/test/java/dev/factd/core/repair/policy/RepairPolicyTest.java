package dev.factd.core.repair.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairPolicyTest {
  private static final long MILLISECOND = 1_000_000;

  private static final class TestRepair implements Repair {
    boolean isQueued = true;
    boolean isAwaited;
    boolean isExpedited;
    boolean isRequested;
    boolean isInStorm = true;
    int flowWeight = 1;
    boolean hasReceivedInputs;
    boolean isRetry;
    boolean isChurning;
    long flowId;
    int readLevel;
    int depth;
    long staleRevision;
    long computeNanos = MILLISECOND;

    @Override
    public boolean isQueued() {
      return isQueued;
    }

    @Override
    public boolean isAwaited() {
      return isAwaited;
    }

    @Override
    public boolean isExpedited() {
      return isExpedited;
    }

    @Override
    public boolean isRequested() {
      return isRequested;
    }

    @Override
    public boolean isInStorm() {
      return isInStorm;
    }

    @Override
    public int getFlowWeight() {
      return flowWeight;
    }

    @Override
    public boolean hasReceivedInputs() {
      return hasReceivedInputs;
    }

    @Override
    public boolean isRetry() {
      return isRetry;
    }

    @Override
    public boolean isChurning() {
      return isChurning;
    }

    @Override
    public long getFlowId() {
      return flowId;
    }

    @Override
    public int getReadLevel() {
      return readLevel;
    }

    @Override
    public int getDepth() {
      return depth;
    }

    @Override
    public long getStaleRevision() {
      return staleRevision;
    }

    @Override
    public byte getInputHashBucket() {
      return 0;
    }
  }

  private final RepairPolicy<TestRepair> policy = new RepairPolicy<>(2);

  @Test
  void flowsShareSlotTimeAndNotTurns() {
    addRepairs(100, 1, repair -> repair.computeNanos = 500 * MILLISECOND);
    addRepairs(10_000, 2, _ -> {});
    assertThat(startRepairs(5_010)).filteredOn(repair -> repair.flowId == 1).hasSize(10);
  }

  @Test
  void newFlowStartsAtOnceWithoutCreditForItsAbsence() {
    addRepairs(1_000, 1, _ -> {});
    startRepairs(500);
    addRepairs(1_000, 2, _ -> {});
    List<TestRepair> started = startRepairs(101);
    assertThat(started.getFirst().flowId).isEqualTo(2);
    assertThat(started).filteredOn(repair -> repair.flowId == 1).hasSize(50);
  }

  @Test
  void changeGetsTwoThirdsBesideAnyNumberOfChurningKeys() {
    IntStream.range(1, 50).forEach(id -> addRepairs(100, id, repair -> repair.isChurning = true));
    addRepairs(1_000, 0, _ -> {});
    assertThat(startRepairs(900)).filteredOn(repair -> repair.flowId == 0).hasSize(600);
  }

  @Test
  void stormGetsAFifthBesideAnyNumberOfSmallChanges() {
    IntStream.range(1, 2_000).forEach(id -> addRepair(id, repair -> repair.isInStorm = false));
    addRepairs(1_000, 0, _ -> {});
    assertThat(startRepairs(1_000)).filteredOn(repair -> repair.flowId == 0).hasSize(200);
  }

  @Test
  void smallChangeOvertakesAnyNumberOfStorms() {
    IntStream.range(1, 200).forEach(id -> addRepairs(100, id, _ -> {}));
    startRepairs(1_000);
    addRepairs(20, 0, repair -> repair.isInStorm = false);
    assertThat(startRepairs(26)).filteredOn(repair -> repair.flowId == 0).hasSize(20);
  }

  @Test
  void requestedFactsComeFirstInTheirStormInOrderOfDepth() {
    addRepairs(100, 0, repair -> repair.readLevel = Repair.MAX_READ_LEVEL);
    List.of(2, 1).forEach(depth -> addRequestedRepairs(100, depth));

    assertThat(startRepairs(100)).allMatch(repair -> repair.isRequested && repair.depth == 1);
    assertThat(startRepairs(100)).allMatch(repair -> repair.isRequested && repair.depth == 2);
  }

  @Test
  void requestedFactsGetThreeSeventhsBesideAnyNumberOfSmallChanges() {
    IntStream.range(1, 2_000).forEach(id -> addRepair(id, repair -> repair.isInStorm = false));
    addRequestedRepairs(1_000, 1);

    assertThat(startRepairs(700).stream().filter(repair -> repair.isRequested).count())
        .isBetween(299L, 301L);
  }

  @Test
  void requestedFactsGetTheShareOfTheirStormBesideOlderStorms() {
    IntStream.range(1, 10).forEach(id -> addRepairs(100, id, _ -> {}));
    addRepairs(100, 0, _ -> {});
    addRequestedRepairs(100, 1);

    assertThat(startRepairs(150)).filteredOn(repair -> repair.isRequested).hasSize(15);
  }

  private void addRequestedRepairs(int repairCount, int depth) {
    addRepairs(
        repairCount,
        0,
        repair -> {
          repair.isRequested = true;
          repair.isExpedited = true;
          repair.depth = depth;
        });
  }

  @Test
  void firstRepairsOfAStormLeaveTheBacklogOfSmallChanges() {
    IntStream.range(1, 2_000).forEach(id -> addRepair(id, repair -> repair.isInStorm = false));
    TestRepair first = addRepair(0, repair -> repair.isInStorm = false);
    first.isInStorm = true;
    TestRepair second = addRepair(0, _ -> {});
    assertThat(startRepairs(10)).contains(first, second);
  }

  @Test
  void flowsShareTheirClassByWeight() {
    addRepairs(1_000, 1, _ -> {});
    addRepairs(1_000, 2, repair -> repair.flowWeight = 4);

    assertThat(startRepairs(500)).filteredOn(repair -> repair.flowId == 1).hasSize(100);
  }

  @Test
  void retriesGetAFifthBesideAChange() {
    addRepairs(1_000, 1, repair -> repair.isRetry = true);
    addRepairs(1_000, 1, _ -> {});
    assertThat(startRepairs(500)).filteredOn(repair -> repair.isRetry).hasSize(100);
  }

  @Test
  void awaitedRepairsLeaveAnEighthToTheirChange() {
    addRepairs(1_000, 1, _ -> {});
    addRepairs(1_000, 1, repair -> repair.isAwaited = true);
    assertThat(startRepairs(800)).filteredOn(repair -> !repair.isAwaited).hasSize(100);
  }

  @Test
  void awaitedRepairsKeepTheirShareBesideAllKindsOfChanges() {
    addRepairs(1_000, 1, _ -> {});
    addRepairs(1_000, 1, repair -> repair.isRequested = true);
    addRepairs(1_000, 2, repair -> repair.isInStorm = false);
    addRepairs(1_000, 1, repair -> repair.isAwaited = true);

    assertThat(startRepairs(800)).filteredOn(repair -> !repair.isAwaited).hasSize(100);
  }

  @Test
  void priorityEndsWithTheLastWaiter() {
    TestRepair older = addRepair(1, _ -> {});
    TestRepair abandoned = addRepair(1, repair -> repair.isAwaited = true);
    abandoned.isAwaited = false;
    policy.addRepair(abandoned);
    assertThat(startRepairs(3)).containsExactly(older, abandoned);
  }

  @Test
  void newWaitersOvertakeThoseOfAnEarlierEpoch() {
    addRepairs(10, 1, repair -> repair.isAwaited = true);
    IntStream.range(0, RepairPolicy.INTERVALS_PER_EPOCH).forEach(_ -> policy.startInterval(2));
    TestRepair newest = addRepair(1, repair -> repair.isAwaited = true);
    assertThat(startRepairs(1)).containsExactly(newest);
  }

  @Test
  void changeGoesByExpeditionThenReadCountThenDepth() {
    TestRepair deep = addRepair(1, repair -> repair.depth = 3);
    TestRepair shallow = addRepair(1, repair -> repair.depth = 1);
    TestRepair read = addRepair(1, repair -> repair.readLevel = 1);
    TestRepair popular = addRepair(1, repair -> repair.readLevel = 5);
    TestRepair input = addRepair(1, repair -> repair.isExpedited = true);
    assertThat(startRepairs(6)).containsExactly(input, popular, read, shallow, deep);
  }

  @Test
  void repairWhoseInputsHaveArrivedPrecedesTheInputsOfOthers() {
    addRepairs(10, 1, repair -> repair.isExpedited = true);
    TestRepair dependent =
        addRepair(
            1,
            repair -> {
              repair.isExpedited = true;
              repair.hasReceivedInputs = true;
            });

    assertThat(startRepairs(1)).containsExactly(dependent);
  }

  @Test
  void churnStarvesNeitherOldNorPopularFacts() {
    addRepairs(
        1_000,
        1,
        repair -> {
          repair.isChurning = true;
          repair.staleRevision = 2;
          repair.readLevel = RepairPolicy.POPULAR_READ_LEVEL;
        });
    addRepairs(1_000, 1, repair -> repair.isChurning = true);
    assertThat(startRepairs(300)).filteredOn(repair -> repair.readLevel > 0).hasSize(100);
  }

  @Test
  void flowAtItsWaitLimitStartsOnlyExpeditedRepairs() {
    addRepairs(10, 1, _ -> {});
    for (int count = 0; count < 2; count++) {
      policy.peekRepair().isQueued = false;
      policy.recordWait();
    }
    assertThat(policy.peekRepair()).isNull();
    TestRepair expedited = addRepair(1, repair -> repair.isExpedited = true);
    TestRepair other = addRepair(2, _ -> {});
    assertThat(startRepairs(20)).containsExactly(expedited, other);
    policy.startInterval(2);
    assertThat(startRepairs(20)).hasSize(8);
  }

  @Test
  void pausedFlowResumesInTheNextInterval() {
    TestRepair paused = addRepair(1, _ -> {});
    TestRepair other = addRepair(2, _ -> {});
    assertThat(policy.peekRepair()).isEqualTo(paused);
    policy.pauseFlow();
    assertThat(startRepairs(2)).containsExactly(other);
    policy.startInterval(2);
    assertThat(startRepairs(2)).containsExactly(paused);
  }

  private TestRepair addRepair(long flowId, Consumer<TestRepair> initializer) {
    TestRepair repair = new TestRepair();
    repair.flowId = flowId;
    initializer.accept(repair);
    policy.addRepair(repair);
    return repair;
  }

  private void addRepairs(int count, long flowId, Consumer<TestRepair> initializer) {
    IntStream.range(0, count).forEach(_ -> addRepair(flowId, initializer));
  }

  private List<TestRepair> startRepairs(int maxCount) {
    List<TestRepair> started = new ArrayList<>();
    for (TestRepair repair; started.size() < maxCount && (repair = policy.peekRepair()) != null; ) {
      policy.recordStart(repair.computeNanos);
      repair.isQueued = false;
      started.add(repair);
    }
    return started;
  }
}
