package dev.factd.transport;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.transport.incarnation.Announcement;
import dev.factd.transport.incarnation.Incarnation;
import dev.factd.transport.incarnation.IncarnationTable;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class IncarnationTableTest {
  private long nextProcessId = 1_000;

  private final class TestProcess implements IncarnationTable.Host {
    final int nodeId;
    final IncarnationTable table;
    final Queue<Runnable> pendingWrites = new ArrayDeque<>();
    Map<Integer, Incarnation> disk;
    boolean isReplaced;

    TestProcess(int nodeId, long clock) {
      this(nodeId, clock, Map.of());
    }

    /** Process ids decrease, so a later process never wins a tie. */
    TestProcess(int nodeId, long clock, Map<Integer, Incarnation> disk) {
      this.nodeId = nodeId;
      this.disk = disk;
      table =
          new IncarnationTable(
              nodeId, new Incarnation(clock, new UUID(nextProcessId--, 1)), disk, this);
    }

    @Override
    public void storeState(Announcement state, Runnable onStored) {
      pendingWrites.add(
          () -> {
            disk = state.incarnations();
            onStored.run();
          });
    }

    @Override
    public void onReplaced() {
      isReplaced = true;
    }

    void finishWrites() {
      while (!pendingWrites.isEmpty()) {
        pendingWrites.remove().run();
      }
    }

    /** Returns whether a message of {@code sender}, which has its node's address, is admitted. */
    boolean receiveFrom(TestProcess sender) {
      Announcement announcement = sender.table.getAnnouncement();
      table.mergeAnnouncement(sender.nodeId, announcement);
      table.recordProcess(sender.nodeId, announcement.sender());
      return table.isAdmitted(sender.nodeId, announcement.sender());
    }

    void connectTo(TestProcess peer) {
      for (int round = 0; round < 3; round++) {
        peer.receiveFrom(this);
        receiveFrom(peer);
        peer.finishWrites();
        finishWrites();
      }
    }
  }

  private final TestProcess node0 = new TestProcess(0, 100);
  private final TestProcess predecessor = new TestProcess(1, 100);

  /** With 20 random bits, about 48 pairs of these processes would count as one process. */
  @Test
  void processesThatStartAtTheSameClockTimeHaveDistinctIds() {
    Random random = new Random(1);

    assertThat(Stream.generate(() -> Incarnation.create(100, random).processId()).limit(10_000))
        .doesNotHaveDuplicates();
  }

  @Test
  void successorCountsOnlyAfterThePeerHasStoredIt() {
    predecessor.connectTo(node0);
    TestProcess successor = new TestProcess(1, 200);

    node0.receiveFrom(successor);
    successor.receiveFrom(node0);
    assertThat(node0.receiveFrom(predecessor)).isFalse();
    assertThat(successor.table.isStoredBy(0)).isFalse();

    node0.finishWrites();
    successor.receiveFrom(node0);
    assertThat(successor.table.isStoredBy(0)).isTrue();
    assertThat(new TestProcess(0, 300, node0.disk).receiveFrom(predecessor)).isFalse();
  }

  @Test
  void nodeWithAnEmptyDiskLearnsAFenceFromAnyMessage() {
    predecessor.connectTo(node0);
    new TestProcess(1, 200).connectTo(node0);
    TestProcess node2 = new TestProcess(2, 300);
    assertThat(node2.receiveFrom(predecessor)).isTrue();
    long fenceCount = node2.table.getFenceCount();

    node2.receiveFrom(node0);

    assertThat(node2.table.getFenceCount()).isGreaterThan(fenceCount);
    assertThat(node2.receiveFrom(predecessor)).isFalse();
  }

  @Test
  void secondCloneOfADiskReplacesTheFirstWithoutAClock() {
    predecessor.connectTo(node0);
    TestProcess firstClone = new TestProcess(1, 0, predecessor.disk);
    TestProcess secondClone = new TestProcess(1, 0, predecessor.disk);
    firstClone.connectTo(node0);
    assertThat(firstClone.table.isStoredBy(0)).isTrue();

    secondClone.connectTo(node0);
    firstClone.connectTo(node0);

    assertThat(secondClone.table.isStoredBy(0)).isTrue();
    assertThat(firstClone.isReplaced).isTrue();
    assertThat(firstClone.receiveFrom(node0)).isFalse();
    assertThat(node0.receiveFrom(firstClone)).isFalse();
    assertThat(node0.receiveFrom(secondClone)).isTrue();
    assertThat(node0.receiveFrom(new TestProcess(1, 0, firstClone.disk))).isTrue();
  }

  @Test
  void processThatCountedAloneDoesNotOutrankItsSuccessor() {
    predecessor.table.finalizeGeneration();
    new TestProcess(1, 200).connectTo(node0);

    predecessor.connectTo(node0);

    assertThat(predecessor.isReplaced).isTrue();
  }

  @Test
  void processThatNobodyHasReachedAtItsAddressFencesNothing() {
    predecessor.connectTo(node0);

    node0.table.mergeAnnouncement(
        1, new TestProcess(1, 200, predecessor.disk).table.getAnnouncement());

    assertThat(node0.receiveFrom(predecessor)).isTrue();
  }

  @Test
  void restartsAndFormerNodesDoNotGrowTheTable() {
    for (int restart = 0; restart < 100; restart++) {
      new TestProcess(1, 0).connectTo(node0);
    }
    assertThat(node0.disk).containsOnlyKeys(0, 1);

    for (int nodeId = 2; nodeId < 3_000; nodeId++) {
      node0.table.recordProcess(nodeId, new Incarnation(1, new UUID(1, 1)));
      if (nodeId % 100 == 0) {
        node0.table.setFormerNodeIds(IntStream.range(2, nodeId).boxed().collect(toSet()));
      }
    }
    node0.finishWrites();
    assertThat(node0.disk).hasSizeLessThan(2_048).containsKeys(0, 1, 2_999);
  }
}
