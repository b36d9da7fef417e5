package dev.factd.transport;

import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.factd.testsupport.OpenBugException;
import dev.factd.transport.incarnation.Announcement;
import dev.factd.transport.incarnation.Incarnation;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A new transport with an earlier one's incarnation has the memory that one had at its start. */
final class RevertedProcessTest {
  private static final int CHANNEL = 10;
  private static final int PEER_ID = 1;
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final List<TestProcess> processes = new ArrayList<>();
  private final Map<Integer, Socket> portReservations = new HashMap<>();

  private final class TestProcess {
    final CompletableFuture<Integer> revealingPeerId = new CompletableFuture<>();
    final Set<Byte> receivedValues = ConcurrentHashMap.newKeySet();
    final PeerTransport transport;

    TestProcess(int nodeId, long generation) throws IOException {
      InetSocketAddress address = new InetSocketAddress(LOOPBACK, reservePort(nodeId));
      transport =
          new PeerTransport(
              new TransportConfig(nodeId, "test", address, formatAddress(nodeId), null),
              loops.next(),
              IncarnationStore.NONE,
              () -> {},
              revealingPeerId::complete,
              new Incarnation(generation, new UUID(nodeId, generation)));
      transport.setHandler(CHANNEL, (_, payload) -> receivedValues.add(payload[0]));
      processes.add(this);
      transport.start();
    }

    void connectTo(int nodeId) throws IOException {
      transport.setPeerAddresses(Map.of(nodeId, formatAddress(nodeId)));
    }

    /** Sends {@code value}, and returns whether this or an earlier message with it has arrived. */
    boolean tryDeliver(TestProcess receiver, int value) {
      transport.send(
          receiver.transport.getNodeId(), Lane.CONTROL, CHANNEL, new byte[] {(byte) value});
      return receiver.receivedValues.contains((byte) value);
    }

    void close() {
      processes.remove(this);
      transport.close();
    }
  }

  @AfterEach
  void closeProcesses() throws IOException {
    List.copyOf(processes).forEach(TestProcess::close);
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    for (Socket socket : portReservations.values()) {
      socket.close();
    }
  }

  /** Node 0 opens the connections that both use, and node 2 accepts them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void revertedProcessStopsBeforeItsFirstMessage(int nodeId) throws IOException {
    TestProcess peer = new TestProcess(PEER_ID, 1);
    runUntilReported(nodeId, peer);

    TestProcess reverted = new TestProcess(nodeId, 1);
    reverted.connectTo(PEER_ID);

    assertThat(isDetectedBeforeAMessage(reverted, peer)).isTrue();
    assertThat(reverted.revealingPeerId).isCompletedWithValue(PEER_ID);
  }

  @Test
  void peerThatConnectsRevealsTheRevert() throws IOException {
    TestProcess peer = new TestProcess(PEER_ID, 1);
    peer.connectTo(0);
    runUntilReported(0, peer);

    assertThat(isDetectedBeforeAMessage(new TestProcess(0, 1), peer)).isTrue();
  }

  @Test
  void framesOfAnotherPeerDoNotHideTheRevert() throws IOException {
    TestProcess peer = new TestProcess(PEER_ID, 1);
    runUntilReported(0, peer);
    TestProcess reverted = new TestProcess(0, 1);
    TestProcess otherPeer = new TestProcess(2, 1);
    reverted.connectTo(2);
    waitUntil(() -> otherPeer.tryDeliver(reverted, 0));
    for (int count = 0; count < 10_000; count++) {
      otherPeer.tryDeliver(reverted, 0);
    }
    waitUntil(() -> otherPeer.tryDeliver(reverted, 1));

    reverted.connectTo(PEER_ID);

    assertThat(isDetectedBeforeAMessage(reverted, peer)).isTrue();
  }

  @Test
  void processSendsNoReportUntilTheyAreEnabled() throws IOException {
    TestProcess peer = new TestProcess(PEER_ID, 1);
    TestProcess original = new TestProcess(0, 1);
    exchangeMessages(original, peer);
    original.close();

    TestProcess reverted = new TestProcess(0, 1);
    reverted.connectTo(PEER_ID);

    assertThat(isDetectedBeforeAMessage(reverted, peer)).isFalse();
  }

  /** A node at another's former address can get a report that was meant for the other. */
  @Test
  void reportThatReachesAnotherNodeIsNoRevert() throws IOException {
    int formerId = 2;
    Incarnation incarnation = new Incarnation(1, new UUID(0, 1));
    List<Integer> revealingPeerIds = new ArrayList<>();
    RevertDetector process = new RevertDetector(incarnation.processId(), revealingPeerIds::add);
    RevertDetector replacement = new RevertDetector(new UUID(PEER_ID, 1), revealingPeerIds::add);
    process.enableReports();
    process.countFrame(formerId);

    replacement.recordHeartbeat(
        createHello(0, incarnation, RevertDetector.Report.NONE), process.createHeartbeat(formerId));
    process.verifyHello(createHello(PEER_ID, incarnation, replacement.getReport(0)));

    assertThat(replacement.getReport(0).frameCount()).isOne();
    assertThat(revealingPeerIds).isEmpty();
  }

