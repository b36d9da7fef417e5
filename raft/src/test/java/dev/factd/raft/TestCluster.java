package dev.factd.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.raft.RaftCore;
import dev.factd.consensus.replica.Replica;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** The replicas of one group in this process, with real sockets and directories. */
final class TestCluster implements AutoCloseable {
  private static final int MAX_NODE_COUNT = 5;

  // Below the launcher's port blocks and the ephemeral ports, which another test or a connection
  // could take while a node is stopped.
  private static final int FIRST_PORT = 2_000;
  private static final int PORT_COUNT = 5_000;

  /** Concurrent clusters in one process never share a port. */
  private static final AtomicInteger NEXT_PORT_INDEX =
      new AtomicInteger(new Random().nextInt(PORT_COUNT));

  record Running(TestNode node, ConsensusGroup group, RecordingStateMachine state) {}

  int groupId = 1;
  final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

  /** The values whose commit a leader has confirmed. */
  final List<String> committedValues = new ArrayList<>();

  /** No replica takes an early snapshot, unless a test shortens the interval. */
  RaftSettings settings = RaftSettings.createDefault().withCompactionIntervalMillis(3_600_000);

  /** With a low limit the state stays small, so that snapshots stay frequent. */
  int maxValueBytes = Integer.MAX_VALUE;

  /** Gets every frame that a node receives, on an I/O thread, and decides when to deliver it. */
  volatile Consumer<ReceivedFrame> frameInterceptor = ReceivedFrame::deliver;

  Members knownMembers;
  LogPosition knownPosition = LogPosition.EMPTY;
  int preferredLeader;

  /**
   * Another process may bind the port of a node that is not running, and would fence this cluster's
   * nodes.
   */
  private final String clusterId = UUID.randomUUID().toString();

  private final Path directory;
  private final Map<Integer, String> addresses = new HashMap<>();
  private final Map<Integer, Running> nodes = new ConcurrentSkipListMap<>();
  private final Set<Integer> movedNodeIds = new HashSet<>();
  private final Random random = new Random(1);

  TestCluster(Path directory, int voterCount) {
    this.directory = directory;
    knownMembers = new Members(IntStream.range(0, voterCount).boxed().toList(), List.of());
    for (int nodeId = 0; nodeId < MAX_NODE_COUNT; nodeId++) {
      addresses.put(nodeId, "127.0.0.1:" + findFreePort());
    }
  }

