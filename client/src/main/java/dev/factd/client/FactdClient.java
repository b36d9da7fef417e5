package dev.factd.client;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import dev.factd.client.NoticeConsumer.Mode;
import dev.factd.client.internal.Cluster;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactGroup;
import dev.factd.protocol.FactGroups;
import dev.factd.protocol.FunctionInfo;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.GetRolloutRequest;
import dev.factd.protocol.InitClusterResponse;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListFactsResponse;
import dev.factd.protocol.ListedFact;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.ReserveStopRequest;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.RolloutChange;
import dev.factd.protocol.ScanEvidenceRequest;
import dev.factd.protocol.ScanEvidenceResponse;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.ScanFactsResponse;
import dev.factd.protocol.ScannedFact;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.Topology;
import dev.factd.protocol.TrustDisksResponse;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.protocol.WorkerInfo;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A client of one cluster, with blocking calls. Thread-safe: share it, because concurrent calls are
 * batched. A call is retried on other nodes until its timeout, then throws a {@link
 * FactdException}.
 */
public final class FactdClient implements AutoCloseable {
  private final ClientOptions options;
  private final Cluster cluster;
  private final AsyncFactdClient asyncClient;
  private final PublisherSet publishers;

  private FactdClient(
      ClientOptions options,
      Cluster cluster,
      AsyncFactdClient asyncClient,
      PublisherSet publishers) {
    this.publishers = publishers;
    this.options = options;
    this.cluster = cluster;
    this.asyncClient = asyncClient;
  }

  /** Starts connecting, and returns at once. Calls wait for the connection. */
  public static FactdClient connect(ClientOptions options) {
    Cluster cluster = Cluster.connect(options);
    return new FactdClient(
        options, cluster, new AsyncFactdClient(cluster, options), new PublisherSet());
  }

  /** Connects to comma-separated {@code host:port} endpoints with the default options. */
  public static FactdClient connect(String endpoints) {
    return connect(ClientOptions.of(endpoints));
  }

  public AsyncFactdClient async() {
    return asyncClient;
  }

  /**
   * Returns a view with another timeout. It shares the connections, so closing either closes both.
   */
  public FactdClient withTimeout(Duration timeout) {
    return new FactdClient(
        options.withTimeout(timeout),
        cluster,
        new AsyncFactdClient(asyncClient, timeout),
        publishers);
  }

  /**
   * Applies the changes atomically if the conditions hold. The outcome is APPLIED or
   * CONDITION_FAILED. The client sets the id.
   */
  public WriteResponse write(WriteRequest request) {
    return cluster.await(() -> asyncClient.startBlockingWrite(request));
  }

  /**
   * Like {@link #write}, for up to 262,144 puts and deletes of evidence with up to 128 MiB. It
   * uploads them in parts, each within the timeout, and then publishes them as one revision. It
   * first waits for this client's earlier writes of the same keys.
   */
  public WriteResponse writeStaged(WriteRequest request) {
    cluster.await(() -> asyncClient.finishEarlierWrites(request));
    return StagedWriter.writeStaged(this, request);
  }

  /**
   * Returns a revision at which the evidence has every transaction of a PostgreSQL source through
   * {@code lsn}. Later lookups reflect them.
   */
  public long waitForSource(String source, String lsn, Duration timeout)
      throws InterruptedException, TimeoutException {
    return SourcePoller.waitForLsn(this, source, lsn, timeout);
  }

  /** Stores an evidence record. */
  public WriteResponse put(String key, ByteString value) {
    return cluster.await(() -> asyncClient.put(key, value));
  }

  /**
   * Stores a record that expires; see {@link AsyncFactdClient#put(String, ByteString, Duration)}.
   */
  public WriteResponse put(String key, ByteString value, Duration ttl) {
    return cluster.await(() -> asyncClient.put(key, value, ttl));
  }

  /** Stores evidence records atomically. */
  public WriteResponse putAll(Map<String, ByteString> values) {
    return cluster.await(() -> asyncClient.putAll(values));
  }

  /**
   * Stores a record if its version is {@code expectedVersion}, where 0 means absent. Otherwise the
   * outcome is CONDITION_FAILED. Take the version from an {@link EvidenceRecord} or a {@link
   * WriteResponse}.
   */
  public WriteResponse compareAndSet(String key, long expectedVersion, ByteString value) {
    return write(AsyncFactdClient.createCompareAndSet(key, expectedVersion, value));
  }

