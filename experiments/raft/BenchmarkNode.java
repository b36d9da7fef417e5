package dev.factd.server.runtime;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.Members;
import dev.factd.consensus.StateMachine;
import dev.factd.core.api.EventLoop;
import dev.factd.raft.RaftHost;
import dev.factd.raft.RaftSettings;
import dev.factd.transport.Addresses;
import dev.factd.transport.PeerListener;
import dev.factd.transport.PeerTransport;
import dev.factd.transport.TransportConfig;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * One of three processes that experiments/raft/run.py starts, with the server's loops. Each group
 * that it leads keeps a fixed number of entries in flight, or appends at random times at a mean
 * rate. An entry holds the time of its append, from a clock that the processes of one Linux machine
 * share.
 */
public final class BenchmarkNode implements StateMachine {
  private static final Recorder LEADER_LATENCY = new Recorder(3);
  private static final Recorder FOLLOWER_LATENCY = new Recorder(3);

  private final CompletableFuture<ConsensusGroup> group = new CompletableFuture<>();
  private final int groupId;
  private final int entryBytes;
  private final int inFlightCount;
  private final int entriesPerSecond;
  private final EventLoop loop;
  private long leaderTerm = -1;

  private BenchmarkNode(int groupId, int entryBytes, String load, EventLoop loop) {
    this.loop = loop;
    this.groupId = groupId;
    this.entryBytes = entryBytes;
    boolean isRate = load.endsWith("/s");
    inFlightCount = isRate ? 0 : Integer.parseInt(load);
    entriesPerSecond = isRate ? Integer.parseInt(load.replace("/s", "")) : 0;
  }

  /**
   * Arguments: node id, directory, groups, entry bytes, entries in flight or "RATE/s", three
   * addresses.
   */
  public static void main(String[] args) throws Exception {
    int nodeId = Integer.parseInt(args[0]);
    Map<Integer, String> addresses = Map.of(0, args[5], 1, args[6], 2, args[7]);
    String address = args[5 + nodeId];
    InetSocketAddress bindAddress =
        new InetSocketAddress(
            InetAddress.getLoopbackAddress(), Addresses.parseAddress(address).getPort());
    EventLoops loops = new EventLoops();
    PeerTransport transport =
        new PeerTransport(
            new TransportConfig(nodeId, "benchmark", bindAddress, address, null),
            loops.getNodeIoLoop());
    transport.setGroupThreads(loops.getShardThreads());
    RaftHost host =
        new RaftHost(
            Path.of(args[1]), transport, RaftSettings.createDefault(), FatalErrors::haltProcess);
    transport.addPeerListener(
        new PeerListener() {
          @Override
          public void onPeerRefused(int peerId) {
            System.out.println("refused " + System.nanoTime());
          }
        });
    transport.start();
    transport.setPeerAddresses(addresses);
    Members members = new Members(List.of(0, 1, 2), List.of());
    for (int groupId = 0; groupId < Integer.parseInt(args[2]); groupId++) {
      BenchmarkNode state =
          new BenchmarkNode(
              groupId,
              Integer.parseInt(args[3]),
              args[4],
              groupId == 0 ? loops.getNodeLoop() : loops.getShardLoop(groupId - 1));
      state.group.complete(
          host.openGroup(
              groupId, CommittedMembers.createFounding(members), groupId % 3, state, state.loop));
    }
    while (System.in.read() >= 0) {
      System.out.println(
          "report" + formatLatency(LEADER_LATENCY) + formatLatency(FOLLOWER_LATENCY));
    }
    System.exit(0);
  }

  private static String formatLatency(Recorder recorder) {
    Histogram nanos = recorder.getIntervalHistogram();
    return String.format(
        Locale.ROOT,
        " %d %d %d",
        nanos.getTotalCount(),
        nanos.getValueAtPercentile(50),
        nanos.getValueAtPercentile(99));
  }

  private void appendEntry() {
    group
        .join()
        .append(leaderTerm, ByteBuffer.allocate(entryBytes).putLong(System.nanoTime()).array());
  }

  private void appendAtRate(long term) {
    if (term == leaderTerm && entriesPerSecond > 0) {
      appendEntry();
      double delayNanos = ThreadLocalRandom.current().nextExponential() * 1e9 / entriesPerSecond;
      loop.schedule((long) delayNanos, () -> appendAtRate(term));
    }
  }

  @Override
  public void applyEntry(long logIndex, long term, byte[] payload) {
    long latencyNanos = System.nanoTime() - ByteBuffer.wrap(payload).getLong();
    (term == leaderTerm ? LEADER_LATENCY : FOLLOWER_LATENCY).recordValue(latencyNanos);
    if (term == leaderTerm && inFlightCount > 0) {
      appendEntry();
    }
  }

  @Override
  public void onLeaderStart(long term) {
    System.out.println("leader " + groupId + " " + System.nanoTime());
    leaderTerm = term;
    appendAtRate(term);
    for (int index = 0; index < inFlightCount; index++) {
      appendEntry();
    }
  }

  @Override
  public void onLeaderStop() {
    leaderTerm = -1;
  }

  @Override
  public void onMembersChange(CommittedMembers members) {}

  @Override
  public void onCaughtUp() {}

  @Override
  public Snapshot captureSnapshot() {
    return new Snapshot() {
      @Override
      public void writeTo(OutputStream output) {}

      @Override
      public void close() {}
    };
  }

  @Override
  public Runnable readSnapshot(InputStream input, Executor releaser) {
    return () -> {};
  }
}
