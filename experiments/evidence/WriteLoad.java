import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Change;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.Put;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteRequests;
import dev.factd.protocol.WriteResponse;
import dev.factd.protocol.WriteResponses;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Sends evidence writes on a plain gRPC stream, which costs less than an SDK. measure_writes.py runs it.
 * Each line of its input is a phase: "bulk RECORD_COUNT", "expiring RECORD_COUNT" (bulk puts that live for 1 s),
 * "single WRITE_COUNT", "fenced WRITE_COUNT"
 * (single writes of a client that has abandoned one), "staged ROW_COUNT" or "offer WRITES_PER_SECOND". It prints the seconds of each,
 * the slowest lookup during staged writes, or the goodput and a light client's latencies during the offered load.
 */
public class WriteLoad {
  private static final int VALUE_BYTES = 32;
  private static final int HEAVY_CLIENT_COUNT = 8;
  private static final int OFFER_SECONDS = 10;
  private static final SplittableRandom RANDOM = new SplittableRandom();
  private static final Semaphore ANSWERS = new Semaphore(0);
  private static final AtomicLong FAILURE_COUNT = new AtomicLong();
  private static volatile long revision;
  private static long clientId = RANDOM.nextLong() | 1;
  private static long sequence;
  private static long lastAbandonedSequence;
  private static long recordCount;
  private static int ttlMillis;

  public static void main(String[] arguments) throws InterruptedException {
    FactdClient client = FactdClient.connect(arguments[0]);
    revision = client.put("start", ByteString.EMPTY).getRevision();
    var builder = Grpc.newChannelBuilder(arguments[0], InsecureChannelCredentials.create());
    var channel = builder.directExecutor().build();
    StreamObserver<WriteRequests> stream = FactdGrpc.newStub(channel).streamWrites(new Receiver());
    for (String line; (line = IO.readln()) != null; ) {
      int count = Integer.parseInt(line.split(" ")[1]);
      lastAbandonedSequence = line.startsWith("fenced") ? 1 : 0;
      ttlMillis = line.startsWith("expiring") ? 1000 : 0;
      long startNanos = System.nanoTime();
      if (line.startsWith("staged")) {
        IO.println(measureLookupStall(client, count) + " 0");
        continue;
      } else if (line.startsWith("offer")) {
        IO.println(offerLoad(client, arguments[0], count));
        continue;
      } else if (line.startsWith("expiring")) {
        sendWrites(stream, count / 1000, 1000, 1, 32, () -> RANDOM.nextLong(1L << 40));
      } else if (line.startsWith("bulk")) {
        sendWrites(stream, count / 1000, 1000, 1, 32, () -> recordCount++);
      } else {
        sendWrites(stream, count, 1, 250, 4000, () -> RANDOM.nextLong(recordCount));
      }
      IO.println((System.nanoTime() - startNanos) / 1e9 + " " + FAILURE_COUNT.getAndSet(0));
    }
    Reference.reachabilityFence(channel);
    System.exit(0);
  }

  private static void sendWrites(
      StreamObserver<WriteRequests> stream,
      int writeCount,
      int changeCount,
      int batchSize,
      int windowSize,
      LongSupplier keys)
      throws InterruptedException {
    ANSWERS.release(windowSize);
    for (int sentCount = 0; sentCount < writeCount; sentCount += batchSize) {
      ANSWERS.acquire(batchSize);
      WriteRequests.Builder message = WriteRequests.newBuilder();
      for (int index = 0; index < batchSize; index++) {
        WriteId.Builder id = WriteId.newBuilder().setClientId(clientId).setSequence(++sequence);
        message.addRequests(createWrite(changeCount, keys).setId(id.setBaseRevision(revision)));
      }
      stream.onNext(message.build());
    }
    ANSWERS.acquire(windowSize);
  }