  /** Deletes an evidence record. */
  public WriteResponse delete(String key) {
    return cluster.await(() -> asyncClient.delete(key));
  }

  /**
   * Deletes the evidence records with a non-empty key prefix, and returns their number. This is not
   * atomic, and is safe to repeat. The timeout applies to each batch. A record that is created
   * meanwhile may remain.
   */
  public long deleteByPrefix(String prefix) {
    return PrefixDeleter.deleteEvidence(this, prefix);
  }

  /** Like {@link #deleteByPrefix}, for facts. */
  public long deleteFactsByPrefix(String prefix) {
    return PrefixDeleter.deleteFacts(this, prefix);
  }

  /** Replaces or creates a definition. The fact and its dependents become stale. */
  public WriteResponse redefine(Definition definition) {
    return cluster.await(() -> asyncClient.redefine(definition));
  }

  /** Runs the fact's function again although its inputs are unchanged. */
  public WriteResponse invalidate(String key) {
    return cluster.await(() -> asyncClient.invalidate(key));
  }

  /** Deletes a fact and its definition. */
  public WriteResponse deleteFact(String key) {
    return cluster.await(() -> asyncClient.deleteFact(key));
  }

  /** Makes the function's facts stale. Only workers with this version repair them. */
  public WriteResponse setFunctionVersion(String function, int version) {
    return cluster.await(() -> asyncClient.setFunctionVersion(function, version));
  }

  /** Like {@link #setFunctionVersion}, but refused unless a connected worker has that version. */
  public WriteResponse deployFunctionVersion(String function, int version) {
    return cluster.await(() -> asyncClient.deployFunctionVersion(function, version));
  }

  /** Starts or widens a gradual rollout; see {@link AsyncFactdClient#startRollout}. */
  public WriteResponse startRollout(String function, int version, double percent) {
    return cluster.await(() -> asyncClient.startRollout(function, version, percent));
  }

  /** Moves no further fact of the function's rollout. */
  public WriteResponse pauseRollout(String function) {
    return cluster.await(() -> asyncClient.pauseRollout(function));
  }

  /** Continues a paused rollout, and accepts its failures so far. */
  public WriteResponse resumeRollout(String function) {
    return cluster.await(() -> asyncClient.resumeRollout(function));
  }

  /**
   * Returns the moved facts to the previous version. A wait for the revision covers their repairs.
   */
  public WriteResponse abortRollout(String function) {
    return cluster.await(() -> asyncClient.abortRollout(function));
  }

  /** Starts or changes a rollout with any options. */
  public WriteResponse changeRollout(RolloutChange change) {
    return cluster.await(() -> asyncClient.changeRollout(change));
  }

  /** Reads the function's last rollout. Its state is NONE if there is none. */
  public Rollout getRollout(String function) {
    return cluster.await(() -> asyncClient.getRollout(function));
  }

  /** Reads a function's last rollout with any options. */
  public Rollout getRollout(GetRolloutRequest request) {
    return cluster.await(() -> asyncClient.getRollout(request));
  }

  /** Returns the function's rollout when it is not RUNNING, or else at {@code timeout}. */
  public Rollout waitForRollout(String function, Duration timeout) {
    return cluster.await(() -> asyncClient.waitForRollout(function, timeout));
  }

  /** Lists the functions that have a worker or a stale fact, or whose version was ever set. */
  public List<FunctionInfo> listFunctions() {
    return cluster.await(asyncClient::listFunctions);
  }

  /** Lists the connected workers. */
  public List<WorkerInfo> listWorkers() {
    return cluster.await(asyncClient::listWorkers);
  }

  /** Limits how long churn coalescing holds writes to keys with a prefix. */
  public WriteResponse setHoldPolicy(String prefix, Duration maxHold) {
    return cluster.await(() -> asyncClient.setHoldPolicy(prefix, maxHold));
  }

  /** Removes the hold policy of exactly this prefix. */
  public WriteResponse removeHoldPolicy(String prefix) {
    return cluster.await(() -> asyncClient.removeHoldPolicy(prefix));
  }

