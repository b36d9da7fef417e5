package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.LogPosition;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.Change;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.Notice;
import dev.factd.protocol.Slots;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.ClientTransport;
import dev.factd.simulation.client.Subscriber;
import dev.factd.simulation.client.Worker;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.consensus.RaftSettings;
import dev.factd.simulation.consensus.Replica;
import dev.factd.simulation.model.Catalog;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.simulation.oracle.HistoryChecker;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three simulated nodes under a test's control. Node 0 leads the root group and node 2 leads shard
 * 0. Closing it heals the network and runs the oracle on the history. Set the system property
 * {@code trace} to API or PEER for a trace.
 */
final class TestCluster implements AutoCloseable {
  static final int ROOT_GROUP = 0;
  static final int SHARD_GROUP = 1;
  static final int SHARD_LEADER = 2;
  static final String FUNCTION = "price";
  static final int LEASE_MILLIS = 10_000;
  static final RaftSettings RAFT_SETTINGS = new RaftSettings(SECOND, 5 * SECOND, 40, false);

  final Scheduler scheduler;
  final SimulatedCluster cluster;
  final Network network;
  final Catalog catalog = new Catalog();
  final Map<String, Integer> functionVersions = new TreeMap<>(Map.of(FUNCTION, 1));
  final ClientTransport transport;
  final Writer writer;
  final Subscriber auditSubscriber;

  TestCluster(long seed) {
    this(seed, 1);
  }

  TestCluster(long seed, int shardCount) {
    this(
        seed,
        shardCount,
        NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES,
        NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS);
  }

  TestCluster(long seed, int shardCount, long outboxQuotaBytes, long sweepIntervalMillis) {
    this(
        seed,
        new ClusterSettings(
            3,
            0,
            3,
            shardCount,
            shardCount,
            outboxQuotaBytes,
            sweepIntervalMillis,
            NodeConfig.DEFAULT_DEAD_NODE_TIMEOUT_MILLIS,
            0,
            RAFT_SETTINGS));
    electLeader(ROOT_GROUP, 0);
    electLeader(SHARD_GROUP, SHARD_LEADER);
  }

  /** Starts any number of nodes, and leaves the choice of leaders to them. */
  TestCluster(long seed, ClusterSettings settings) {
    scheduler =
        new Scheduler(seed, Scheduler.TraceLevel.valueOf(System.getProperty("trace", "NONE")));
    cluster = new SimulatedCluster(scheduler, settings);
    network = cluster.getNetwork();
    transport = new ClientTransport(cluster);
    writer = new Writer(cluster, transport);
    auditSubscriber = startSubscriber("audit");
  }

  /** Starts {@code replicaCount} nodes with one shard, and one spare node. */
  static TestCluster startWithSpareNode(long seed, int replicaCount) {
    return startWithSpareNodes(seed, replicaCount, 1);
  }

  static TestCluster startWithSpareNodes(long seed, int replicaCount, int spareNodeCount) {
    return startNodes(seed, replicaCount, replicaCount, spareNodeCount, 1);
  }

  /** Starts three root voters with one shard, and {@code learnerCount} further members. */
  static TestCluster startWithLearners(long seed, int learnerCount) {
    return startNodes(seed, 3 + learnerCount, 3, 0, 1);
  }

  /** Starts nodes that each have the only replica of one shard. */
  static TestCluster startWithShardOnEachNode(long seed, int nodeCount) {
    return startNodes(seed, nodeCount, 1, 0, nodeCount);
  }

  /** Starts nodes with three replicas of each shard, and waits until all are ready. */
  static TestCluster startReadyNodes(long seed, int nodeCount, int shardCount) {
    TestCluster context = startNodes(seed, nodeCount, 3, 0, shardCount);
    IntStream.range(0, nodeCount).forEach(context::waitUntilReady);
    return context;
  }

  static TestCluster startNodes(
      long seed, int nodeCount, int replicaCount, int spareNodeCount, int shardCount) {
    return new TestCluster(
        seed,
        new ClusterSettings(
            nodeCount,
            spareNodeCount,
            replicaCount,
            shardCount,
            shardCount,
            NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES,
            NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS,
            NodeConfig.DEFAULT_DEAD_NODE_TIMEOUT_MILLIS,
            0,
            RAFT_SETTINGS));
  }

