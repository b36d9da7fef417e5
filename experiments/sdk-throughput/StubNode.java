import com.google.protobuf.ByteString;
import dev.factd.protocol.*;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A node with no state and unlimited leases and notices, so that the SDK is the bottleneck. It
 * answers results after 5 ms, as a commit would. It prints its endpoint.
 */
public class StubNode extends FactdGrpc.FactdImplBase {
  private static final int SHARD_COUNT = 12;
  private static final ByteString VALUE = ByteString.copyFrom(new byte[48]);
  private static volatile String endpoint;

  public static void main(String[] arguments) throws Exception {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var server =
        NettyServerBuilder.forAddress(address)
            .directExecutor()
            .addService(new StubNode())
            .build()
            .start();
    endpoint = "127.0.0.1:" + server.getPort();
    System.out.println(endpoint);
    server.awaitTermination();
  }

  @Override
  public void getTopology(GetTopologyRequest request, StreamObserver<Topology> responses) {
    var topology = Topology.newBuilder().addNodes(NodeInfo.newBuilder().setClientAddress(endpoint));
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      topology.addShards(ShardInfo.newBuilder().addReplicas(0).setLeader(0));
    }
    responses.onNext(topology.build());
    responses.onCompleted();
  }

  @Override
  public StreamObserver<LookupRequest> streamLookups(StreamObserver<LookupResponse> responses) {
    return observeRequests(
        responses,
        request -> {
          var response = LookupResponse.newBuilder();
          for (int index = 0; index < request.getKeysCount(); index++) {
            response.addResults(
                LookupResult.newBuilder()
                    .setId(request.getFirstId() + index)
                    .setStatus(FactStatus.FACT_STATUS_VALID)
                    .setVersion(1_000_000)
                    .setValue(VALUE));
          }
          responses.onNext(response.build());
        });
  }

  @Override
  public StreamObserver<WorkRequest> work(StreamObserver<WorkResponse> responses) {
    ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    return observeRequests(
        responses,
        new Consumer<>() {
          final int[] leaseCounts = new int[SHARD_COUNT];
          int capacity;
          long counter;

          @Override
          public void accept(WorkRequest request) {
            executor.schedule(() -> answerRequest(request), 5, TimeUnit.MILLISECONDS);
          }

          private void answerRequest(WorkRequest request) {
            capacity = request.hasCapacityPerShard() ? request.getCapacityPerShard() : capacity;
            var response = WorkResponse.newBuilder();
            for (ResultBatch batch : request.getResultsList()) {
              var outcomes = OutcomeBatch.newBuilder().setShard(batch.getShard()).setTerm(1);
              batch
                  .getResultsList()
                  .forEach(
                      result ->
                          outcomes
                              .addCounters(result.getCounter())
                              .addOutcomes(Outcome.OUTCOME_ACCEPTED)
                              .addVersions(1));
              leaseCounts[batch.getShard()] -= batch.getResultsCount();
              response.addOutcomes(outcomes);
            }
            var input = Input.newBuilder().setKey("rate").setVersion(1).setValue(VALUE).build();
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
              var batch = LeaseBatch.newBuilder().setShard(shard).setTerm(1);
              for (; leaseCounts[shard] < capacity; leaseCounts[shard]++) {
                batch.addLeases(
                    Lease.newBuilder()
                        .setCounter(++counter)
                        .setFactId(counter)
                        .setKey("quote/" + counter)
                        .addInputs(input));
              }
              if (batch.getLeasesCount() > 0) {
                response.addLeases(batch);
              }
            }
            responses.onNext(response.build());
          }
        });
  }

  @Override
  public StreamObserver<ConsumeRequest> consume(StreamObserver<ConsumeResponse> responses) {
    long[] sentVersions = new long[SHARD_COUNT];
    long[] acknowledgedVersions = new long[SHARD_COUNT];
    return observeRequests(
        responses,
        request -> {
          request
              .getAcknowledgementsList()
              .forEach(ack -> acknowledgedVersions[ack.getShard()] = ack.getVersion());
          for (int shard = 0; shard < SHARD_COUNT; shard++) {
            while (sentVersions[shard] - acknowledgedVersions[shard] < 50_000) {
              var batch = NoticeBatch.newBuilder().setShard(shard);
              for (int count = 0; count < 100; count++) {
                batch.addNotices(
                    Notice.newBuilder()
                        .setKey("quote/1234567")
                        .setVersion(++sentVersions[shard])
                        .setRevision(1000));
              }
              responses.onNext(
                  ConsumeResponse.newBuilder()
                      .addBatches(batch.setLastVersion(sentVersions[shard]))
                      .build());
            }
          }
        });
  }

  private static <Q> StreamObserver<Q> observeRequests(
      StreamObserver<?> responses, Consumer<Q> handler) {
    return new StreamObserver<>() {
      @Override
      public void onNext(Q request) {
        handler.accept(request);
      }

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {
        responses.onCompleted();
      }
    };
  }
}
