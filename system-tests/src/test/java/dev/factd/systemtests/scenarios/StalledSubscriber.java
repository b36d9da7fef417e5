package dev.factd.systemtests.scenarios;

import dev.factd.protocol.ConsumeRequest;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.ConsumerHello;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.NoticeBatch;
import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import java.util.ArrayList;
import java.util.List;

/** A subscriber on raw Consume streams that is connected, but reads nothing until it resumes. */
final class StalledSubscriber implements AutoCloseable {
  private final Channels channels;
  private final NoticeRecorder notices;
  private final List<ClientCallStreamObserver<ConsumeRequest>> streams = new ArrayList<>();

  StalledSubscriber(TestCluster cluster, String subscription, NoticeRecorder notices) {
    this.notices = notices;
    channels = new Channels(cluster);
    ConsumerHello.Builder hello =
        ConsumerHello.newBuilder().setSubscription(subscription).setConsumerId(1);
    for (ManagedChannel channel : channels.getAll()) {
      FactdGrpc.newStub(channel)
          .consume(new ResponseObserver(streams.size()))
          .onNext(ConsumeRequest.newBuilder().setHello(hello).build());
    }
  }

  void resumeReading() {
    streams.forEach(stream -> stream.request(Integer.MAX_VALUE));
  }

  @Override
  public void close() {
    channels.close();
  }

  /** A stream is not reopened, so one that ends makes the test's wait for notices time out. */
  private final class ResponseObserver
      implements ClientResponseObserver<ConsumeRequest, ConsumeResponse> {
    private final int nodeId;

    ResponseObserver(int nodeId) {
      this.nodeId = nodeId;
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<ConsumeRequest> stream) {
      stream.disableAutoRequestWithInitial(0);
      streams.add(stream);
    }

    @Override
    public void onNext(ConsumeResponse response) {
      ConsumeRequest.Builder request = ConsumeRequest.newBuilder();
      for (NoticeBatch batch : response.getBatchesList()) {
        notices.handleBatch(batch);
        request
            .addAcknowledgementsBuilder()
            .setShard(batch.getShard())
            .setVersion(batch.getLastVersion());
      }
      streams.get(nodeId).onNext(request.build());
    }

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onCompleted() {}
  }
}
