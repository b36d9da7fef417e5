import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.worker.Worker;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Prints one SDK's throughput over 4 s, after 4 s of warm-up.
 *
 * <pre>
 * SdkLoad ENDPOINT lookups CLIENT_COUNT THREADS_PER_CLIENT
 * SdkLoad ENDPOINT worker SLOT_COUNT MEAN_COMPUTE_MICROS
 * SdkLoad ENDPOINT notices
 * </pre>
 */
public class SdkLoad {
  private static final LongAdder COMPLETED_COUNT = new LongAdder();
  private static final LongAdder BUSY_NANOS = new LongAdder();
  private static final String[] KEYS =
      IntStream.range(0, 1 << 16).mapToObj(index -> "quote/" + index).toArray(String[]::new);

  public static void main(String[] arguments) throws Exception {
    String endpoint = arguments[0];
    switch (arguments[1]) {
      case "lookups" ->
          startLookups(endpoint, Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
      case "worker" ->
          startWorker(endpoint, Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
      case "notices" ->
          FactdClient.connect(endpoint)
              .consume("load", batch -> COMPLETED_COUNT.add(batch.getNoticesCount()));
      default -> throw new IllegalArgumentException("unknown mode " + arguments[1]);
    }
    Thread.sleep(4000);
    COMPLETED_COUNT.reset();
    BUSY_NANOS.reset();
    long startCpuNanos = getCpuNanos();
    long startNanos = System.nanoTime();
    Thread.sleep(4000);
    double elapsedNanos = System.nanoTime() - startNanos;
    System.out.printf(
        "%,.0f/s, %.1f busy slots, %.2f cores%n",
        COMPLETED_COUNT.sum() * 1e9 / elapsedNanos,
        BUSY_NANOS.sum() / elapsedNanos,
        (getCpuNanos() - startCpuNanos) / elapsedNanos);
    System.exit(0);
  }

  private static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  /** Each thread keeps 32 groups of 256 single-key calls in flight. */
  private static void startLookups(String endpoint, int clientCount, int threadCount) {
    for (int clientIndex = 0; clientIndex < clientCount; clientIndex++) {
      var client = FactdClient.connect(endpoint).async();
      for (int threadIndex = 0; threadIndex < threadCount; threadIndex++) {
        new Thread(
                () -> {
                  Semaphore permits = new Semaphore(32);
                  while (true) {
                    permits.acquireUninterruptibly();
                    var remainingCount = new java.util.concurrent.atomic.AtomicInteger(256);
                    for (int count = 0; count < 256; count++) {
                      client
                          .lookup(KEYS[ThreadLocalRandom.current().nextInt(KEYS.length)])
                          .thenRun(
                              () -> {
                                if (remainingCount.decrementAndGet() == 0) {
                                  COMPLETED_COUNT.add(256);
                                  permits.release();
                                }
                              });
                    }
                  }
                })
            .start();
      }
    }
  }

  private static void startWorker(String endpoint, int slotCount, int meanMicros) {
    Worker.builder(endpoint)
        .slots(slotCount)
        .listener(attempt -> COMPLETED_COUNT.add(attempt.isAccepted() ? 1 : 0))
        .register(
            "quote",
            context -> {
              ByteString rate = context.readEvidence("rate").orElseThrow();
              if (meanMicros > 0) {
                long startNanos = System.nanoTime();
                LockSupport.parkNanos(
                    (long) (meanMicros * 1000.0 * ThreadLocalRandom.current().nextExponential()));
                BUSY_NANOS.add(System.nanoTime() - startNanos);
              }
              return rate;
            })
        .start();
  }
}
