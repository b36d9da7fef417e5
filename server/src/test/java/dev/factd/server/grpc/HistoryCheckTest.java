package dev.factd.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import dev.factd.core.api.NodeApi;
import dev.factd.core.root.TermHistory;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.GetTopologyRequest;
import dev.factd.protocol.Headers;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.Topology;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteRequests;
import dev.factd.protocol.WriteResponse;
import dev.factd.protocol.WriteResponses;
import dev.factd.server.runtime.EventLoops;
import dev.factd.server.security.Authorizer;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The header factd-position, against a node with a scripted history. */
class HistoryCheckTest {
  private static final WriteRequest WRITE = WriteRequest.getDefaultInstance();

  private final Closer resources = Closer.create();
  private final AtomicReference<Metadata> responseHeaders = new AtomicReference<>();
  private final AtomicInteger writeCount = new AtomicInteger();
  private final AtomicInteger barrierCount = new AtomicInteger();
  private final AtomicReference<TermHistory> history =
      new AtomicReference<>(TermHistory.createWithoutTerms(0, 0).withRevision(10, 55));

  /** A barrier advances the history by 10 revisions, and a write by 1. */
  private final NodeApi node =
      Reflection.newProxy(
          NodeApi.class,
          (_, method, _) ->
              switch (method.getName()) {
                case "getNodeId" -> 1;
                case "getRestoreRevision" -> 0L;
                case "getTopology" ->
                    CompletableFuture.completedFuture(Topology.getDefaultInstance());
                case "getEvidence" ->
                    advanceHistory(barrierCount, 10, GetResponse.getDefaultInstance());
                case "write" -> advanceHistory(writeCount, 1, WriteResponse.getDefaultInstance());
                default -> throw new UnsupportedOperationException(method.getName());
              });

  @AfterEach
  void closeResources() throws IOException {
    resources.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void knownPositionCostsNoBarrier(boolean isRelayed) throws Exception {
    connect("0.10.55", isRelayed).write(WRITE);

    assertThat(barrierCount).hasValue(0);
    assertThat(responseHeaders.get().getAll(Headers.POSITION)).containsExactly("0.11.55");
  }

  @Test
  void laggingNodeServesTheCallAfterABarrier() throws Exception {
    connect("0.20.55", false).write(WRITE);

    assertThat(responseHeaders.get().get(Headers.POSITION)).isEqualTo("0.21.55");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void positionOfAnotherTermReachesNoHandler(boolean isRelayed) throws Exception {
    var stub = connect("0.10.44", isRelayed);
    var stream = stub.streamWrites();

    // The refusal may arrive before the write.
    assertThatThrownBy(
            () -> {
              stream.write(WriteRequests.newBuilder().addRequests(WRITE).build());
              stream.read();
            })
        .hasMessageContainingAll("UNAVAILABLE", "lacks revision 10");
    assertThatThrownBy(() -> stub.write(WRITE)).hasMessageContaining("lacks revision 10");
    assertThat(writeCount).hasValue(0);
  }

  @Test
  void topologyOfAnotherHistoryHasNoPosition() throws Exception {
    connect("0.5.44", false).getTopology(GetTopologyRequest.getDefaultInstance());

    assertThat(barrierCount).hasValue(0);
    assertThat(responseHeaders.get().get(Headers.POSITION)).isNull();
  }

  @Test
  void streamReportsEachNewPositionExceptInTheResponseToAProbe() throws Exception {
    var stream = connect("0.0.0", false).streamWrites();
    WriteRequests write = WriteRequests.newBuilder().addRequests(WRITE).build();
    stream.write(write);
    assertThat(stream.read().getPosition()).isEmpty();
    assertThat(responseHeaders.get().get(Headers.POSITION)).isEqualTo("0.11.55");

    history.set(history.get().withRevision(20, 66));
    stream.write(WriteRequests.newBuilder().setIsProbe(true).build());
    assertThat(stream.read()).isEqualTo(WriteResponses.getDefaultInstance());

    stream.write(write);
    assertThat(stream.read().getPosition()).isEqualTo("0.21.66");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "7", "0.7", "0.7.x", "0.-7.1", "0.7.1.1", "0.99999999999999999999.1"})
  void malformedPositionIsAnInvalidArgument(String position) {
    assertThatThrownBy(() -> connect(position, false).write(WRITE))
        .hasMessageContainingAll("INVALID_ARGUMENT", "factd-position must be");
  }

  private <R> CompletableFuture<R> advanceHistory(
      AtomicInteger callCount, int revisionCount, R response) {
    callCount.incrementAndGet();
    history.updateAndGet(current -> current.withRevision(current.revision() + revisionCount, 0));
    return CompletableFuture.completedFuture(response);
  }

  private FactdGrpc.FactdBlockingV2Stub connect(String position, boolean isRelayed)
      throws IOException {
    String address = startServer(1, Topology.getDefaultInstance());
    if (isRelayed) {
      NodeInfo.Builder target = NodeInfo.newBuilder().setId(1).setClientAddress(address);
      address = startServer(0, Topology.newBuilder().addNodes(target).build());
    }
    ManagedChannel channel =
        Grpc.newChannelBuilder(address, InsecureChannelCredentials.create()).build();
    resources.register(channel::shutdownNow);
    Metadata headers = new Metadata();
    headers.put(Headers.NODE_ID, "1");
    headers.put(Headers.POSITION, position);
    return FactdGrpc.newBlockingV2Stub(channel)
        .withInterceptors(
            MetadataUtils.newAttachHeadersInterceptor(headers),
            MetadataUtils.newCaptureMetadataInterceptor(responseHeaders, new AtomicReference<>()));
  }

  private String startServer(int nodeId, Topology topology) throws IOException {
    BufferLimits bufferLimits = new BufferLimits(() -> Long.MAX_VALUE);
    GrpcServer server =
        new GrpcServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            resources.register(new EventLoops()),
            node,
            () -> 0,
            history::get,
            Authorizer.ALLOW_ALL,
            new RelayInterceptor(
                nodeId,
                () -> CompletableFuture.completedFuture(topology),
                null,
                _ -> false,
                bufferLimits),
            bufferLimits,
            null);
    resources.register(server).start();
    return "127.0.0.1:" + server.getPort();
  }
}
