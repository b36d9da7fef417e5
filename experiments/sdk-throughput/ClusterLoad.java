import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.launcher.JavaProcess;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.InputKey;
import dev.factd.worker.Worker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Measures the SDKs against three real nodes: storms, lookup latency, and the gaps that node faults
 * cause. Usage: ClusterLoad DATA_DIRECTORY (storm | latency | peak | faults)...
 */
public class ClusterLoad {
  private static final int FACT_COUNT = 300_000;
  private static final String[] KEYS =
      IntStream.range(0, FACT_COUNT).mapToObj(index -> "quote/" + index).toArray(String[]::new);
  private static final LongAdder NOTICE_COUNT = new LongAdder();
  private static final LongAdder BUSY_NANOS = new LongAdder();
  private static final LongAdder UNACCEPTED_COUNT = new LongAdder();
  private static final LongAdder ERROR_COUNT = new LongAdder();
  private static final Recorder LOOKUP_NANOS = new Recorder(3);
  private static final Recorder WRITE_NANOS = new Recorder(3);
  private static volatile int meanComputeMicros;

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    try (LocalCluster cluster = LocalCluster.builder(directory).setNodeCount(3).start()) {
      cluster.waitUntilReady(Duration.ofSeconds(60));
      String endpoints = String.join(",", cluster.getEndpoints());
      FactdClient client = FactdClient.connect(endpoints);
      IntStream.range(0, 10).forEach(index -> startWorker(endpoints));
      client.subscribe("load", "");
      client.consume("load", batch -> NOTICE_COUNT.add(batch.getNoticesCount()));
      InputKey hint = InputKey.newBuilder().setKey("rate").build();
      measureRepair(
          0,
          () ->
              client.defineAll(
                  List.of(KEYS).stream()
                      .map(
                          key ->
                              Definition.newBuilder()
                                  .setKey(key)
                                  .setFunction("quote")
                                  .addInputHints(hint)
                                  .build())
                      .toList()));
      for (String mode : List.of(arguments).subList(1, arguments.length)) {
        switch (mode) {
          case "storm" ->
              List.of(0, 0, 3800, 3800, 3800)
                  .forEach(
                      micros ->
                          measureRepair(
                              micros,
                              () ->
                                  client.put(
                                      "rate", ByteString.copyFromUtf8("" + System.nanoTime()))));
          case "latency" -> measureLatency(client);
          case "peak" -> measurePeak(directory, endpoints);
          case "faults" -> measureFaults(cluster, client);
          default -> throw new IllegalArgumentException("unknown mode " + mode);
        }
      }
    } catch (Exception e) {
      e.printStackTrace();
    }
    System.exit(0);
  }

  private static void startWorker(String endpoints) {
    Worker.builder(endpoints)
        .slots(40)
        .listener(attempt -> UNACCEPTED_COUNT.add(attempt.isAccepted() ? 0 : 1))
        .register(
            "quote",
            context -> {
              ByteString rate = context.readEvidence("rate").orElse(ByteString.EMPTY);
              long startNanos = System.nanoTime();
              if (meanComputeMicros > 0) {
                LockSupport.parkNanos(
                    (long)
                        (meanComputeMicros
                            * 1000.0
                            * ThreadLocalRandom.current().nextExponential()));
              }
              BUSY_NANOS.add(System.nanoTime() - startNanos);
              return rate;
            })
        .start();
  }

  /** The floor is the measured compute time divided by the 400 slots. */
  private static void measureRepair(int computeMicros, Runnable change) {
    meanComputeMicros = computeMicros;
    List.of(NOTICE_COUNT, BUSY_NANOS, UNACCEPTED_COUNT).forEach(LongAdder::reset);
    long startNanos = System.nanoTime();
    change.run();
    while (NOTICE_COUNT.sum() < FACT_COUNT) {
      LockSupport.parkNanos(1_000_000);
    }
    System.out.printf(
        "repair at %d us: %.3f s, floor %.3f s, %d unaccepted attempts%n",
        computeMicros,
        (System.nanoTime() - startNanos) / 1e9,
        BUSY_NANOS.sum() / 400e9,
        UNACCEPTED_COUNT.sum());
    LockSupport.parkNanos(2_000_000_000L);
  }

  /** Sends 60,000 lookups and 200 writes a second, and returns the lookups' longest gap. */
  private static long runLoad(FactdClient client, int seconds) {
    AtomicLong validNanos = new AtomicLong(System.nanoTime());
    AtomicLong maxGapNanos = new AtomicLong();
    long startNanos = System.nanoTime();
    for (long index = 0; index < 60_000L * seconds; index++) {
      long dueNanos = startNanos + index * 1_000_000_000L / 60_000;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      long sentNanos = System.nanoTime();
      client
          .async()
          .lookup(KEYS[ThreadLocalRandom.current().nextInt(FACT_COUNT)])
          .whenComplete(
              (result, error) -> {
                long nowNanos = System.nanoTime();
                LOOKUP_NANOS.recordValue(nowNanos - sentNanos);
                if (error == null && result.getStatus() == FactStatus.FACT_STATUS_VALID) {
                  maxGapNanos.accumulateAndGet(
                      nowNanos - validNanos.getAndSet(nowNanos), Math::max);
                } else {
                  ERROR_COUNT.increment();
                }
              });
      if (index % 300 == 0) {
        client
            .async()
            .put("cost/" + index, ByteString.EMPTY)
            .whenComplete(
                (response, error) -> {
                  WRITE_NANOS.recordValue(System.nanoTime() - sentNanos);
                  ERROR_COUNT.add(error == null ? 0 : 1);
                });
      }
    }
    return Math.max(maxGapNanos.get(), System.nanoTime() - validNanos.get());
  }

  private static void printLoad(String label, FactdClient client, int seconds) {
    long gapNanos = runLoad(client, seconds);
    Histogram lookups = LOOKUP_NANOS.getIntervalHistogram();
    System.out.printf(
        "%s: lookups p50 %.2f, p99 %.2f, max %.1f, gap %.1f ms; slowest write %.0f ms; %d errors%n",
        label,
        lookups.getValueAtPercentile(50) / 1e6,
        lookups.getValueAtPercentile(99) / 1e6,
        lookups.getMaxValue() / 1e6,
        gapNanos / 1e6,
        WRITE_NANOS.getIntervalHistogram().getMaxValue() / 1e6,
        ERROR_COUNT.sumThenReset());
  }

  private static void measureLatency(FactdClient client) {
    for (String label : List.of("warm-up", "steady", "steady", "steady")) {
      printLoad(label, client, 4);
    }
  }

  private static void measurePeak(Path directory, String endpoints) throws Exception {
    List<Path> logs = new ArrayList<>();
    List<JavaProcess> processes = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      logs.add(directory.resolve("load-" + index + ".log"));
      processes.add(
          JavaProcess.builder("SdkLoad", logs.get(index))
              .addArguments(endpoints, "lookups", "2", "1")
              .start());
    }
    for (JavaProcess process : processes) {
      while (process.isAlive()) {
        Thread.sleep(100);
      }
    }
    for (Path log : logs) {
      System.out.print("peak: " + java.nio.file.Files.readString(log));
    }
  }

  /** Each fault hits every node in turn, so one of them is the client's node or the root leader. */
  private static void measureFaults(LocalCluster cluster, FactdClient client) throws Exception {
    for (String fault : List.of("pause", "partition", "kill")) {
      for (LocalNode node : cluster.getNodes()) {
        boolean isLeader = cluster.waitForRootLeader(Duration.ofSeconds(30)).equals(node);
        runLoad(client, 1);
        LOOKUP_NANOS.reset();
        WRITE_NANOS.reset();
        Thread injector = Thread.ofPlatform().start(() -> injectFault(cluster, node, fault));
        printLoad(fault + " node " + node.getId() + (isLeader ? " (root leader)" : ""), client, 3);
        injector.join();
        switch (fault) {
          case "pause" -> node.resume();
          case "partition" -> cluster.healPartitions();
          default -> node.restart();
        }
        cluster.waitUntilReady(Duration.ofSeconds(60));
      }
    }
  }

  private static void injectFault(LocalCluster cluster, LocalNode node, String fault) {
    try {
      Thread.sleep(300);
      switch (fault) {
        case "pause" -> node.pause();
        case "partition" -> cluster.partition(List.of(node.getId()));
        default -> node.kill();
      }
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