  /** Reads an evidence record. Its version is 0 if it does not exist. */
  public EvidenceRecord get(String key) {
    return cluster.await(() -> asyncClient.get(key));
  }

  /** Reads evidence records at one revision. */
  public GetResponse getAll(List<String> keys) {
    return cluster.await(() -> asyncClient.getAll(keys));
  }

  /** Defines a fact that has no definition. The response lists a key that has a different one. */
  public DefineResponse define(Definition definition) {
    return cluster.await(() -> asyncClient.define(definition));
  }

  /**
   * Defines any number of facts, not atomically. The timeout applies to each chunk, and repeating
   * the call is safe. {@code created_count} omits facts that a retried attempt created.
   */
  public DefineResponse defineAll(List<Definition> definitions) {
    return cluster.await(() -> asyncClient.defineAll(definitions));
  }

  /** Looks up a fact. The status is VALID, STALE, FAILED or NOT_FOUND. */
  public LookupResult lookup(String key) {
    return cluster.await(() -> asyncClient.lookup(key));
  }

  /** Looks up a fact, with a wait time or its stale value. */
  public LookupResult lookup(String key, LookupOptions options) {
    return cluster.await(() -> asyncClient.lookup(key, options));
  }

  /**
   * Looks up any number of facts independently, and returns the results in the order of the keys.
   * The timeout applies to each chunk of keys.
   */
  public List<LookupResult> lookupAll(List<String> keys) {
    return cluster.await(() -> asyncClient.lookupAll(keys));
  }

  /** Looks up facts independently, with a wait time or their stale values. */
  public List<LookupResult> lookupAll(List<String> keys, LookupOptions options) {
    return cluster.await(() -> asyncClient.lookupAll(keys, options));
  }

  /** Looks up at most 16,384 facts. All VALID results hold at the response's revision. */
  public LookupResponse lookupConsistent(List<String> keys, LookupOptions options) {
    return cluster.await(() -> asyncClient.lookupConsistent(keys, options));
  }

  /**
   * Looks up a fact. If it is undefined and define on read is enabled for its key, it gets {@code
   * definition}. It is ordered like {@link #define}, and its outcome can be unknown.
   */
  public LookupResult lookupOrDefine(Definition definition, LookupOptions options) {
    return cluster.await(() -> asyncClient.lookupOrDefine(definition, options));
  }

  /** Returns what a fact was computed from, why it is stale, and what its repair waits for. */
  public ExplainResponse explain(String key) {
    return cluster.await(() -> asyncClient.explain(key));
  }

  /** Creates a durable subscription to facts with a key prefix, unless it exists. */
  public void subscribe(String name, String prefix) {
    cluster.await(() -> asyncClient.subscribe(name, prefix));
  }

  /**
   * Creates a durable subscription with any options, unless it exists. The client sets the request
   * id.
   */
  public void subscribe(SubscribeRequest request) {
    cluster.await(() -> asyncClient.subscribe(request));
  }

  /** Deletes a subscription and its backlog. */
  public void unsubscribe(String name) {
    cluster.await(() -> asyncClient.unsubscribe(name));
  }

  /**
   * Founds a cluster on its founding nodes, which must all run and be empty. Returns those nodes,
   * before they are ready.
   */
  public InitClusterResponse initCluster() {
    return cluster.await(asyncClient::initCluster);
  }

  /**
   * Lets the running nodes continue without those that are down. Like {@code --trust-disk}, it
   * loses acknowledged writes if a disk is an old copy. Returns before the groups serve.
   */
  public TrustDisksResponse trustDisks() {
    return cluster.await(asyncClient::trustDisks);
  }

  /** Adds a node, or changes its labels. Replicas move to it in the background. */
  public Topology addNode(NodeInfo node) {
    return cluster.await(() -> asyncClient.addNode(node));
  }

  /** Starts to move a node's replicas away. It then leaves the topology, for ever. */
  public Topology removeNode(int nodeId) {
    return cluster.await(() -> asyncClient.removeNode(nodeId));
  }

  /** Starts to split shards until there are at least {@code shardCount}. Shards never merge. */
  public Topology splitShards(int shardCount) {
    return cluster.await(() -> asyncClient.splitShards(shardCount));
  }