  static int findFreePort() {
    int port = FIRST_PORT + NEXT_PORT_INDEX.getAndIncrement() % PORT_COUNT;
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    } catch (IOException e) {
      return findFreePort();
    }
  }

  static ConditionFactory await() {
    return Awaitility.await()
        .dontCatchUncaughtExceptions()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(5))
        .atMost(Duration.ofSeconds(60));
  }

  /** Asserts that {@code condition} holds for longer than an election can take. */
  static void assertRemainsTrue(Callable<Boolean> condition) throws Exception {
    assertThat(remainsTrue(condition)).isTrue();
  }

  static boolean remainsTrue(Callable<Boolean> condition) throws Exception {
    for (int pollCount = 0; pollCount < 250; pollCount++) {
      if (!condition.call()) {
        return false;
      }
      Thread.sleep(10);
    }
    return true;
  }

  void startVoters() throws IOException {
    for (int nodeId : knownMembers.voters()) {
      startNodes(nodeId);
    }
  }

  void startNodes(int... nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      openGroup(nodeId, createNode(nodeId));
    }
  }

  TestNode createNode(int nodeId) throws IOException {
    TestNode node =
        new TestNode(
            clusterId, nodeId, addresses, getDataDirectory(nodeId), settings, fatalErrors::add);
    node.transport.setHandler(
        HostContext.CHANNEL,
        (senderId, payload) ->
            frameInterceptor.accept(ReceivedFrame.decode(senderId, node, payload)));
    return node;
  }

  void openGroup(int nodeId, TestNode node) {
    RecordingStateMachine state = new RecordingStateMachine(maxValueBytes);
    ConsensusGroup group =
        node.consensus.openGroup(
            groupId,
            new CommittedMembers(knownMembers, knownPosition),
            preferredLeader,
            state,
            node.loop);
    nodes.put(nodeId, new Running(node, group, state));
  }

  void crashNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      nodes.remove(nodeId).node.crash();
    }
  }

  /** Gives {@code nodeId} a new address and an empty disk. The caller stops the returned node. */
  Running moveToNewHost(int nodeId) {
    Running previous = nodes.remove(nodeId);
    movedNodeIds.add(nodeId);
    addresses.put(nodeId, "127.0.0.1:" + findFreePort());
    nodes.values().forEach(running -> running.node.transport.setPeerAddresses(addresses));
    return previous;
  }

  String getAddress(int nodeId) {
    return addresses.get(nodeId);
  }

  Running getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  RecordingStateMachine getState(int nodeId) {
    return nodes.get(nodeId).state;
  }

  /** Reads the Raft core of {@code nodeId} on its loop. */
  <T> T readCore(int nodeId, Function<RaftCore, T> reader) {
    Running running = getNode(nodeId);
    return CompletableFuture.supplyAsync(
            () -> reader.apply(((Replica) running.group).findCore()), running.node.executor)
        .join();
  }

  Path getDataDirectory(int nodeId) {
    return directory.resolve((movedNodeIds.contains(nodeId) ? "moved-" : "node-") + nodeId);
  }

  Path getSavedDirectory(int nodeId) {
    return directory.resolve("saved-" + nodeId);
  }

  Path getGroupDirectory(int nodeId) {
    return getDataDirectory(nodeId).resolve("groups/" + groupId);
  }

  /** Returns the replica's files with {@code extension}, sorted by name. */
  List<Path> listFiles(int nodeId, String extension) throws IOException {
    Path parent =
        getGroupDirectory(nodeId).resolve(extension.equals("segment") ? "log" : "snapshot");
    try (Stream<Path> files = Files.list(parent)) {
      return files.filter(file -> file.toString().endsWith("." + extension)).sorted().toList();
    }
  }

  void wipeDisk(int nodeId) throws IOException {
    FileUtils.deleteDirectory(getDataDirectory(nodeId).toFile());
  }

  void saveDisk(int nodeId) throws IOException {
    FileUtils.deleteDirectory(getSavedDirectory(nodeId).toFile());
    FileUtils.copyDirectory(getDataDirectory(nodeId).toFile(), getSavedDirectory(nodeId).toFile());
  }

  void restoreDisk(int nodeId) throws IOException {
    wipeDisk(nodeId);
    FileUtils.copyDirectory(getSavedDirectory(nodeId).toFile(), getDataDirectory(nodeId).toFile());
  }

  /** Drops all messages to and from {@code isolatedId}. Connections stay open. */
  void isolateNode(int isolatedId) {
    nodes.forEach(
        (nodeId, running) ->
            running.node.transport.injectFaults(
                nodeId == isolatedId ? addresses.keySet() : Set.of(isolatedId), 0));
  }

  void healNetwork() {
    nodes.values().forEach(running -> running.node.transport.injectFaults(Set.of(), 0));
  }

  /** Returns the node that leads in the highest term. */
  Optional<Integer> findLeader() {
    return nodes.keySet().stream()
        .filter(nodeId -> getState(nodeId).isLeader)
        .max((first, second) -> Long.compare(getLeaderTerm(first), getLeaderTerm(second)));
  }

  long getLeaderTerm(int nodeId) {
    return getState(nodeId).leaderTerms.getLast();
  }

  int waitForLeader() {
    return await().until(this::findLeader, Optional::isPresent).orElseThrow();
  }

  /** Makes {@code nodeId} the leader, whichever node won the election. */
  void moveLeadership(int nodeId) {
    await()
        .until(
            () -> {
              nodes.values().forEach(running -> running.group.transferLeadership(List.of(nodeId)));
              return findLeader().equals(Optional.of(nodeId));
            });
  }

  /** Commits {@code count} incompressible values, repeating those that a lost term dropped. */
  void commitValues(int count, int valueBytes) {
    int expectedCount = committedValues.size() + count;
    while (committedValues.size() < expectedCount) {
      int leaderId = waitForLeader();
      Running leader = getNode(leaderId);
      long term = getLeaderTerm(leaderId);
      for (int index = leader.state.getValues().size(); index < expectedCount; index++) {
        byte[] payload = new byte[valueBytes];
        random.nextBytes(payload);
        leader.group.append(term, payload);
      }
      await()
          .until(
              () ->
                  leader.state.getValues().size() >= expectedCount
                      || !leader.state.isLeader
                      || getLeaderTerm(leaderId) != term);
      recordCommittedValues(leaderId);
    }
  }

  /** Commits {@code marker} after whatever is in flight, appending it once in each term. */
  void commitMarker(String marker) {
    Set<Long> usedTerms = new HashSet<>();
    await()
        .failFast(() -> assertThat(fatalErrors).isEmpty())
        .until(
            () -> {
              Optional<Integer> leader = findLeader();
              if (leader.isEmpty()) {
                return false;
              }
              int leaderId = leader.orElseThrow();
              long term = getLeaderTerm(leaderId);
              String value = marker + " in term " + term;
              if (usedTerms.add(term)) {
                appendValue(leaderId, term, value);
              }
              if (!getState(leaderId).getValues().contains(value)) {
                return false;
              }
              recordCommittedValues(leaderId);
              return true;
            });
  }

  private void recordCommittedValues(int leaderId) {
    List<String> values = getState(leaderId).getValues();
    assertThat(values.subList(0, committedValues.size()).equals(committedValues))
        .as("leader %d has every committed value", leaderId)
        .isTrue();
    committedValues.addAll(values.subList(committedValues.size(), values.size()));
  }

  /** Commits values until {@code nodeId} has deleted the start of its log. */
  void commitUntilLogIsCompacted(int nodeId) throws IOException {
    waitForConvergence();
    Path firstSegment = listFiles(nodeId, "segment").getFirst();
    while (Files.exists(firstSegment)) {
      commitValues(5, 1_000);
    }
    waitForConvergence();
  }

  void appendValue(int nodeId, long term, String value) {
    getNode(nodeId).group.append(term, value.getBytes(ISO_8859_1));
  }

  /** Waits until each running node has caught up and holds exactly the committed values. */
  void waitForConvergence() {
    nodes.forEach(
        (nodeId, running) ->
            await()
                .alias("node " + nodeId + " converges")
                .failFast(() -> assertThat(fatalErrors).isEmpty())
                .until(
                    () ->
                        running.state.isCaughtUp
                            && running.state.getValues().equals(committedValues)));
  }

  /** Repeats changeMembers, as its contract requires, until a leader reports {@code target}. */
  void changeMembers(Members target) {
    await()
        .until(
            () -> {
              nodes.values().forEach(running -> running.group.changeMembers(target));
              return findLeader()
                  .filter(leader -> getState(leader).reportedMembers.getLast().equals(target))
                  .isPresent();
            });
  }

  Throwable takeFatalError() {
    await().until(() -> !fatalErrors.isEmpty());
    return fatalErrors.removeFirst();
  }

  @Override
  public void close() {
    List.copyOf(nodes.keySet()).forEach(this::crashNodes);
    assertThat(fatalErrors).isEmpty();
  }
}
