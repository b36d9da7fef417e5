package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.simulation.runtime.Network.PEER_CHANNEL;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.createProgram;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeConfig;
import dev.factd.core.wire.MemoryLimit;
import dev.factd.protocol.Change;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cycles of three facts, each in a shard with another leader. */
class CycleTest {
  private static final int FACT_COUNT = 3;

  /** Hashes select the origin of a cycle's probe, so each shard takes each role. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void probeThatReturnsAfterDeleteLeavesNoFactFailed(int firstShard) {
    try (TestCluster context = new TestCluster(1, FACT_COUNT)) {
      List<String> keys = createKeys(context, firstShard);
      for (int index = 0; index < FACT_COUNT; index++) {
        context.defineFact(keys.get(index), Key.ofFact(keys.get((index + 1) % FACT_COUNT)));
      }
      context.startWorker();
      // Each fact has been parked by then, and the first probes have not been sent.
      context.runFor(40);
      context.network.holdMessages(
          (senderId, receiverId, channel) ->
              senderId == getLeaderId(firstShard + 2)
                  && receiverId == getLeaderId(firstShard)
                  && channel == PEER_CHANNEL);
      context.runFor(500);
      context.writeChange(Change.newBuilder().setDeleteFact(keys.getLast()).build());
      context.runFor(200);

      context.healNetwork();
      context.runFor(20_000);

      assertStatus(context, keys.subList(0, 2), FACT_STATUS_STALE);
    }
  }

  /** The first fact has a hint on the last, whose failure arrives before that of its input. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void cycleWithHintOnAnotherMemberStaysFailed(int firstShard) {
    try (TestCluster context = new TestCluster(1, FACT_COUNT)) {
      List<String> keys = createKeys(context, firstShard);
      context.startWorker();
      context.putEvidence("mode", 0);
      Program.Step branch =
          new Program.Branch(
              Key.ofEvidence("mode"), Key.ofEvidence("rate"), Key.ofFact(keys.getFirst()));
      context.defineFact(
          keys.getLast(), new Program(FUNCTION, List.of(branch), 1_000, MILLISECOND));
      context.waitUntilValid(keys.getLast());
      context.defineFact(
          keys.getFirst(),
          createProgram(1_000, 1, Key.ofFact(keys.get(1))),
          List.of(Key.ofFact(keys.getLast())));
      context.runFor(500);

      context.putEvidence("mode", 1);
      context.defineFact(keys.get(1), Key.ofFact(keys.getLast()));

      Set<String> failedKeys = new HashSet<>();
      for (int sampleIndex = 0; sampleIndex < 2_000; sampleIndex++) {
        String key = keys.get(sampleIndex % FACT_COUNT);
        if (context.lookupFact(0, key).getStatus() == FACT_STATUS_FAILED) {
          failedKeys.add(key);
        } else {
          assertThat(failedKeys).doesNotContain(key);
        }
      }
      context.runFor(20_000);
      assertStatus(context, keys, FACT_STATUS_FAILED);
    }
  }

  /** Each fact waits for its stored input, which is only a hint until a run has asked for it. */
  @SeededTest
  void longCycleFailsAndRecoversPromptly(long seed) {
    try (TestCluster context = new TestCluster(seed, FACT_COUNT)) {
      List<String> keys = IntStream.range(0, 60).mapToObj(index -> "fact" + index).toList();
      context.putEvidence("mode", 0);
      Key mode = Key.ofEvidence("mode");
      Program.Step branch = new Program.Branch(mode, mode, Key.ofFact(keys.getLast()));
      context.defineFact(
          keys.getFirst(), new Program(FUNCTION, List.of(branch), 1_000, 1_000 * MILLISECOND));
      for (int index = 1; index < keys.size(); index++) {
        context.defineFact(
            keys.get(index), createProgram(1_000, 50, Key.ofFact(keys.get(index - 1))));
      }
      context.startWorker();
      context.waitUntilValid(keys.getLast());

      context.putEvidence("mode", 1);
      context.runFor(3_000);
      assertStatus(context, keys, FACT_STATUS_FAILED);

      context.putEvidence("mode", 2);
      context.runFor(200);
      assertStatus(context, keys.reversed(), FACT_STATUS_STALE);
      context.waitUntilValid(keys.getLast());
    }
  }

  /**
   * Each of the other facts waits for an undefined input, and has a dependent that waits for it.
   */
  @Test
  void reversedDependencyIsResolvedWhileManyFactsWait() {
    try (TestCluster context = new TestCluster(1)) {
      context.startWorker();
      Key mode = Key.ofEvidence("mode");
      context.putEvidence("mode", 0);
      defineBranch(context, "first", new Program.Branch(mode, Key.ofFact("second"), mode));
      defineBranch(context, "second", new Program.Branch(mode, mode, Key.ofFact("first")));
      DefineRequest.Builder request = DefineRequest.newBuilder();
      for (int index = 0; index < 4_000; index++) {
        request.addDefinitions(createDefinition(context, "cost" + index, "undefined"));
        request.addDefinitions(createDefinition(context, "quote" + index, "cost" + index));
      }
      context.callWithRetries(api -> api.define(request.build()));
      context.runFor(20_000);

      context.putEvidence("mode", 1);
      context.runFor(1_500);

      assertStatus(context, List.of("first", "second"), FactStatus.FACT_STATUS_VALID);
    }
  }