  /** Starts to raise the replica count, or keeps it. It then no longer rises by itself. */
  public Topology setReplicaCount(int replicaCount) {
    return cluster.await(() -> asyncClient.setReplicaCount(replicaCount));
  }

  /**
   * Raises the feature level for ever, if every node runs a release that supports {@code level}.
   */
  public Topology raiseFeatureLevel(int level) {
    return cluster.await(() -> asyncClient.raiseFeatureLevel(level));
  }

  /** Adds {@code newNode} and starts to remove {@code oldNodeId}, atomically. */
  public Topology replaceNode(int oldNodeId, NodeInfo newNode) {
    return cluster.await(() -> asyncClient.replaceNode(oldNodeId, newNode));
  }

  /** Reads the topology from one node. */
  public Topology getTopology() {
    return cluster.await(asyncClient::getTopology);
  }

  /** Reads the status of one node: the pinned one, or else any. */
  public NodeStatus getNodeStatus() {
    return cluster.await(asyncClient::getNodeStatus);
  }

  /**
   * Reads the status of every node, with one attempt of at most 2 s each. A pinned client reports
   * only its node.
   */
  public List<NodeReport> getNodeStatuses() {
    return cluster.await(asyncClient::getNodeStatuses);
  }

  /** See {@link AsyncFactdClient#reserveStop}. */
  public void reserveStop(NodeInfo node, ReserveStopRequest request) {
    cluster.await(() -> asyncClient.reserveStop(node, request));
  }

  /**
   * Iterates over the facts with a key prefix, in no useful order. The iterator blocks for pages.
   */
  public Iterator<ScannedFact> scanFacts(String prefix) {
    return scanAllShards(ScanFactsRequest.newBuilder().setPrefix(prefix).build());
  }

  /** Like {@link #scanFacts(String)}, for the definitions with their input hints. */
  public Iterator<Definition> scanDefinitions(String prefix) {
    return Iterators.transform(
        scanAllShards(
            ScanFactsRequest.newBuilder().setPrefix(prefix).setIncludeHints(true).build()),
        ScannedFact::getDefinition);
  }

  private Iterator<ScannedFact> scanAllShards(ScanFactsRequest request) {
    return Iterators.concat(
        IntStream.range(0, getTopology().getShardsCount())
            .mapToObj(shard -> scanShard(request.toBuilder().setShard(shard).build()))
            .iterator());
  }

  /** Iterates over one shard's facts with a key prefix. */
  public Iterator<ScannedFact> scanFacts(int shard, String prefix) {
    return scanShard(ScanFactsRequest.newBuilder().setShard(shard).setPrefix(prefix).build());
  }

  private Iterator<ScannedFact> scanShard(ScanFactsRequest firstRequest) {
    return new PageIterator<>(
        cursor -> {
          ScanFactsRequest request = firstRequest.toBuilder().setCursor(cursor).build();
          ScanFactsResponse page = cluster.await(() -> asyncClient.scanFacts(request));
          return new PageIterator.Page<>(page.getFactsList(), page.getNextCursor());
        });
  }

  /** Returns one page of the facts that match the request, with their groups. */
  public ListFactsResponse listFactsPage(ListFactsRequest request) {
    return cluster.await(() -> asyncClient.listFactsPage(request));
  }

  /** Iterates over all facts that match the request's filters, in no useful order. */
  public Iterator<ListedFact> listFacts(ListFactsRequest request) {
    return new PageIterator<>(
        cursor -> {
          ListFactsResponse page = listFactsPage(request.toBuilder().setCursor(cursor).build());
          return new PageIterator.Page<>(page.getFactsList(), page.getNextCursor());
        });
  }

  /** Counts the facts that match the request's filters, by function, status and cause. */
  public List<FactGroup> groupFacts(ListFactsRequest request) {
    FactGroups groups = new FactGroups();
    new PageIterator<FactGroup>(
            cursor -> {
              ListFactsResponse page =
                  listFactsPage(request.toBuilder().setOmitFacts(true).setCursor(cursor).build());
              return new PageIterator.Page<>(page.getGroupsList(), page.getNextCursor());
            })
        .forEachRemaining(groups::addGroup);
    return groups.getGroups();
  }

