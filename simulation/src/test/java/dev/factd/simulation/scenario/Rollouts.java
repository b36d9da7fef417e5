package dev.factd.simulation.scenario;

import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_RUNNING;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeApi;
import dev.factd.protocol.Change;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.FunctionInfo;
import dev.factd.protocol.GetRolloutRequest;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.RolloutAction;
import dev.factd.protocol.RolloutChange;
import dev.factd.protocol.RolloutState;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Worker;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The facts and calls that the scenarios of rollouts share. */
final class Rollouts {
  static final int FACT_COUNT = 1_000;
  static final String READER_FUNCTION = "reader";
  static final Key RATE = Key.ofEvidence("rate");

  private Rollouts() {}

  static TestCluster startWithValidQuotes() {
    TestCluster context = new TestCluster(1, 3);
    context.functionVersions.put(READER_FUNCTION, 1);
    context.putEvidence("rate", 1);
    defineFacts(context, "quote", _ -> TestCluster.createProgram(Integer.MAX_VALUE, 1, RATE));
    context.startWorker();
    waitUntilAllValid(context);
    return context;
  }

  static void defineFacts(TestCluster context, String prefix, IntFunction<Program> programs) {
    DefineRequest.Builder request = DefineRequest.newBuilder();
    for (int index = 0; index < FACT_COUNT; index++) {
      Definition definition =
          context.catalog.createDefinition(prefix + index, programs.apply(index), List.of());
      context.catalog.addInitialDefinition(definition);
      request.addDefinitions(definition);
    }
    context.callWithRetries(api -> api.define(request.build()));
  }

  static Program createReader(Stream<Integer> quoteIndexes) {
    List<Program.Step> steps =
        quoteIndexes
            .<Program.Step>map(index -> new Program.Read(Key.ofFact("quote" + index)))
            .toList();
    return new Program(READER_FUNCTION, steps, Integer.MAX_VALUE, 1_000_000);
  }

  static Worker startWorker(TestCluster context, int version) {
    return startWorker(context, Map.of(FUNCTION, version));
  }

  static Worker startWorker(TestCluster context, Map<String, Integer> versions) {
    return new Worker(
        context.cluster,
        context.catalog,
        new Worker.Settings(
            "next", versions, TestCluster.LEASE_MILLIS, 300_000, 16, false, true, false));
  }

  /** Returns the number of leases so far. */
  static int waitUntilAllValid(TestCluster context) {
    ListFactsRequest request =
        ListFactsRequest.newBuilder()
            .addStatuses(FactStatus.FACT_STATUS_STALE)
            .addStatuses(FactStatus.FACT_STATUS_FAILED)
            .build();
    for (int count = 0;
        context.callWithRetries(api -> api.listFacts(request)).getFactsCount() > 0;
        count++) {
      assertThat(count).as("listings with facts that are not VALID").isLessThan(100);
      context.runFor(200);
    }
    return context.cluster.getHistory().getLeasedKeys().size();
  }

  static List<String> listLeasedKeys(TestCluster context, int skippedCount) {
    return context.cluster.getHistory().getLeasedKeys().stream().skip(skippedCount).toList();
  }

  static List<String> listKeysBelowBucket(int endBucket) {
    return IntStream.range(0, FACT_COUNT)
        .mapToObj(index -> "quote" + index)
        .filter(key -> Key.ofBucket(FUNCTION, key).bucket() < endBucket)
        .toList();
  }

  static WriteResponse startRollout(TestCluster context, int version, double percent) {
    RolloutChange.Builder change =
        RolloutChange.newBuilder().setFunction(FUNCTION).setVersion(version).setPercent(percent);
    return context.writeChange(Change.newBuilder().setChangeRollout(change).build());
  }

  static WriteResponse changeRollout(TestCluster context, RolloutAction action) {
    RolloutChange.Builder change =
        RolloutChange.newBuilder().setFunction(FUNCTION).setAction(action);
    return context.writeChange(Change.newBuilder().setChangeRollout(change).build());
  }

  static Rollout getRollout(TestCluster context) {
    GetRolloutRequest request = GetRolloutRequest.newBuilder().setFunction(FUNCTION).build();
    return context.callWithRetries(api -> api.getRollout(request));
  }

  static FunctionInfo getFunction(TestCluster context) {
    return context.callWithRetries(NodeApi::listFunctions).getFunctions(0);
  }

  /** Waits until the rollout does not run, and expects {@code expectedState}. */
  static Rollout waitForState(TestCluster context, RolloutState expectedState) {
    Rollout rollout = getRollout(context);
    for (int count = 0; count < 600 && rollout.getState() == ROLLOUT_STATE_RUNNING; count++) {
      context.runFor(100);
      rollout = getRollout(context);
    }
    assertThat(rollout.getState()).as("state of %s", rollout).isEqualTo(expectedState);
    return rollout;
  }
}