  /** Matches the messages to and from a node on the given channels, or on all if none is given. */
  static Network.Filter matchNode(int nodeId, Integer... channels) {
    return (senderId, receiverId, channel) ->
        (senderId == nodeId || receiverId == nodeId)
            && (channels.length == 0 || List.of(channels).contains(channel));
  }

  /** Returns the first key with {@code prefix} and a number that belongs to {@code shard}. */
  String findKey(String prefix, int shard) {
    int shardCount = cluster.getSettings().shardCount();
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> prefix + index)
        .filter(key -> Slots.getShard(key.getBytes(UTF_8), shardCount) == shard)
        .findFirst()
        .orElseThrow();
  }

  static Program createProgram(int resultModulus, long computeMillis, Key... inputs) {
    List<Program.Step> steps = Stream.of(inputs).<Program.Step>map(Program.Read::new).toList();
    return new Program(FUNCTION, steps, resultModulus, computeMillis * MILLISECOND);
  }

  void runFor(long durationMillis) {
    scheduler.runFor(durationMillis * MILLISECOND);
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, 60 * SECOND)).as("condition within 60 s").isTrue();
  }

  <T> T waitFor(CompletableFuture<T> future) {
    waitUntil(future::isDone);
    return future.join();
  }

  NodeApi getApi(int nodeId) {
    return cluster.getNode(nodeId).getRecordingApi();
  }

  Replica getReplica(int nodeId, int groupId) {
    return cluster.getConsensus().findReplica(nodeId, groupId);
  }

  void electLeader(int groupId, int nodeId) {
    for (int attempt = 0; attempt < 20 && !getReplica(nodeId, groupId).isLeader(); attempt++) {
      if (attempt > 0) {
        // A replica that lacked an entry in flight gets it only from the next leader.
        scheduler.runUntil(() -> hasNewestLog(nodeId, groupId), 5 * SECOND);
      }
      getReplica(nodeId, groupId).startElection();
      runFor(100);
    }
    assertThat(getReplica(nodeId, groupId).isLeader()).isTrue();
    runFor(100);
  }

  private boolean hasNewestLog(int nodeId, int groupId) {
    LogPosition position = getReplica(nodeId, groupId).getLastPosition();
    return cluster.getConsensus().getReplicas().stream()
        .filter(replica -> replica.getGroupId() == groupId)
        .allMatch(replica -> position.isAtLeast(replica.getLastPosition()));
  }

  void restartWithDisk(int nodeId, Disk disk) {
    cluster.crashNode(nodeId);
    cluster.getConsensus().replaceDisk(nodeId, disk);
    cluster.startNode(nodeId);
  }

  void waitUntilReady(int nodeId) {
    for (int elapsedMillis = 0; !getStatus(nodeId).getIsReady(); elapsedMillis += 10) {
      assertThat(elapsedMillis).as("time until node %s is ready", nodeId).isLessThan(60_000);
      runFor(10);
    }
  }

  <R> R callWithRetries(Function<NodeApi, CompletableFuture<R>> call) {
    CompletableFuture<R> response = new CompletableFuture<>();
    transport.retryCall(call, response::complete);
    return waitFor(response);
  }

  Subscriber startSubscriber(String name) {
    SubscribeRequest request = SubscribeRequest.newBuilder().setName(name).build();
    callWithRetries(api -> api.subscribe(request));
    return new Subscriber(cluster, request, 0, 1, notice -> {});
  }

  Worker.Settings createWorkerSettings() {
    return new Worker.Settings(
        "worker", functionVersions, LEASE_MILLIS, 300_000, 16, false, true, false);
  }

  Worker startWorker() {
    return new Worker(cluster, catalog, createWorkerSettings());
  }

  void defineFact(String key, Key... inputs) {
    defineFact(key, createProgram(Integer.MAX_VALUE, 1, inputs));
  }

  void defineFact(String key, Program program) {
    defineFact(key, program, List.of());
  }

  void defineFact(String key, Program program, List<Key> inputHints) {
    Definition definition = catalog.createDefinition(key, program, inputHints);
    catalog.addInitialDefinition(definition);
    callWithRetries(
        api -> api.define(DefineRequest.newBuilder().addDefinitions(definition).build()));
  }

  /** Sends a define to a node, and does not wait for the revision that follows it. */
  void startDefine(int nodeId, String key, Key... inputs) {
    Definition definition =
        catalog.createDefinition(key, createProgram(Integer.MAX_VALUE, 1, inputs), List.of());
    catalog.addInitialDefinition(definition);
    var _ = getApi(nodeId).define(DefineRequest.newBuilder().addDefinitions(definition).build());
  }

  /** Returns a request that defines facts without inputs, and adds them to the catalog. */
  DefineRequest createDefineRequest(List<String> keys) {
    DefineRequest.Builder request = DefineRequest.newBuilder();
    for (String key : keys) {
      Definition definition = catalog.createDefinition(key, createProgram(10, 1), List.of());
      catalog.addInitialDefinition(definition);
      request.addDefinitions(definition);
    }
    return request.build();
  }

  /** Defines {@code quote}, which reads the evidence {@code rate}, and writes rate 1. */
  void defineQuote() {
    putEvidence("rate", 1);
    defineFact("quote", Key.ofEvidence("rate"));
  }

  /** Writes the fact's first definition again, as a revision. */
  void redefineFact(String key) {
    writeChange(Change.newBuilder().setRedefineFact(catalog.getInitialDefinition(key)).build());
  }

  void deleteFact(String key) {
    writeChange(Change.newBuilder().setDeleteFact(key).build());
  }

  /** Redefines and deletes {@code quote}. The node gets the shard's log, but not the delete. */
  void deleteRedefinedQuoteUnseenBy(int nodeId) {
    defineQuote();
    redefineFact("quote");
    runFor(200);
    network.dropMessages(matchNode(nodeId, ROOT_GROUP, Network.PEER_CHANNEL));
    deleteFact("quote");
  }

  WriteRequest createWrite(Change change) {
    return writer.assignWriteId(WriteRequest.newBuilder().addChanges(change).setMaxHoldMs(0));
  }

  /** Writes through node 0, without a hold. */
  WriteResponse writeChange(Change change) {
    return waitFor(getApi(0).write(createWrite(change)));
  }

  WriteResponse putEvidence(String key, long value) {
    return writeChange(Writer.createPut(key, value));
  }

  EvidenceRecord getEvidence(String key) {
    GetRequest request = GetRequest.newBuilder().addKeys(key).build();
    return callWithRetries(api -> api.getEvidence(request)).getRecords(0);
  }

  CompletableFuture<LookupResult> startLookup(int nodeId, String key, int waitMillis) {
    return startLookup(
        nodeId,
        LookupRequest.newBuilder().addKeys(key).setWaitMs(waitMillis).build(),
        Cancellation.NONE);
  }

  CompletableFuture<LookupResult> startLookup(
      int nodeId, LookupRequest request, Cancellation cancellation) {
    CompletableFuture<LookupResult> result = new CompletableFuture<>();
    getApi(nodeId)
        .lookup(
            request,
            cluster.getNode(nodeId).getConnectionLoop(),
            cancellation,
            response -> result.complete(response.getResults(0)));
    return result;
  }

  LookupResult lookupFact(int nodeId, String key) {
    return waitFor(startLookup(nodeId, key, 0));
  }

  /** Polls node 0 until the fact has {@code status}. */
  LookupResult waitForStatus(String key, FactStatus status) {
    LookupResult result = lookupFact(0, key);
    for (int attempt = 0; attempt < 600 && result.getStatus() != status; attempt++) {
      runFor(50);
      result = lookupFact(0, key);
    }
    assertThat(result.getStatus()).as("status of %s", key).isEqualTo(status);
    return result;
  }

  LookupResult waitUntilValid(String key) {
    return waitForStatus(key, FactStatus.FACT_STATUS_VALID);
  }

  ExplainResponse explainFact(String key) {
    return callWithRetries(api -> api.explain(ExplainRequest.newBuilder().setKey(key).build()));
  }

  NodeStatus getStatus(int nodeId) {
    return waitFor(getApi(nodeId).getStatus());
  }

  /** Returns the notices of a fact, after those in flight have arrived. */
  List<Notice> collectNotices(String key) {
    runFor(1_000);
    return List.copyOf(cluster.getHistory().getNotices(key).values());
  }

  void healNetwork() {
    network.dropMessages(Network.Filter.NONE);
    network.releaseMessages();
  }

  @Override
  public void close() {
    healNetwork();
    waitUntil(transport::isIdle);
    runFor(3_000);
    HistoryChecker.checkHistory(cluster.getHistory(), catalog);
  }
}
