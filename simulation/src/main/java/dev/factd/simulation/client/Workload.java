package dev.factd.simulation.client;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;

import com.google.common.collect.Maps;
import dev.factd.core.api.NodeApi;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.Notice;
import dev.factd.protocol.ScanEvidenceRequest;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.UnsubscribeRequest;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.model.Catalog;
import dev.factd.simulation.model.RandomGraph;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** All clients of a random simulation: writers, readers, workers and subscribers. */
public final class Workload {
  private static final String ABANDONED_SUBSCRIPTION = "abandoned";
  public static final SubscribeRequest AUDIT_SUBSCRIPTION =
      SubscribeRequest.newBuilder().setName("audit").build();

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final ClientTransport transport;
  private final Catalog catalog;
  private final RandomGraph graph;
  private final Map<String, Integer> functionVersions = new TreeMap<>();
  private final InspectionLoad inspectionLoad;
  private final WriteLoad writeLoad;
  private final List<Worker> workers = new ArrayList<>();
  private final List<Subscriber> subscribers = new ArrayList<>();
  private boolean isActive = true;

  public Workload(
      SimulatedCluster cluster, ClientTransport transport, Catalog catalog, RandomGraph graph) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.random = scheduler.getRandom();
    this.transport = transport;
    this.catalog = catalog;
    this.graph = graph;
    RandomGraph.FUNCTIONS.forEach(function -> functionVersions.put(function, 1));
    this.inspectionLoad = new InspectionLoad(cluster, transport, graph);
    this.writeLoad =
        new WriteLoad(
            cluster,
            transport,
            catalog,
            graph,
            functionVersions,
            (request, response) -> {
              sendRead();
              inspectionLoad.followWrite(request, response);
            });
  }

  /** Creates the subscription from which the oracle learns every commit, then starts the load. */
  public void start(Runnable onStarted) {
    transport.retryCall(
        api -> api.subscribe(AUDIT_SUBSCRIPTION),
        response -> {
          startSubscriber(AUDIT_SUBSCRIPTION, 0);
          startLoad();
          onStarted.run();
        });
  }

  private void startLoad() {
    writeLoad.start(() -> isActive);
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      startWorker("worker " + count);
    }
    scheduler.repeatWhile(
        () -> isActive,
        scheduler.drawLogUniform(3 * MILLISECOND, 100 * MILLISECOND),
        this::sendRead);
    for (int count = random.nextInt(3); count > 0; count--) {
      String name = "subscription " + count;
      scheduler.schedule(scheduler.drawExponential(200 * MILLISECOND), () -> addSubscription(name));
    }
    if (scheduler.drawBoolean(0.1)) {
      SubscribeRequest request =
          SubscribeRequest.newBuilder().setName(ABANDONED_SUBSCRIPTION).build();
      transport.retryCall(api -> api.subscribe(request), response -> {});
    }
  }

  /** Adds records with a time to live to the started load. */
  public void startExpiringFeed() {
    writeLoad.startExpiringFeed(() -> isActive);
  }

  /** Adds guards to the started load. Returns whether one may exist. */
  public BooleanSupplier startGuards() {
    GuardLoad load = new GuardLoad(cluster, transport, graph, inspectionLoad);
    load.start(() -> isActive);
    return load::hasGuard;
  }

  /** Adds staged writes to the started load. */
  public void startStagedWrites() {
    writeLoad.startStagedWrites(() -> isActive);
  }

  /** Enables define on read for all keys. Reads then carry definitions until the load stops. */
  public void startDefiningReads() {
    new Writer(cluster, transport)
        .sendWrite(
            WriteRequest.newBuilder()
                .addChanges(Writer.createPut(SystemKeys.DEFINE_ON_READ_PREFIX, 0)),
            _ -> catalog.setDefinedOnRead(isActive));
  }

  /** Adds rollouts to the started load, of versions that no other write sets. */
  public void startRollouts() {
    List<Integer> versions = List.of(1_001, 1_002);
    for (int version : versions) {
      for (int count = random.nextInt(1, 3); count > 0; count--) {
        startWorker(
            "worker " + count + " of version " + version,
            Maps.toMap(RandomGraph.FUNCTIONS, _ -> version));
      }
    }
    writeLoad.startRollouts(() -> isActive, versions);
  }

  /** Stops new requests and client faults. Workers and subscribers go on. */
  public void stop() {
    catalog.setDefinedOnRead(false);
    isActive = false;
    workers.forEach(worker -> worker.setFaultProbability(0));
    for (Subscriber subscriber : subscribers) {
      subscriber.setCrashProbability(0);
      subscriber.setAbsent(false);
    }
  }

  /** Deletes the subscription without consumers, if any node reports it. */
  public void removeAbandonedSubscription(List<ShardStatus> shards) {
    if (shards.stream()
        .flatMap(shard -> shard.getLeader().getSubscriptionsList().stream())
        .anyMatch(subscription -> subscription.getName().equals(ABANDONED_SUBSCRIPTION))) {
      UnsubscribeRequest request =
          UnsubscribeRequest.newBuilder().setName(ABANDONED_SUBSCRIPTION).build();
      transport.retryCall(api -> api.unsubscribe(request), response -> {});
    }
  }

  /** Closes all consumers' streams. Call it before a restore or the loss of a shard. */
  public void stopSubscribers() {
    subscribers.forEach(subscriber -> subscriber.setAbsent(true));
  }

  /** Deletes the stopped subscribers' subscriptions, and creates the oracle's again. */
  public void resynchronizeSubscribers() {
    for (Subscriber subscriber : subscribers) {
      UnsubscribeRequest.Builder request =
          UnsubscribeRequest.newBuilder().setName(subscriber.getSubscriptionName());
      transport.retryCall(
          NodeApi::createRequestId,
          id ->
              transport.retryCall(
                  api -> api.unsubscribe(request.setRequestId(id.getRequestId()).build()),
                  _ -> {
                    if (request.getName().equals(AUDIT_SUBSCRIPTION.getName())) {
                      recreateAuditSubscription();
                    }
                  }));
    }
    subscribers.clear();
  }

  /** The request id keeps a delayed attempt of the preceding delete from undoing it. */
  private void recreateAuditSubscription() {
    transport.retryCall(
        NodeApi::createRequestId,
        id ->
            transport.retryCall(
                api ->
                    api.subscribe(
                        AUDIT_SUBSCRIPTION.toBuilder().setRequestId(id.getRequestId()).build()),
                _ -> startSubscriber(AUDIT_SUBSCRIPTION, 0)));
  }

  public void defineFacts(List<String> keys) {
    writeLoad.defineFacts(keys);
  }

  public List<Notice> getMissingNotices() {
    return subscribers.stream()
        .flatMap(subscriber -> subscriber.getMissingNotices().stream())
        .toList();
  }

  public List<Worker> getWorkers() {
    return List.copyOf(workers);
  }

  public void startWorker(String name) {
    startWorker(name, functionVersions);
  }

  private void startWorker(String name, Map<String, Integer> offeredVersions) {
    Worker worker =
        new Worker(
            cluster,
            catalog,
            new Worker.Settings(
                name,
                offeredVersions,
                scheduler.drawElement(List.of(250, 250, 1_000, 10_000)),
                scheduler.drawElement(List.of(1_000, 300_000)),
                scheduler.drawElement(List.of(1, 4, 64)),
                random.nextBoolean(),
                random.nextBoolean(),
                random.nextBoolean()));
    workers.add(worker);
    worker.setFaultProbability(isActive ? scheduler.drawElement(List.of(0.0, 0.02, 0.15)) : 0);
    if (scheduler.drawBoolean(0.3)) {
      scheduler.repeatWhile(() -> isActive, SECOND, worker::disconnect);
    }
  }

  /** A write that starts after the subscription returns marks the first revision that is due. */
  private void addSubscription(String name) {
    SubscribeRequest request =
        SubscribeRequest.newBuilder()
            .setName(name)
            .setPrefix(random.nextBoolean() ? "" : scheduler.drawElement(RandomGraph.FACT_PREFIXES))
            .setIncludeValues(name.hashCode() % 2 == 0)
            .build();
    WriteRequest.Builder marker = WriteRequest.newBuilder().addChanges(Writer.createPut(name, 0));
    if (isActive) {
      transport.retryCall(
          api -> api.subscribe(request),
          response ->
              new Writer(cluster, transport)
                  .sendWrite(marker, write -> startSubscriber(request, write.getRevision())));
    }
  }

  private void startSubscriber(SubscribeRequest subscription, long firstRevision) {
    Subscriber subscriber =
        new Subscriber(
            cluster, subscription, firstRevision, random.nextInt(1, 3), this::rereadFact);
    subscribers.add(subscriber);
    if (isActive) {
      subscriber.setCrashProbability(scheduler.drawElement(List.of(0.0, 0.05)));
    }
    if (scheduler.drawBoolean(0.3)) {
      scheduler.repeatWhile(
          () -> isActive, SECOND / 2, () -> subscriber.setAbsent(random.nextBoolean()));
    }
  }

  private void rereadFact(Notice notice) {
    if (isActive && scheduler.drawBoolean(0.3)) {
      LookupRequest request = LookupRequest.newBuilder().addKeys(notice.getKey()).build();
      transport.sendLookup(cluster.drawNodeId(), request, (key, result) -> {});
    }
  }

  private void sendRead() {
    int nodeId = cluster.drawNodeId();
    switch (random.nextInt(20)) {
      case 0, 1 -> {
        ExplainRequest request = ExplainRequest.newBuilder().setKey(graph.drawFactKey()).build();
        transport.sendCall(nodeId, api -> api.explain(request), response -> {});
      }
      case 2, 3 -> {
        GetRequest request =
            GetRequest.newBuilder()
                .addKeys(graph.drawEvidenceKey())
                .addKeys(graph.drawEvidenceKey())
                .build();
        transport.sendCall(nodeId, api -> api.getEvidence(request), response -> {});
      }
      case 4 -> sendScan(nodeId);
      case 5 -> inspectionLoad.sendListing();
      default -> sendLookup(nodeId);
    }
  }

  private void sendScan(int nodeId) {
    if (random.nextBoolean()) {
      ScanFactsRequest request =
          ScanFactsRequest.newBuilder()
              .setShard(random.nextInt(cluster.getSettings().shardCount()))
              .build();
      transport.sendCall(nodeId, api -> api.scanFacts(request), response -> {});
    } else {
      ScanEvidenceRequest request = ScanEvidenceRequest.newBuilder().setPrefix("e1").build();
      transport.sendCall(nodeId, api -> api.scanEvidence(request), response -> {});
    }
  }

  private void sendLookup(int nodeId) {
    LookupRequest.Builder request =
        LookupRequest.newBuilder()
            .setFirstId(random.nextInt(1_000))
            .setIncludeStaleValue(random.nextBoolean())
            .setWaitMs(scheduler.drawElement(List.of(0, 0, 0, 0, 20, 500)));
    do {
      request.addKeys(graph.drawFactKey());
    } while (random.nextBoolean());
    if (request.getFirstId() % 5 == 0) {
      request.addAllDefinitions(catalog.listReadDefinitions(request.getKeys(0)));
    }
    if (request.getFirstId() % 2 == 0) {
      transport.sendLookup(nodeId, request.build(), (key, result) -> {});
    } else {
      var _ = transport.sendConsistentLookup(nodeId, request.setIsConsistent(true).build());
    }
  }
}