  /** Eight clients send single writes at a fixed rate, without a window. Another makes one every 50 ms. */
  private static String offerLoad(FactdClient lightClient, String endpoint, int writesPerSecond)
      throws InterruptedException {
    AtomicLong appliedCount = new AtomicLong();
    AtomicLong offeredCount = new AtomicLong();
    long endNanos = System.nanoTime() + OFFER_SECONDS * 1_000_000_000L;
    for (int index = 0; index < HEAVY_CLIENT_COUNT; index++) {
      Thread.ofPlatform()
          .start(() -> sendAtRate(endpoint, writesPerSecond / HEAVY_CLIENT_COUNT, endNanos, offeredCount, appliedCount));
    }
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    for (long startNanos; (startNanos = System.nanoTime()) < endNanos; Thread.sleep(50)) {
      long sendNanos = startNanos;
      latencies.add(
          lightClient
              .async()
              .put("rate/" + latencies.size(), ByteString.copyFromUtf8("" + startNanos))
              .handle((_, error) -> error != null ? Long.MAX_VALUE : (System.nanoTime() - sendNanos) / 1_000_000));
    }
    long goodput = appliedCount.get() / OFFER_SECONDS;
    long[] millis = latencies.stream().mapToLong(CompletableFuture::join).sorted().toArray();
    long[] successes = Arrays.stream(millis).filter(value -> value < Long.MAX_VALUE).toArray();
    return "%d offered/s, %d applied/s; light client: %d of %d failed, p50 %d, p90 %d, max %d ms"
        .formatted(
            offeredCount.get() / OFFER_SECONDS, goodput, millis.length - successes.length, millis.length,
            successes[successes.length / 2], successes[successes.length * 9 / 10], successes[successes.length - 1]);
  }

  private static void sendAtRate(
      String endpoint, int writesPerSecond, long endNanos, AtomicLong offeredCount, AtomicLong appliedCount) {
    var channel = Grpc.newChannelBuilder(endpoint, InsecureChannelCredentials.create()).directExecutor().build();
    var receiver =
        new Receiver() {
          @Override
          public void onNext(WriteResponses responses) {
            for (WriteResponse response : responses.getResponsesList()) {
              if (response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED) {
                revision = Math.max(revision, response.getRevision());
                appliedCount.incrementAndGet();
              }
            }
          }
        };
    var stream = (ClientCallStreamObserver<WriteRequests>) FactdGrpc.newStub(channel).streamWrites(receiver);
    ThreadLocalRandom random = ThreadLocalRandom.current();
    WriteId.Builder id = WriteId.newBuilder().setClientId(random.nextLong() | 1);
    for (long dueNanos = System.nanoTime(); System.nanoTime() < endNanos; dueNanos += 250_000_000_000L / writesPerSecond) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      if (stream.isReady()) {
        WriteRequests.Builder message = WriteRequests.newBuilder();
        for (int index = 0; index < 250; index++) {
          id.setSequence(id.getSequence() + 1).setBaseRevision(revision);
          message.addRequests(createWrite(1, () -> random.nextLong(recordCount)).setId(id));
        }
        stream.onNext(message.build());
        offeredCount.addAndGet(250);
      }
    }
    stream.onCompleted();
    channel.shutdown();
  }

  private static WriteRequest.Builder createWrite(int changeCount, LongSupplier keys) {
    WriteRequest.Builder request = WriteRequest.newBuilder();
    request.setLastAbandonedSequence(lastAbandonedSequence);
    for (int index = 0; index < changeCount; index++) {
      byte[] value = ByteBuffer.allocate(VALUE_BYTES).putLong(ThreadLocalRandom.current().nextLong()).array();
      Put.Builder put = Put.newBuilder().setKey("item/" + (10_000_000 + keys.getAsLong()));
      if (ttlMillis > 0) {
        put.setTtlMs(ttlMillis);
      }
      request.addChanges(Change.newBuilder().setPut(put.setValue(ByteString.copyFrom(value))));
    }
    return request;
  }

  /** Returns the seconds of the slowest lookup during one staged write. */
  private static double measureLookupStall(FactdClient client, int rowCount) {
    WriteRequest request = createWrite(rowCount, () -> RANDOM.nextLong(recordCount)).build();
    CompletableFuture<?> write = CompletableFuture.runAsync(() -> client.writeStaged(request));
    long maxNanos = 0;
    while (!write.isDone()) {
      long startNanos = System.nanoTime();
      client.lookup("undefined");
      maxNanos = Math.max(maxNanos, System.nanoTime() - startNanos);
    }
    write.join();
    return maxNanos / 1e9;
  }

  private static class Receiver implements StreamObserver<WriteResponses> {
    @Override
    public void onNext(WriteResponses responses) {
      for (WriteResponse response : responses.getResponsesList()) {
        revision = Math.max(revision, response.getRevision());
        if (response.getOutcome() != WriteOutcome.WRITE_OUTCOME_APPLIED
            && FAILURE_COUNT.getAndIncrement() == 0) {
          System.err.println(response);
        }
      }
      ANSWERS.release(responses.getResponsesCount());
    }

    @Override
    public void onError(Throwable error) {
      System.err.println(error);
      System.exit(1);
    }

    @Override
    public void onCompleted() {}
  }
}
