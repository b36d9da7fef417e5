package dev.factd.simulation.client;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.Condition;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.FunctionVersion;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.HoldPolicy;
import dev.factd.protocol.RolloutAction;
import dev.factd.protocol.RolloutChange;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteRequestOrBuilder;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.model.Catalog;
import dev.factd.simulation.model.RandomGraph;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Sends random evidence writes, churn, definitions and changes of facts and functions. */
final class WriteLoad {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final ClientTransport transport;
  private final Catalog catalog;
  private final RandomGraph graph;
  private final Map<String, Integer> functionVersions;
  private final BiConsumer<WriteRequestOrBuilder, WriteResponse> onAcknowledgement;
  // The facts and functions with an unacknowledged change.
  private final Set<String> changingKeys = new HashSet<>();

  WriteLoad(
      SimulatedCluster cluster,
      ClientTransport transport,
      Catalog catalog,
      RandomGraph graph,
      Map<String, Integer> functionVersions,
      BiConsumer<WriteRequestOrBuilder, WriteResponse> onAcknowledgement) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.random = scheduler.getRandom();
    this.transport = transport;
    this.catalog = catalog;
    this.graph = graph;
    this.functionVersions = functionVersions;
    this.onAcknowledgement = onAcknowledgement;
  }

  /** Starts a random subset of the load's parts, which run while {@code isActive} holds. */
  void start(BooleanSupplier isActive) {
    loadInitialState();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      Writer writer = new Writer(cluster, transport);
      scheduler.repeatWhile(
          isActive, drawIntervalNanos(20, 500), () -> writeEvidence(writer, isActive));
    }
    for (int count = scheduler.drawElement(List.of(0, 0, 1, 3)); count > 0; count--) {
      Writer writer = new Writer(cluster, transport);
      String key = graph.drawEvidenceKey();
      scheduler.repeatWhile(isActive, drawIntervalNanos(15, 80), () -> writeChurn(writer, key));
    }
    List<Runnable> changes =
        List.of(
            () -> defineFacts(List.of(graph.drawFactKey(), graph.drawFactKey())),
            this::redefineFact,
            this::invalidateFact,
            this::deleteFact,
            this::changeFunctionVersion,
            this::changeHoldPolicy);
    for (Runnable change : changes) {
      if (random.nextBoolean()) {
        scheduler.repeatWhile(isActive, drawIntervalNanos(60, 1_500), change);
      }
    }
  }

  /** Also starts a writer that sends its writes in batches. */
  void startStagedWrites(BooleanSupplier isActive) {
    scheduler.repeatWhile(isActive, drawIntervalNanos(50, 500), () -> writeStaged(isActive));
    Writer writer = new Writer(cluster, transport);
    scheduler.repeatWhile(
        isActive,
        drawIntervalNanos(100, 1_000),
        () -> {
          if (writer.getUnacknowledgedCount() == 0) {
            writer.sendBatch(
                Stream.generate(() -> drawChanges(0)).limit(random.nextInt(1, 20)).toList());
          }
        });
  }

  /** Starts a feed that renews a record, sometimes too late. */
  void startExpiringFeed(BooleanSupplier isActive) {
    Writer writer = new Writer(cluster, transport);
    String key = graph.drawEvidenceKey();
    long intervalNanos = drawIntervalNanos(30, 600);
    scheduler.repeatWhile(
        isActive,
        intervalNanos,
        () -> {
          if (writer.getUnacknowledgedCount() == 0) {
            Change.Builder put =
                Writer.createPut(key, scheduler.drawBoolean(0.8) ? 1 : drawValue()).toBuilder();
            put.getPutBuilder()
                .setTtlMs(random.nextInt(1, (int) (3 * intervalNanos / MILLISECOND)));
            sendAndReadBack(writer, WriteRequest.newBuilder().addChanges(put));
          }
        });
  }

  /** Starts, widens, pauses, resumes and aborts rollouts. Some requests conflict with the state. */
  void startRollouts(BooleanSupplier isActive, List<Integer> versions) {
    Consumer<RolloutAction> sender = action -> changeRollout(action, versions);
    sender.accept(RolloutAction.ROLLOUT_ACTION_START);
    scheduler.repeatWhile(
        isActive,
        drawIntervalNanos(100, 2_000),
        () -> sender.accept(RolloutAction.forNumber(Math.max(0, random.nextInt(-2, 4)))));
  }

  private void changeRollout(RolloutAction action, List<Integer> versions) {
    String function = scheduler.drawElement(RandomGraph.FUNCTIONS);
    RolloutChange.Builder change =
        RolloutChange.newBuilder().setFunction(function).setAction(action);
    if (action == RolloutAction.ROLLOUT_ACTION_START) {
      change
          .setVersion(scheduler.drawElement(versions))
          .setPercent(scheduler.drawElement(List.of(5.0, 40.0, 100.0, 100.0)))
          .setMaxFailedCount(scheduler.drawElement(List.of(0, 1_000)));
    }
    if (changingKeys.add(function)) {
      WriteRequest.Builder request =
          WriteRequest.newBuilder().addChanges(Change.newBuilder().setChangeRollout(change));
      new Writer(cluster, transport)
          .sendWrite(
              request,
              response -> {
                changingKeys.remove(function);
                if (action == RolloutAction.ROLLOUT_ACTION_ABORT) {
                  onAcknowledgement.accept(request, response);
                }
              });
    }
  }

  void defineFacts(List<String> keys) {
    DefineRequest.Builder builder = DefineRequest.newBuilder();
    keys.stream().distinct().map(catalog::getInitialDefinition).forEach(builder::addDefinitions);
    DefineRequest request = builder.build();
    if (!keys.isEmpty()) {
      transport.retryCall(api -> api.define(request), response -> {});
    }
  }

  private void loadInitialState() {
    WriteRequest.Builder request = WriteRequest.newBuilder().addChanges(Writer.createPut("e", 0));
    for (String key : graph.getEvidenceKeys()) {
      if (scheduler.drawBoolean(0.8)) {
        request.addChanges(Writer.createPut(key, drawValue()));
      }
    }
    new Writer(cluster, transport).sendWrite(request, response -> {});
    double undefinedProbability = scheduler.drawElement(List.of(0.0, 0.0, 0.1));
    List<String> keys = new ArrayList<>(catalog.getFactKeys());
    keys.removeIf(key -> scheduler.drawBoolean(undefinedProbability));
    defineFacts(keys);
  }

  private void writeEvidence(Writer writer, BooleanSupplier isActive) {
    if (writer.getUnacknowledgedCount() > 0) {
      return;
    }
    WriteRequest.Builder request = drawChanges(0.3);
    if (scheduler.drawBoolean(0.4)) {
      request.setMaxHoldMs(scheduler.drawElement(List.of(0, 0, 30)));
    }
    if (scheduler.drawBoolean(0.25)) {
      addCondition(
          request, isActive, () -> sendAndReadBack(new Writer(cluster, transport), request));
    } else {
      sendAndReadBack(writer, request);
    }
  }

  /** After each change, another one follows with {@code continuationProbability}. */
  private WriteRequest.Builder drawChanges(double continuationProbability) {
    WriteRequest.Builder request = WriteRequest.newBuilder();
    Set<String> keys = new HashSet<>();
    do {
      String key = graph.drawEvidenceKey();
      if (keys.add(key)) {
        request.addChanges(
            scheduler.drawBoolean(0.2)
                ? Change.newBuilder().setDeleteEvidence(key).build()
                : Writer.createPut(key, drawValue()));
      }
    } while (scheduler.drawBoolean(continuationProbability));
    return request;
  }

  private void writeStaged(BooleanSupplier isActive) {
    WriteRequest.Builder request = drawChanges(0.7);
    Runnable sender =
        () ->
            new StagedWriter(scheduler, new Writer(cluster, transport), isActive, request.build())
                .sendFromPart(0, response -> acknowledgeWrite(request, response, true));
    if (scheduler.drawBoolean(0.3)) {
      addCondition(request.setKeepsUnchangedVersions(random.nextBoolean()), isActive, sender);
    } else {
      sender.run();
    }
  }

  /** Reads a random record, makes its version a condition, and runs {@code sender}. */
  private void addCondition(
      WriteRequest.Builder request, BooleanSupplier isActive, Runnable sender) {
    GetRequest get = GetRequest.newBuilder().addKeys(graph.drawEvidenceKey()).build();
    transport.sendCall(
        cluster.drawNodeId(),
        api -> api.getEvidence(get),
        response -> {
          // A paused node may answer after the final state has been computed.
          if (!isActive.getAsBoolean()) {
            return;
          }
          EvidenceRecord record = response.getRecords(0);
          request.addConditions(
              Condition.newBuilder().setKey(record.getKey()).setVersion(record.getVersion()));
          sender.run();
        });
  }

  /** Only a read tells the oracle which changes of an overwritten write have taken effect. */
  private void sendAndReadBack(Writer writer, WriteRequest.Builder request) {
    writer.sendWrite(
        request, response -> acknowledgeWrite(request, response, response.getIsOverwritten()));
  }

  private void acknowledgeWrite(
      WriteRequest.Builder request, WriteResponse response, boolean readsBack) {
    if (readsBack) {
      GetRequest get =
          GetRequest.newBuilder()
              .addAllKeys(request.getChangesList().stream().map(ChangeKeys::getKey).toList())
              .build();
      transport.sendCall(cluster.drawNodeId(), api -> api.getEvidence(get), _ -> {});
    }
    onAcknowledgement.accept(request, response);
  }

  private void writeChurn(Writer writer, String key) {
    if (writer.getUnacknowledgedCount() < 8) {
      writer.sendWrite(
          WriteRequest.newBuilder().addChanges(Writer.createPut(key, drawValue())), response -> {});
    }
  }

  private void redefineFact() {
    String key = graph.drawFactKey();
    sendChange(key, Change.newBuilder().setRedefineFact(graph.drawDefinition(key)), () -> {});
  }

  private void invalidateFact() {
    String key = graph.drawFactKey();
    sendChange(key, Change.newBuilder().setInvalidateFact(key), () -> {});
  }

  private void deleteFact() {
    String key = graph.drawFactKey();
    sendChange(key, Change.newBuilder().setDeleteFact(key), () -> {});
    if (scheduler.drawBoolean(0.7)) {
      scheduler.schedule(drawIntervalNanos(1, 300), () -> defineFacts(List.of(key)));
    }
  }

  private void changeFunctionVersion() {
    String function = scheduler.drawElement(RandomGraph.FUNCTIONS);
    int version = functionVersions.getOrDefault(function, 1) + 1;
    sendChange(
        function,
        Change.newBuilder()
            .setSetFunctionVersion(
                FunctionVersion.newBuilder().setFunction(function).setVersion(version)),
        () -> functionVersions.put(function, version));
  }

  private void changeHoldPolicy() {
    HoldPolicy.Builder policy =
        HoldPolicy.newBuilder().setPrefix(scheduler.drawElement(List.of("e", "e0", "e1")));
    if (random.nextBoolean()) {
      policy.setMaxHoldMs(scheduler.drawElement(List.of(0, 50, 500)));
    }
    sendChange(policy.getPrefix(), Change.newBuilder().setSetHoldPolicy(policy), () -> {});
  }

  /** Skips the change if {@code key} has an unacknowledged one, as the oracle requires. */
  private void sendChange(String key, Change.Builder change, Runnable onResponse) {
    if (changingKeys.add(key)) {
      WriteRequest.Builder request = WriteRequest.newBuilder().addChanges(change);
      if (scheduler.drawBoolean(0.2)) {
        request.addChanges(Writer.createPut(graph.drawEvidenceKey(), drawValue()));
      }
      new Writer(cluster, transport)
          .sendWrite(
              request,
              response -> {
                changingKeys.remove(key);
                onResponse.run();
                onAcknowledgement.accept(request, response);
              });
    }
  }

  private long drawValue() {
    return random.nextInt(2 * RandomGraph.FAILURE_VALUE);
  }

  private long drawIntervalNanos(long minimumMillis, long maximumMillis) {
    return scheduler.drawLogUniform(minimumMillis * MILLISECOND, maximumMillis * MILLISECOND);
  }
}