  private static Hello createHello(
      int senderId, Incarnation incarnation, RevertDetector.Report report) throws IOException {
    Announcement announcement = new Announcement(incarnation, Map.of(), Set.of());
    return Hello.decode(
        new Hello(
                "test",
                0,
                senderId,
                announcement,
                Lane.CONTROL,
                "localhost:1",
                Hello.NO_THREAD,
                report)
            .encode());
  }

  @Test
  void restartIsNoRevert() throws IOException {
    TestProcess peer = new TestProcess(PEER_ID, 1);
    runUntilReported(0, peer);

    TestProcess restarted = new TestProcess(0, 2);
    restarted.connectTo(PEER_ID);

    assertThat(isDetectedBeforeAMessage(restarted, peer)).isFalse();
  }

  @Test
  void reconnectionIsNoRevert() throws IOException {
    TestProcess peer = new TestProcess(PEER_ID, 1);
    TestProcess process = new TestProcess(0, 1);
    process.transport.enableRevertReports();
    exchangeMessages(process, peer);
    process.transport.setPeerAddresses(Map.of(PEER_ID, formatAddress(2)));
    waitUntil(() -> !process.transport.isConnected(PEER_ID));

    process.connectTo(PEER_ID);

    assertThat(isDetectedBeforeAMessage(process, peer)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "to a peer that has not heard from it, a reverted process looks like a paused one",
      withExceptions = OpenBugException.class)
  void revertIsDetectedBesideAPeerThatWasCutOff() throws IOException {
    TestProcess lostPeer = new TestProcess(2, 1);
    runUntilReported(0, lostPeer);
    lostPeer.close();

    TestProcess peer = new TestProcess(PEER_ID, 1);
    TestProcess reverted = new TestProcess(0, 1);
    reverted.connectTo(PEER_ID);

    boolean isDetected = isDetectedBeforeAMessage(reverted, peer);
    assertBugIsFixed(() -> assertThat(isDetected).isTrue());
  }

  private void runUntilReported(int nodeId, TestProcess peer) throws IOException {
    TestProcess original = new TestProcess(nodeId, 1);
    original.transport.enableRevertReports();
    exchangeMessages(original, peer);
    original.close();
  }

  /** Polls are 20 ms apart, so a report accompanies a message after each reception. */
  private static void exchangeMessages(TestProcess process, TestProcess peer) throws IOException {
    process.connectTo(peer.transport.getNodeId());
    for (int value : List.of(1, 2)) {
      waitUntil(() -> peer.tryDeliver(process, value));
      waitUntil(() -> process.tryDeliver(peer, value));
    }
  }

  private static boolean isDetectedBeforeAMessage(TestProcess process, TestProcess peer) {
    waitUntil(() -> process.tryDeliver(peer, 3) || process.revealingPeerId.isDone());
    return !peer.receivedValues.contains((byte) 3);
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(20)).atMost(Duration.ofSeconds(30)).until(condition);
  }

  private String formatAddress(int nodeId) throws IOException {
    return LOOPBACK.getHostAddress() + ":" + reservePort(nodeId);
  }

  /** The socket does not listen, so each process of {@code nodeId} can bind its port too. */
  private int reservePort(int nodeId) throws IOException {
    Socket socket = portReservations.get(nodeId);
    if (socket == null) {
      socket = new Socket();
      portReservations.put(nodeId, socket);
      socket.setReuseAddress(true);
      socket.bind(null);
    }
    return socket.getLocalPort();
  }
}
