import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Definition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Runs phases of load with the client SDK on the class path. CallBench starts it.
 *
 * <p>A phase is LABEL:CALL:CLIENT_COUNT:LOAD:SECONDS. CALL is valid, stale, write or define. LOAD is
 * a rate ("60000"), a count of outstanding calls for each client ("c1000"), a count of blocking
 * threads ("t32"), or a multiple of the rate of the last "c" phase ("x5"). A phase with an empty
 * label prints nothing. The phase "slow" asks CallBench to slow a node.
 */
public class CallLoad {
  static final String[] VALID_KEYS = createKeys("valid/");
  static final String[] STALE_KEYS = createKeys("stale/");
  private static final int MAX_GENERATOR_COUNT = 8;
  private static final Recorder SUCCESS_NANOS = new Recorder(2);
  private static final Recorder FAILURE_NANOS = new Recorder(2);
  private static final List<FactdClient> CLIENTS = new ArrayList<>();
  private static double capacity;

  public static void main(String[] arguments) throws Exception {
    long[] serverPids = Arrays.stream(arguments[1].split(",")).mapToLong(Long::parseLong).toArray();
    for (String phase : Arrays.copyOfRange(arguments, 2, arguments.length)) {
      if (phase.equals("slow")) {
        System.out.println(phase);
        continue;
      }
      String[] fields = phase.split(":");
      int clientCount = Integer.parseInt(fields[2]);
      while (CLIENTS.size() < clientCount) {
        CLIENTS.add(FactdClient.connect(arguments[0]));
      }
      runPhase(fields[0], fields[1], clientCount, fields[3], Double.parseDouble(fields[4]), serverPids);
    }
    System.exit(0);
  }

  private static String[] createKeys(String prefix) {
    return IntStream.range(0, 100_000).mapToObj(index -> prefix + index).toArray(String[]::new);
  }

  private static void runPhase(
      String label, String call, int clientCount, String load, double seconds, long[] serverPids)
      throws InterruptedException {
    SUCCESS_NANOS.reset();
    FAILURE_NANOS.reset();
    double serverSeconds = getCpuSeconds(serverPids);
    double clientSeconds = getCpuSeconds(ProcessHandle.current().pid());
    long startNanos = System.nanoTime();
    startLoad(call, clientCount, load, startNanos + (long) (seconds * 1e9));
    Thread.sleep((long) (seconds * 1000));
    Histogram successes = SUCCESS_NANOS.getIntervalHistogram();
    Histogram failures = FAILURE_NANOS.getIntervalHistogram();
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    if (load.startsWith("c")) {
      capacity = successes.getTotalCount() / elapsedSeconds;
    }
    if (label.isEmpty()) {
      return;
    }
    System.out.printf(
        Locale.ROOT,
        "%s %.1fk/s p50 %.2f p99 %.2f cores %.2f+%.2f%s%n",
        label,
        successes.getTotalCount() / elapsedSeconds / 1000,
        successes.getValueAtPercentile(50) / 1e6,
        successes.getValueAtPercentile(99) / 1e6,
        (getCpuSeconds(serverPids) - serverSeconds) / elapsedSeconds,
        (getCpuSeconds(ProcessHandle.current().pid()) - clientSeconds) / elapsedSeconds,
        failures.getTotalCount() == 0
            ? ""
            : String.format(
                Locale.ROOT,
                " failed %.0fk/s p99 %.0f",
                failures.getTotalCount() / elapsedSeconds / 1000,
                failures.getValueAtPercentile(99) / 1e6));
  }

  private static void startLoad(String call, int clientCount, String load, long endNanos) {
    double amount = Double.parseDouble(load.replaceFirst("^[ctx]", ""));
    for (int index = 0; load.startsWith("c") && index < amount * clientCount; index++) {
      repeatCall(CLIENTS.get(index % clientCount), call, endNanos);
    }
    for (int index = 0; load.startsWith("t") && index < amount; index++) {
      Thread.ofPlatform()
          .start(
              () -> {
                while (System.nanoTime() < endNanos) {
                  sendCall(CLIENTS.getFirst(), call).join();
                }
              });
    }
    if (!load.startsWith("c") && !load.startsWith("t")) {
      double rate = load.startsWith("x") ? amount * capacity : amount;
      int generatorCount = Math.min(clientCount, MAX_GENERATOR_COUNT);
      for (int index = 0; index < generatorCount; index++) {
        List<FactdClient> clients =
            List.copyOf(
                CLIENTS.subList(
                    index * clientCount / generatorCount, (index + 1) * clientCount / generatorCount));
        Thread.ofPlatform().start(() -> sendAtRate(clients, call, rate / generatorCount, endNanos));
      }
    }
  }

  /** Arrivals are a Poisson process. */
  private static void sendAtRate(List<FactdClient> clients, String call, double rate, long endNanos) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    for (long dueNanos = System.nanoTime(); System.nanoTime() < endNanos; ) {
      dueNanos += (long) (random.nextExponential() * 1e9 / rate);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      sendCall(clients.get(random.nextInt(clients.size())), call);
    }
  }

  private static void repeatCall(FactdClient client, String call, long endNanos) {
    if (System.nanoTime() < endNanos) {
      sendCall(client, call).thenRun(() -> repeatCall(client, call, endNanos));
    }
  }

  private static CompletableFuture<?> sendCall(FactdClient client, String call) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    // Log-uniform, so that a few keys get most lookups.
    int hotIndex = (int) Math.pow(VALID_KEYS.length, random.nextDouble());
    long startNanos = System.nanoTime();
    CompletableFuture<?> future =
        switch (call) {
          case "valid" -> client.async().lookup(VALID_KEYS[hotIndex]);
          case "stale" -> client.async().lookup(STALE_KEYS[hotIndex]);
          case "write" ->
              client.async().put("cost/" + random.nextInt(1_000_000), ByteString.copyFromUtf8("" + startNanos));
          case "define" ->
              client.async().define(Definition.newBuilder().setKey("new/" + random.nextLong()).setFunction("stale").build());
          default -> throw new IllegalArgumentException("unknown call " + call);
        };
    return future.handle(
        (result, error) -> {
          (error == null ? SUCCESS_NANOS : FAILURE_NANOS).recordValue(System.nanoTime() - startNanos);
          return null;
        });
  }

  private static double getCpuSeconds(long... pids) {
    return Arrays.stream(pids)
        .mapToObj(pid -> ProcessHandle.of(pid).orElseThrow().info().totalCpuDuration().orElseThrow())
        .mapToDouble(duration -> duration.toNanos() / 1e9)
        .sum();
  }
}