  /** Iterates over the facts that depend on an evidence record, directly or through other facts. */
  public Iterator<ListedFact> listDependents(String evidenceKey) {
    return listFacts(
        ListFactsRequest.newBuilder()
            .setDependsOn(InputKey.newBuilder().setKey(evidenceKey))
            .build());
  }

  /**
   * Returns when the dependents of a revision are repaired or FAILED, or else returns the progress
   * at {@code timeout}.
   */
  public RepairProgress waitForRepairs(long revision, Duration timeout) {
    return waitForRepairs(
        WaitForRepairsRequest.newBuilder().setRevision(revision).build(), timeout);
  }

  /** Like {@link #waitForRepairs(long, Duration)}, and the request may name the write's keys. */
  public RepairProgress waitForRepairs(WaitForRepairsRequest request, Duration timeout) {
    return cluster.await(() -> asyncClient.waitForRepairs(request, timeout));
  }

  /** Iterates over the evidence records with a key prefix, in no useful order. */
  public Iterator<EvidenceRecord> scanEvidence(String prefix) {
    return new PageIterator<>(
        cursor -> {
          ScanEvidenceRequest request =
              ScanEvidenceRequest.newBuilder().setPrefix(prefix).setCursor(cursor).build();
          ScanEvidenceResponse page = cluster.await(() -> asyncClient.scanEvidence(request));
          return new PageIterator.Page<>(page.getRecordsList(), page.getNextCursor());
        });
  }

  /** Starts delivering the notices of an existing subscription, from its durable cursor. */
  public NoticeConsumer consume(String name, NoticeHandler handler) {
    return new NoticeConsumer(
            cluster, options.timeout(), name, Collections.emptyIterator(), handler, Mode.AUTOMATIC)
        .start();
  }

  /** Like {@link #consume}, but only {@link NoticeConsumer#acknowledge} acknowledges notices. */
  public NoticeConsumer consumeWithManualAcknowledgement(String name, NoticeHandler handler) {
    return new NoticeConsumer(
            cluster, options.timeout(), name, Collections.emptyIterator(), handler, Mode.MANUAL)
        .start();
  }

  /**
   * Like {@link #consumeWithManualAcknowledgement}, and at once takes all shards from an earlier
   * consumer of this kind, even from a paused one. That consumer reconnects until it is closed, so
   * the caller must elect one of its instances.
   */
  public NoticeConsumer consumeExclusively(String name, NoticeHandler handler) {
    return new NoticeConsumer(
            cluster, options.timeout(), name, Collections.emptyIterator(), handler, Mode.EXCLUSIVE)
        .start();
  }

  /**
   * Subscribes, then delivers every existing fact to {@code factHandler} and every later commit to
   * {@code noticeHandler}, with no gap. A notice may carry a version that the scan already
   * returned.
   */
  public NoticeConsumer consumeFromCurrentState(
      String name, String prefix, Consumer<ScannedFact> factHandler, NoticeHandler noticeHandler) {
    return consumeFromCurrentState(
        SubscribeRequest.newBuilder().setName(name).setPrefix(prefix).build(),
        factHandler,
        noticeHandler);
  }

  /** The same, for a subscription with any options. */
  public NoticeConsumer consumeFromCurrentState(
      SubscribeRequest request, Consumer<ScannedFact> factHandler, NoticeHandler noticeHandler) {
    subscribe(request);
    Iterator<Runnable> scanSteps =
        Iterators.transform(scanFacts(request.getPrefix()), fact -> () -> factHandler.accept(fact));
    return new NoticeConsumer(
            cluster, options.timeout(), request.getName(), scanSteps, noticeHandler, Mode.AUTOMATIC)
        .start();
  }

  public Publisher createPublisher() {
    Publisher publisher = new Publisher(cluster, asyncClient, publishers, options.timeout());
    publishers.addPublisher(publisher);
    return publisher;
  }

  /**
   * Flushes the publishers, and then fails unfinished calls, stops consumers and closes the
   * connections. The client is closed even if a flush throws.
   */
  @Override
  public void close() {
    try {
      publishers.flushAll();
    } finally {
      closeWithoutFlush();
    }
  }

  void closeWithoutFlush() {
    cluster.close();
  }
}
