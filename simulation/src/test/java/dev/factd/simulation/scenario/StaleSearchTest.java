package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** A storm among many ordinary changes, on a leader whose tasks take 5 ms each. */
class StaleSearchTest {
  private static final int STORM_SIZE = 8_000;
  private static final int STOCK_COUNT = 2_000;

  @Test
  void stormInARevisionWithManyKeysIsFoundSoonAndHasItsOwnCause() {
    try (TestCluster context = startCluster()) {
      slowDown(context, SHARD_LEADER);

      writeAllKeys(context);
      context.runFor(700);

      assertThatStormIsFound(context, SHARD_LEADER);
    }
  }

  @Test
  void newLeaderFindsAStormAmongManyUnsearchedKeysSoon() {
    try (TestCluster context = startCluster()) {
      writeAllKeys(context);
      slowDown(context, 0);

      context.electLeader(SHARD_GROUP, 0);
      context.runFor(700);

      assertThatStormIsFound(context, 0);
    }
  }

  private static void assertThatStormIsFound(TestCluster context, int nodeId) {
    LeaderStatus leader = context.getStatus(nodeId).getShards(0).getLeader();
    assertThat(leader.getStaleCount()).isEqualTo(STORM_SIZE + STOCK_COUNT);
    assertThat(leader.getStorms(0).getKey()).isEqualTo("rate");
    assertThat(leader.getStorms(0).getStaleCount()).isEqualTo(STORM_SIZE);
  }

  private static void slowDown(TestCluster context, int nodeId) {
    context.cluster.getNode(nodeId).getShardLoop(0).setTaskDuration(5 * MILLISECOND);
  }

  /** The storm's key is in the middle of the revision. */
  private static void writeAllKeys(TestCluster context) {
    WriteRequest.Builder request = context.createWrite(Writer.createPut("rate", 1)).toBuilder();
    for (int index = 0; index < STOCK_COUNT; index++) {
      request.addChanges(index % 2 == 0 ? 0 : index + 1, Writer.createPut("stock/" + index, 1));
    }
    context.waitFor(context.getApi(0).write(request.build()));
  }

  /** All facts are VALID, and no worker can repair them. */
  private static TestCluster startCluster() {
    TestCluster context = new TestCluster(1);
    context.functionVersions.put("price", 1);
    defineFacts(context, "quote/", STORM_SIZE, _ -> "rate");
    defineFacts(context, "availability/", STOCK_COUNT, index -> "stock/" + index);
    context.startWorker();
    context.runFor(15_000);
    context.functionVersions.put("price", 2);
    context.runFor(1_000);
    return context;
  }

  private static void defineFacts(
      TestCluster context, String prefix, int count, IntFunction<String> inputKeys) {
    DefineRequest.Builder request = DefineRequest.newBuilder();
    for (int index = 0; index < count; index++) {
      Program.Read read = new Program.Read(Key.ofEvidence(inputKeys.apply(index)));
      Program program = new Program("price", List.of(read), 1_000, 0);
      Definition definition = context.catalog.createDefinition(prefix + index, program, List.of());
      context.catalog.addInitialDefinition(definition);
      request.addDefinitions(definition);
    }
    context.callWithRetries(api -> api.define(request.build()));
  }
}
