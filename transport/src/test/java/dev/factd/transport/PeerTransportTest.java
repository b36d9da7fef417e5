package dev.factd.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.factd.transport.incarnation.Announcement;
import dev.factd.transport.incarnation.Incarnation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class PeerTransportTest {
  private static final int CHANNEL = 10;
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final List<TestNode> nodes = new ArrayList<>();
  private final List<Socket> portReservations = new ArrayList<>();

  private record Message(int senderId, ByteBuffer payload, boolean isOnBarrierLoop) {}

  private final class TestNode implements PeerListener {
    final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    final int port;
    final PeerTransport transport;

    TestNode(int nodeId) throws IOException {
      this(nodeId, reservePort());
    }

    TestNode(int nodeId, int port) throws IOException {
      this.port = port;
      transport =
          new PeerTransport(
              new TransportConfig(
                  nodeId, "test", new InetSocketAddress(LOOPBACK, port), formatAddress(port), null),
              loop.next());
      transport.setHandler(
          CHANNEL,
          (senderId, payload) ->
              messages.add(
                  new Message(senderId, ByteBuffer.wrap(payload), loop.next().inEventLoop())));
      transport.addPeerListener(this);
      nodes.add(this);
      transport.start();
    }

    void connectTo(TestNode other) throws InterruptedException {
      int otherId = other.transport.getNodeId();
      transport.setPeerAddresses(Map.of(otherId, formatAddress(other.port)));
      assertThat(events.take()).isEqualTo("connected " + otherId);
    }

    void waitForEvent(String expected) throws InterruptedException {
      String event = events.take();
      while (!event.equals(expected)) {
        event = events.take();
      }
    }

    void close() {
      nodes.remove(this);
      transport.close();
      loop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Override
    public void onPeerConnected(int nodeId) {
      events.add("connected " + nodeId);
    }

    @Override
    public void onPeerDisconnected(int nodeId) {
      events.add("disconnected " + nodeId);
    }

    @Override
    public void onPeerRefused(int nodeId) {
      events.add("refused " + nodeId);
    }
  }

  @AfterEach
  void closeNodes() throws IOException {
    List.copyOf(nodes).forEach(TestNode::close);
    for (Socket socket : portReservations) {
      socket.close();
    }
  }

  @ParameterizedTest
  @EnumSource
  void keepsTheOrderOfEachSendingThread(Lane lane) throws Exception {
    TestNode sender = new TestNode(0);
    TestNode receiver = new TestNode(1);
    sender.connectTo(receiver);
    int threadCount = 4;
    int messageCount = 10_000;
    IntStream.range(0, threadCount)
        .parallel()
        .forEach(
            thread -> {
              for (int index = 0; index < messageCount; index++) {
                byte[] payload = ByteBuffer.allocate(8).putInt(thread).putInt(index).array();
                sender.transport.send(1, lane, CHANNEL, payload);
              }
            });
    int[] expectedIndexes = new int[threadCount];
    for (int count = 0; count < threadCount * messageCount; count++) {
      Message message = receiver.messages.take();
      assertThat(message.senderId()).isZero();
      assertThat(message.isOnBarrierLoop()).isEqualTo(lane == Lane.BARRIER);
      int thread = message.payload().getInt();
      assertThat(message.payload().getInt()).isEqualTo(expectedIndexes[thread]++);
    }
  }

  @Test
  void pacedConnectionDeliversEachFrameWhileBusyAfterAPauseAndOnceUnpaced() throws Exception {
    TestNode sender = new TestNode(0);
    TestNode receiver = new TestNode(1);
    sender.connectTo(receiver);
    for (int index = 0; index < 200; index++) {
      sender.transport.setFlushInterval(index % 50 < 40 ? TimeUnit.MILLISECONDS.toNanos(2) : 0);
      sender.transport.send(1, Lane.CONTROL, CHANNEL, ByteBuffer.allocate(4).putInt(index).array());

      assertThat(receiver.messages.take().payload().getInt()).isEqualTo(index);
      Thread.sleep(Math.max(0, index % 10 - 5));
    }
  }

  @Test
  void deliversTheLargestAndTheEmptyPayload() throws Exception {
    TestNode sender = new TestNode(0);
    TestNode receiver = new TestNode(1);
    sender.connectTo(receiver);
    byte[] payload = new byte[PeerTransport.MAX_PAYLOAD_BYTES];
    new Random(1).nextBytes(payload);
    sender.transport.send(1, Lane.BULK, CHANNEL, payload);
    sender.transport.send(1, Lane.BULK, CHANNEL, new byte[payload.length + 1]);
    sender.transport.send(1, Lane.BULK, CHANNEL, new byte[0]);
    assertThat(receiver.messages.take().payload().mismatch(ByteBuffer.wrap(payload))).isEqualTo(-1);
    assertThat(receiver.messages.take().payload().remaining()).isZero();
  }

  @Test
  void answersAnUnknownPeerAtItsAdvertisedAddress() throws Exception {
    TestNode newNode = new TestNode(7);
    TestNode oldNode = new TestNode(1);
    newNode.connectTo(oldNode);
    assertThat(oldNode.events.take()).isEqualTo("connected 7");
    oldNode.transport.send(7, Lane.CONTROL, CHANNEL, new byte[] {1});
    assertThat(newNode.messages.take().senderId()).isEqualTo(1);
  }

  @Test
  void reportsARefusalOnceAndReconnectsAfterARestart() throws Exception {
    TestNode observer = new TestNode(0);
    TestNode peer = new TestNode(1);
    observer.connectTo(peer);
    peer.close();
    assertThat(observer.events.take()).isEqualTo("disconnected 1");
    assertThat(observer.events.take()).isEqualTo("refused 1");
    assertThat(observer.transport.isConnected(1)).isFalse();
    observer.transport.send(1, Lane.BULK, CHANNEL, new byte[] {1});
    TestNode restarted = new TestNode(1, peer.port);
    assertThat(observer.events.take()).isEqualTo("connected 1");
    observer.transport.send(1, Lane.BULK, CHANNEL, new byte[] {2});
    assertThat(restarted.messages.take().payload().get()).isEqualTo((byte) 2);
  }

  @Test
  void refusesANodeOfAnotherCluster() throws Exception {
    TestNode node = new TestNode(0);
    try (Socket socket = new Socket(LOOPBACK, node.port)) {
      ByteBuffer frames = ByteBuffer.allocate(256);
      byte[] hello =
          new Hello("other", 0, 1, createAnnouncement(0), Lane.BULK, formatAddress(reservePort()))
              .encode();
      frames.putInt(hello.length).put((byte) Frame.HELLO_CHANNEL).put(hello);
      frames.putInt(0).put((byte) CHANNEL);
      socket.getOutputStream().write(frames.array(), 0, frames.position());
      assertThat(readHello(socket).clusterId()).isEqualTo("test");
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(node.messages).isEmpty();
  }

  @Test
  void founderAdmitsAnExistingClusterOnlyThroughAnotherFounder() throws Exception {
    ClusterUid uid = new ClusterUid();
    uid.setFounderIds(Set.of(0, 1));
    Hello founder = new Hello("test", 7, 1, createAnnouncement(0), Lane.BULK, "node:1");
    Hello joinedNode = new Hello("test", 7, 3, createAnnouncement(0), Lane.BULK, "node:1");

    uid.verifyPeer(founder);
    assertThatThrownBy(() -> uid.verifyPeer(joinedNode)).hasMessageContaining("--address");
    uid.learnValue(7);
    uid.verifyPeer(joinedNode);
    uid.learnValue(8);
    assertThatThrownBy(() -> uid.verifyPeer(founder)).hasMessageContaining("uid 7, expected 8");
  }

  @Test
  void disconnectsASilentPeer() throws Exception {
    TestNode node = new TestNode(0);
    try (ServerSocket listener = new ServerSocket(0, 16, LOOPBACK)) {
      String address = formatAddress(listener.getLocalPort());
      node.transport.setPeerAddresses(Map.of(1, address));
      List<Socket> sockets = new ArrayList<>();
      for (int index = 0; index < Lane.values().length; index++) {
        Socket socket = listener.accept();
        sockets.add(socket);
        byte[] hello =
            new Hello("test", 0, 1, createAnnouncement(0), readHello(socket).lane(), address)
                .encode();
        DataOutputStream output = new DataOutputStream(socket.getOutputStream());
        output.writeInt(hello.length);
        output.writeByte(Frame.HELLO_CHANNEL);
        output.write(hello);
      }
      assertThat(node.events.take()).isEqualTo("connected 1");
      assertThat(node.events.take()).isEqualTo("disconnected 1");
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void heartbeatsKeepAnIdleConnectionOpen() throws Exception {
    TestNode node = new TestNode(0);
    node.connectTo(new TestNode(1));
    await()
        .during(Duration.ofSeconds(5))
        .atMost(Duration.ofSeconds(30))
        .until(node.events::isEmpty);
  }

  @Test
  void dropsMessagesPastTheByteBound() throws Exception {
    TestNode sender = new TestNode(0);
    TestNode receiver = new TestNode(1);
    sender.connectTo(receiver);
    byte[] payload = new byte[(int) (SendQueue.MAX_UNSENT_BYTES / 4)];
    CompletableFuture<Void> isQueued = new CompletableFuture<>();
    // The lane's loop writes nothing until all messages are queued.
    sender.loop.execute(isQueued::join);
    for (int index = 0; index < 6; index++) {
      sender.transport.send(1, Lane.BARRIER, CHANNEL, payload);
    }
    isQueued.complete(null);
    for (int index = 0; index < 4; index++) {
      assertThat(receiver.messages.take().payload().remaining()).isEqualTo(payload.length);
    }
    sender.transport.send(1, Lane.BARRIER, CHANNEL, new byte[1]);
    assertThat(receiver.messages.take().payload().remaining()).isEqualTo(1);
  }

  @Test
  void injectsDropsAndDelaysWithoutReordering() throws Exception {
    TestNode sender = new TestNode(0);
    TestNode receiver = new TestNode(1);
    sender.connectTo(receiver);
    sender.transport.injectFaults(Set.of(1), 0);
    sender.transport.send(1, Lane.BARRIER, CHANNEL, new byte[] {1});
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(100);
    sender.transport.injectFaults(Set.of(), delayNanos);
    long startNanos = System.nanoTime();
    sender.transport.send(1, Lane.BARRIER, CHANNEL, new byte[] {2});
    sender.transport.injectFaults(Set.of(), 0);
    sender.transport.send(1, Lane.BARRIER, CHANNEL, new byte[] {3});
    assertThat(receiver.messages.take().payload().get()).isEqualTo((byte) 2);
    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(delayNanos);
    assertThat(receiver.messages.take().payload().get()).isEqualTo((byte) 3);
  }

  @ParameterizedTest
  @EnumSource
  void relaysMessagesWhileALinkDropsThem(Lane lane) throws Exception {
    startConnectedNodes(3);
    TestNode sender = nodes.get(0);
    TestNode receiver = nodes.get(1);
    sender.transport.injectFaults(Set.of(1), 0);

    await()
        .atMost(Duration.ofSeconds(30))
        .until(
            () -> {
              sender.transport.send(1, lane, CHANNEL, new byte[] {7});
              return !receiver.messages.isEmpty();
            });

    assertThat(receiver.messages.take())
        .isEqualTo(new Message(0, ByteBuffer.wrap(new byte[] {7}), lane == Lane.BARRIER));
    assertThat(nodes.get(2).messages).isEmpty();
  }

  /** The node with the higher id sends on the connections that the other has opened. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void relaysWhileALinkCarriesOnlySmallMessages(int senderId, int receiverId) throws Exception {
    Map<Integer, String> addresses = new HashMap<>();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      addresses.put(nodeId, formatAddress(new TestNode(nodeId).port));
    }
    TestNode sender = nodes.get(senderId);
    TestNode receiver = nodes.get(receiverId);
    byte[] payload = new byte[16 * SmallPacketProxy.MAX_READ_BYTES];
    try (SmallPacketProxy proxyOfZero = new SmallPacketProxy(nodes.get(0).port);
        SmallPacketProxy proxyOfOne = new SmallPacketProxy(nodes.get(1).port)) {
      String relayAddress = addresses.get(2);
      nodes
          .get(0)
          .transport
          .setPeerAddresses(Map.of(1, formatAddress(proxyOfOne.getPort()), 2, relayAddress));
      nodes
          .get(1)
          .transport
          .setPeerAddresses(Map.of(0, formatAddress(proxyOfZero.getPort()), 2, relayAddress));
      nodes.get(2).transport.setPeerAddresses(addresses);
      sender.waitForEvent("connected " + receiverId);
      receiver.waitForEvent("connected " + senderId);

      await()
          .pollInterval(Duration.ofMillis(10))
          .atMost(Duration.ofSeconds(30))
          .until(
              () -> {
                receiver.transport.send(senderId, Lane.CONTROL, CHANNEL, new byte[0]);
                sender.transport.send(receiverId, Lane.CONTROL, CHANNEL, new byte[0]);
                sender.transport.send(receiverId, Lane.BULK, CHANNEL, payload);
                return receiver.messages.stream()
                    .anyMatch(message -> message.payload().hasRemaining());
              });
      assertThat(nodes).noneMatch(node -> node.transport.isLosingLargeFrames());
    }
  }

  @Test
  void onlyTheNodeWhoseLinksAllLoseLargeFramesReportsThat() throws Exception {
    Map<Integer, String> addresses = new HashMap<>();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      addresses.put(nodeId, formatAddress(new TestNode(nodeId).port));
    }
    PeerTransport faultyNode = nodes.get(2).transport;
    byte[] payload = new byte[16 * SmallPacketProxy.MAX_READ_BYTES];
    // The nodes with lower ids open the connections that carry the messages.
    try (SmallPacketProxy proxy = new SmallPacketProxy(nodes.get(2).port)) {
      addresses.put(2, formatAddress(proxy.getPort()));
      nodes.forEach(node -> node.transport.setPeerAddresses(addresses));

      await()
          .pollInterval(Duration.ofMillis(10))
          .atMost(Duration.ofSeconds(30))
          .until(
              () -> {
                for (int senderId = 0; senderId < 2; senderId++) {
                  PeerTransport sender = nodes.get(senderId).transport;
                  assertThat(sender.isLosingLargeFrames()).isFalse();
                  sender.send(2, Lane.BULK, CHANNEL, payload);
                }
                return faultyNode.isLosingLargeFrames();
              });
    }
  }

  /** The proxy of node 2 closes the bulk connections, and accepts no new one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void bulkLaneThatCannotReconnectIsRelayedOrReported(int brokenLinkCount) throws Exception {
    Map<Integer, String> addresses = new HashMap<>();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      addresses.put(nodeId, formatAddress(new TestNode(nodeId).port));
    }
    TestNode receiver = nodes.get(2);
    try (SmallPacketProxy proxy = new SmallPacketProxy(receiver.port)) {
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        addresses.put(2, formatAddress(nodeId < brokenLinkCount ? proxy.getPort() : receiver.port));
        nodes.get(nodeId).transport.setPeerAddresses(addresses);
      }
      nodes.subList(0, 2).forEach(node -> await().until(() -> node.events.contains("connected 2")));
    }
    PeerTransport sender = nodes.getFirst().transport;
    byte[] payload = new byte[16 * SmallPacketProxy.MAX_READ_BYTES];

    await()
        .pollInterval(Duration.ofMillis(10))
        .atMost(Duration.ofSeconds(30))
        .until(
            () -> {
              receiver.transport.send(0, Lane.CONTROL, CHANNEL, new byte[0]);
              nodes
                  .subList(0, brokenLinkCount)
                  .forEach(node -> node.transport.send(2, Lane.BULK, CHANNEL, payload));
              return brokenLinkCount == 1
                  ? !receiver.messages.isEmpty()
                  : receiver.transport.isLosingLargeFrames();
            });

    await().until(() -> sender.isBulkLaneConnected(2) == (brokenLinkCount == 1));
    await().until(() -> receiver.transport.isBulkLaneConnected(1) == (brokenLinkCount == 1));
  }

  @Test
  void relaysTheLargestPayloadToAPeerThatWasNeverConnected() throws Exception {
    Map<Integer, String> addresses = startConnectedNodes(3);
    PeerTransport sender = nodes.get(0).transport;
    addresses.put(1, formatAddress(reservePort()));
    sender.setPeerAddresses(addresses);

    // A route that is unused for 1 s becomes direct again, and the direct link drops the message.
    byte[] payload = new byte[PeerTransport.MAX_PAYLOAD_BYTES];
    Message message = null;
    while (message == null) {
      await().forever().until(() -> sender.isConnected(1));
      sender.send(1, Lane.BULK, CHANNEL, payload);
      message = nodes.get(1).messages.poll(5, TimeUnit.SECONDS);
    }

    assertThat(message.payload().remaining()).isEqualTo(PeerTransport.MAX_PAYLOAD_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"2, 7, true", "2, 8, false", "9, 7, false"})
  void deliversARelayedFrameOnlyFromAMemberAndWithTheClusterUid(
      int relayId, long originClusterUid, boolean isDelivered) throws Exception {
    TestNode node = new TestNode(0);
    String address = formatAddress(reservePort());
    node.transport.getClusterUid().learnValue(7);
    node.transport.setPeerAddresses(Map.of(1, address, 2, address));
    Frame relayed =
        new Envelope(1, originClusterUid, createAnnouncement(5), 0, new Frame(CHANNEL, new byte[0]))
            .encode();
    try (Socket socket = new Socket(LOOPBACK, node.port)) {
      writeFrames(
          socket,
          new Hello("test", 0, relayId, createAnnouncement(0), Lane.BULK, address),
          relayed,
          new Frame(CHANNEL, new byte[0]));

      assertThat(node.messages.take().senderId()).isEqualTo(isDelivered ? 1 : relayId);
    }
  }

  @Test
  void refusesASecondProcessWithTheIdOfAConnectedNode() throws Exception {
    TestNode node = new TestNode(1);
    TestNode original = new TestNode(0);
    node.connectTo(original);

    assertIsRefused(
        node,
        new Hello(
            "test",
            0,
            0,
            createAnnouncement(Long.MAX_VALUE),
            Lane.BULK,
            formatAddress(original.port)),
        false);
    node.transport.send(0, Lane.BULK, CHANNEL, new byte[0]);
    assertThat(original.messages.take().senderId()).isEqualTo(1);
  }

  @Test
  void refusesAProcessThatReturnsAfterAnotherHadItsAddress() throws Exception {
    TestNode node = new TestNode(1);
    int port = reservePort();
    Hello hello = new Hello("test", 0, 0, createAnnouncement(7), Lane.BULK, formatAddress(port));
    try (ServerSocket suspended = new ServerSocket()) {
      suspended.setReuseAddress(true);
      suspended.bind(new InetSocketAddress(LOOPBACK, port));
      node.transport.setPeerAddresses(Map.of(0, formatAddress(port)));
      List<Socket> lanes = new ArrayList<>();
      while (lanes.size() < Lane.values().length) {
        lanes.add(suspended.accept());
        writeFrames(lanes.getLast(), hello);
      }
      assertThat(node.events.take()).isEqualTo("connected 0");
      for (Socket lane : lanes) {
        lane.close();
      }
    }
    TestNode successor = new TestNode(0, port);
    node.waitForEvent("connected 0");
    successor.close();
    node.waitForEvent("refused 0");

    assertIsRefused(node, hello, true);
    String relayAddress = formatAddress(reservePort());
    node.transport.setPeerAddresses(Map.of(0, formatAddress(port), 2, relayAddress));
    assertThat(relayFrames(node, relayAddress, hello.getIncarnation())).isEmpty();
  }

  @Test
  void refusesAProcessWhoseSuccessorItHeardOnlyThroughARelay() throws Exception {
    TestNode node = new TestNode(1);
    String address = formatAddress(reservePort());
    node.transport.setPeerAddresses(Map.of(0, address, 2, address));

    assertThat(relayFrames(node, address, 7)).containsExactly(7L);
    assertThat(relayFrames(node, address, 8, 7, 8)).containsExactly(8L, 8L);

    assertIsRefused(node, new Hello("test", 0, 0, createAnnouncement(7), Lane.BULK, address), true);
  }

  @Test
  void messageOnAnOpenConnectionCarriesTheFencesOfItsSender() throws Exception {
    TestNode sender = new TestNode(2);
    TestNode receiver = new TestNode(1);
    sender.connectTo(receiver);
    sender.transport.send(1, Lane.BARRIER, CHANNEL, new byte[0]);
    receiver.messages.take();

    sender.transport.getIncarnations().recordProcess(0, new Incarnation(8, new UUID(8, 1)));
    sender.transport.send(1, Lane.BARRIER, CHANNEL, new byte[0]);
    receiver.messages.take();

    String address = formatAddress(reservePort());
    assertIsRefused(
        receiver, new Hello("test", 0, 0, createAnnouncement(7), Lane.BULK, address), true);
  }

  @Test
  void processWithAnEarlierClockThanItsPredecessorIsStored() throws Exception {
    TestNode peer = new TestNode(1);
    Incarnation predecessor = new Incarnation(Long.MAX_VALUE / 2, new UUID(7, 1));
    peer.transport.getIncarnations().recordProcess(0, predecessor);
    TestNode successor = new TestNode(0);

    successor.transport.setPeerAddresses(Map.of(1, formatAddress(peer.port)));

    await()
        .atMost(Duration.ofSeconds(30))
        .until(
            () -> {
              peer.transport.send(0, Lane.CONTROL, CHANNEL, new byte[0]);
              return successor.transport.getIncarnations().isStoredBy(1);
            });
    assertThat(peer.transport.getIncarnations().isAdmitted(0, predecessor)).isFalse();
  }

  @Test
  void delayedFrameOfAnUnknownEarlierProcessDoesNotReplaceTheCurrentOne() throws Exception {
    TestNode node = new TestNode(1);
    String address = formatAddress(reservePort());
    node.transport.setPeerAddresses(Map.of(0, address, 2, address));

    assertThat(relayFrames(node, address, 8, 7, 8)).containsExactly(8L, 8L);
  }

  /** Relays a frame of each process of node 0 through node 2, and returns those that arrive. */
  private static List<Long> relayFrames(TestNode node, String relayAddress, long... generations)
      throws IOException, InterruptedException {
    return relayFrames(
        node,
        relayAddress,
        LongStream.of(generations)
            .mapToObj(generation -> createAnnouncement(generation).sender())
            .toArray(Incarnation[]::new));
  }

  private static List<Long> relayFrames(TestNode node, String relayAddress, Incarnation... origins)
      throws IOException, InterruptedException {
    List<Frame> frames = new ArrayList<>();
    for (Incarnation origin : origins) {
      byte[] payload = ByteBuffer.allocate(Long.BYTES).putLong(origin.generation()).array();
      // The relay has reached the process at its address, and has told it so.
      Announcement announcement = new Announcement(origin, Map.of(0, origin), Set.of());
      frames.add(new Envelope(0, 0, announcement, 1, new Frame(CHANNEL, payload)).encode());
    }
    frames.add(new Frame(CHANNEL, new byte[0]));
    try (Socket socket = new Socket(LOOPBACK, node.port)) {
      Hello hello = new Hello("test", 0, 2, createAnnouncement(0), Lane.BULK, relayAddress);
      writeFrames(socket, hello, frames.toArray(Frame[]::new));
      List<Long> arrivedIds = new ArrayList<>();
      for (Message message = node.messages.take();
          message.senderId() == 0;
          message = node.messages.take()) {
        arrivedIds.add(message.payload().getLong());
      }
      return arrivedIds;
    }
  }

  private static void assertIsRefused(TestNode node, Hello hello, boolean isReplaced)
      throws IOException {
    try (Socket socket = new Socket(LOOPBACK, node.port)) {
      writeFrames(socket, hello, new Frame(CHANNEL, new byte[0]));
      if (isReplaced) {
        assertThat(readHello(socket).announcement().incarnations().get(hello.senderId()))
            .isGreaterThan(hello.getIncarnation());
      }
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(node.messages).isEmpty();
  }

  private static Announcement createAnnouncement(long generation) {
    return new Announcement(
        new Incarnation(generation, new UUID(generation, 1)), Map.of(), Set.of());
  }

  @Test
  void messageForAGroupFollowsItsThreadAndObeysInjectedFaults() throws Exception {
    TestNode sender = new TestNode(0);
    TestNode receiver = new TestNode(1);
    try (TestGroupThreads senderThreads = new TestGroupThreads(1);
        TestGroupThreads receiverThreads = new TestGroupThreads(2)) {
      sender.transport.setGroupThreads(senderThreads);
      receiver.transport.setGroupThreads(receiverThreads);
      BlockingQueue<Integer> threadIndexes = new LinkedBlockingQueue<>();
      receiver.transport.setHandler(
          CHANNEL, (_, _) -> threadIndexes.add(receiverThreads.findCurrentIndex()));
      sender.connectTo(receiver);

      for (int expectedIndex : List.of(0, 1, 0)) {
        receiverThreads.indexes = Map.of(7, expectedIndex);
        do {
          receiver.transport.sendToGroup(0, 7, CHANNEL, new byte[0]);
          sender.transport.sendToGroup(1, 7, CHANNEL, new byte[0]);
        } while (threadIndexes.take() != expectedIndex);
      }

      sender.transport.injectFaults(Set.of(1), 0);
      sender.transport.sendToGroup(1, 7, CHANNEL, new byte[0]);
      assertThat(threadIndexes.poll(100, TimeUnit.MILLISECONDS)).isNull();
      sender.close();
      receiver.close();
    }
  }

  @Test
  void namesThePortThatIsInUse() throws Exception {
    int port = new TestNode(0).port;
    assertThatThrownBy(() -> new TestNode(1, port)).hasMessageContaining(":" + port);
  }

  /** Starts nodes that know each other, and returns their addresses. */
  private Map<Integer, String> startConnectedNodes(int nodeCount) throws IOException {
    Map<Integer, String> addresses = new HashMap<>();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      addresses.put(nodeId, formatAddress(new TestNode(nodeId).port));
    }
    nodes.forEach(node -> node.transport.setPeerAddresses(addresses));
    return addresses;
  }

  private static void writeFrames(Socket socket, Hello hello, Frame... frames) throws IOException {
    ByteBuf output = new Frame(Frame.HELLO_CHANNEL, hello.encode()).writeTo(Unpooled.buffer());
    List.of(frames).forEach(frame -> frame.writeTo(output));
    output.readBytes(socket.getOutputStream(), output.readableBytes());
  }

  private static Hello readHello(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    int length = input.readInt();
    assertThat(input.readUnsignedByte()).isEqualTo(Frame.HELLO_CHANNEL);
    return Hello.decode(input.readNBytes(length));
  }

  private static String formatAddress(int port) {
    return LOOPBACK.getHostAddress() + ":" + port;
  }

  /**
   * While the socket is bound, the kernel assigns its port to no other socket. It does not listen,
   * so a node can bind the port too, and connections are refused while none has.
   */
  private int reservePort() throws IOException {
    Socket socket = new Socket();
    portReservations.add(socket);
    socket.setReuseAddress(true);
    socket.bind(null);
    return socket.getLocalPort();
  }
}