  @SeededTest
  void cycleIsWithdrawnWhileItsRateKeepsChanging(long seed) {
    try (TestCluster context = new TestCluster(seed, FACT_COUNT)) {
      Key mode = Key.ofEvidence("mode");
      context.putEvidence("mode", 0);
      defineBranch(context, "fact0", new Program.Branch(mode, mode, Key.ofFact("fact19")));
      for (int index = 1; index < 20; index++) {
        context.defineFact(
            "fact" + index, Key.ofEvidence("rate"), Key.ofFact("fact" + (index - 1)));
      }
      context.startWorker();
      context.waitUntilValid("fact19");
      context.putEvidence("mode", 1);

      for (int value = 0; value < 400; value++) {
        context.writer.sendWrite(
            WriteRequest.newBuilder().addChanges(Writer.createPut("rate", value)), _ -> {});
        context.runFor(20);
      }

      for (int index = 0; index < 20; index++) {
        assertThat(
                context
                    .cluster
                    .getHistory()
                    .getNotices("fact" + index)
                    .lastEntry()
                    .getValue()
                    .getIsWithdrawn())
            .isTrue();
      }
    }
  }

  /** While one member runs again, the members behind it are STALE, one after the other. */
  @SeededTest
  void longCycleStaysFailedAfterOneMemberHasRunAgain(long seed) {
    assertLongCycleStaysFailed(seed, false);
  }

  @SeededTest
  void longCycleWithATruncatedMessageStaysFailedAfterOneMemberHasRunAgain(long seed) {
    assertLongCycleStaysFailed(seed, true);
  }

  private static void assertLongCycleStaysFailed(long seed, boolean isMessageTruncated) {
    // The shards share one loop, whose order keeps the two changes of each status apart.
    ClusterSettings settings =
        new ClusterSettings(
            1,
            0,
            1,
            8,
            1,
            NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES,
            NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS,
            NodeConfig.DEFAULT_DEAD_NODE_TIMEOUT_MILLIS,
            0,
            TestCluster.RAFT_SETTINGS);
    try (TestCluster context = new TestCluster(seed, settings)) {
      if (isMessageTruncated) {
        MemoryLimit heap =
            MemoryLimit.newBuilder()
                .setKind(MemoryLimit.Kind.KIND_HEAP)
                .setLimitBytes(8 << 20)
                .build();
        context.cluster.getNode(0).setMemoryModel(_ -> List.of(heap));
      }
      String prefix = "fact".repeat(isMessageTruncated ? 250 : 1);
      List<String> keys =
          IntStream.range(0, isMessageTruncated ? 34 : 30)
              .mapToObj(index -> prefix + index)
              .toList();
      context.defineFact(keys.getFirst(), Key.ofEvidence("rate"), Key.ofFact(keys.getLast()));
      for (int index = 1; index < keys.size(); index++) {
        context.defineFact(keys.get(index), Key.ofFact(keys.get(index - 1)));
      }
      context.startWorker();
      context.runFor(5_000);

      for (int value = 0; value < 5; value++) {
        context.putEvidence("rate", value);
        context.runFor(3_000);
        for (int sampleIndex = 0; sampleIndex < 5; sampleIndex++) {
          assertStatus(context, keys.reversed(), FACT_STATUS_FAILED);
        }
      }
    }
  }

  private static void defineBranch(TestCluster context, String key, Program.Step branch) {
    context.defineFact(key, new Program(FUNCTION, List.of(branch), 1_000, MILLISECOND));
  }

  private static Definition createDefinition(TestCluster context, String key, String inputKey) {
    Definition definition =
        context.catalog.createDefinition(
            key, createProgram(1_000, 1, Key.ofFact(inputKey)), List.of());
    context.catalog.addInitialDefinition(definition);
    return definition;
  }

  private static int getLeaderId(int shard) {
    return (TestCluster.SHARD_LEADER + shard) % FACT_COUNT;
  }

  /** Elects the leaders, and returns one key for each shard, starting with {@code firstShard}. */
  private static List<String> createKeys(TestCluster context, int firstShard) {
    for (int shard = 0; shard < FACT_COUNT; shard++) {
      context.electLeader(SHARD_GROUP + shard, getLeaderId(shard));
    }
    return IntStream.range(firstShard, firstShard + FACT_COUNT)
        .mapToObj(shard -> context.findKey("fact", shard % FACT_COUNT))
        .toList();
  }

  private static void assertStatus(TestCluster context, List<String> keys, FactStatus status) {
    for (String key : keys) {
      assertThat(context.lookupFact(0, key).getStatus()).as(key).isEqualTo(status);
    }
  }
}
