import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.client.NoticeConsumer;
import dev.factd.launcher.LocalCluster;
import dev.factd.protocol.Definition;
import dev.factd.protocol.Notice;
import dev.factd.worker.Worker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.commons.io.FileUtils;

/**
 * Measures the time from a put to its fact's notice at 200 changes a second, with subscriptions of
 * disjoint prefixes that together cover all facts.
 *
 * <p>Usage: java -cp 'cli/target/lib/*' NoticeLoad.java SERVER_BUILD SUBSCRIPTION_COUNT...
 */
public final class NoticeLoad {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int FACT_COUNT = 10_000;
  private static final int PREFIX_COUNT = 1_000;
  private static final int CHANGES_PER_SECOND = 200;
  private static final int PHASE_SECONDS = 5;

  private final AtomicLongArray putNanos = new AtomicLongArray(FACT_COUNT);
  private final Histogram micros = new ConcurrentHistogram(3);
  private final Random random = new Random(1);
  private int changeCount;

  void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("factd-notices-");
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .setServerBuild(Path.of(arguments[0]))
                .addJvmOptions("-Xmx1g")
                .startAndWait(TIMEOUT);
        FactdClient client = FactdClient.connect(String.join(",", cluster.getEndpoints()));
        Worker _ =
            Worker.builder(String.join(",", cluster.getEndpoints()))
                .register(
                    "copy", context -> context.readEvidence(context.getKey()).orElse(ByteString.EMPTY))
                .start()) {
      cluster.waitUntilBalanced(TIMEOUT);
      List<String> keys = IntStream.range(0, FACT_COUNT).mapToObj(NoticeLoad::formatKey).toList();
      client.defineAll(
          keys.stream()
              .map(key -> Definition.newBuilder().setKey(key).setFunction("copy").build())
              .toList());
      client.lookupAll(keys, LookupOptions.waitFor(TIMEOUT));
      for (int index = 1; index < arguments.length; index++) {
        measureNotices(client, Integer.parseInt(arguments[index]));
      }
    } finally {
      FileUtils.deleteDirectory(directory.toFile());
    }
  }

  /** {@code subscriptionCount} is 1, 10, 100 or 1,000. */
  private void measureNotices(FactdClient client, int subscriptionCount) throws Exception {
    int digitCount = Integer.toString(subscriptionCount).length() - 1;
    List<String> prefixes =
        IntStream.range(0, PREFIX_COUNT)
            .mapToObj(index -> formatKey(index).substring(0, 1 + digitCount))
            .distinct()
            .toList();
    prefixes.stream()
        .map(prefix -> client.async().subscribe(prefix, prefix))
        .toList()
        .forEach(future -> future.join());
    List<NoticeConsumer> consumers = new ArrayList<>();
    for (String prefix : prefixes) {
      consumers.add(
          client.consume(prefix, batch -> batch.getNoticesList().forEach(this::recordNotice)));
    }
    sendChanges(client);
    micros.reset();
    double startCpuSeconds = getServerCpuSeconds();
    sendChanges(client);
    System.out.printf(
        "%d subscriptions: p50 %.1f ms, p99 %.1f ms, %d of %d notices, servers %.2f cores%n",
        subscriptionCount,
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getTotalCount(),
        PHASE_SECONDS * CHANGES_PER_SECOND,
        (getServerCpuSeconds() - startCpuSeconds) / (PHASE_SECONDS + 0.5));
    consumers.forEach(NoticeConsumer::close);
    prefixes.stream()
        .map(prefix -> client.async().unsubscribe(prefix))
        .toList()
        .forEach(future -> future.join());
  }

  private void sendChanges(FactdClient client) throws InterruptedException {
    long dueNanos = System.nanoTime();
    for (int count = 0; count < PHASE_SECONDS * CHANGES_PER_SECOND; count++) {
      // The intervals vary, so that no timer of the cluster stays in phase with them.
      dueNanos += (long) (random.nextExponential() * 1e9 / CHANGES_PER_SECOND);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      int index = ++changeCount % FACT_COUNT;
      putNanos.set(index, System.nanoTime());
      var _ = client.async().put(formatKey(index), ByteString.copyFromUtf8("" + changeCount));
    }
    Thread.sleep(500);
  }

  private void recordNotice(Notice notice) {
    int index = Integer.parseInt(notice.getKey().substring(notice.getKey().indexOf('/') + 1));
    micros.recordValue((System.nanoTime() - putNanos.get(index)) / 1000);
  }

  private static String formatKey(int index) {
    return "p%03d/%d".formatted(index * 37 % PREFIX_COUNT, index);
  }

  private static double getServerCpuSeconds() {
    return ProcessHandle.current()
        .descendants()
        .mapToDouble(child -> child.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
        .sum();
  }
}
