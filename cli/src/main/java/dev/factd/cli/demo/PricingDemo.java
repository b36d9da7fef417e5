package dev.factd.cli.demo;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static dev.factd.cli.demo.PricingFunctions.RATE_KEY;

import com.google.common.collect.ImmutableMap;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.Definitions;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.LookupFormat;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.client.NoticeConsumer;
import dev.factd.launcher.JavaProcess;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Notice;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** The steps of the demo. Everything that it prints is read from the cluster. */
final class PricingDemo {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final ImmutableMap<String, String> PRICES =
      ImmutableMap.of("chair", "80.00", "table", "240.00", "shelf", "120.00");
  private static final List<String> QUOTE_KEYS =
      PRICES.keySet().stream().map(product -> "quote/" + product).toList();
  private static final String AUDIT_KEY = "audit/today";
  private static final int FAILOVER_LOOKUP_COUNT = 200;

  private final LocalCluster cluster;
  private final FactdClient client;
  private final Path directory;
  private final Consumer<String> printer;

  PricingDemo(LocalCluster cluster, FactdClient client, Path directory, Consumer<String> printer) {
    this.cluster = cluster;
    this.client = client;
    this.directory = directory;
    this.printer = printer;
  }

  void run() throws IOException, InterruptedException, TimeoutException {
    defineQuotes();
    changeRate();
    fenceZombie();
    killLeader();
  }

  private void defineQuotes() {
    printHeading("1. Evidence and facts: cost = price x rate, and quote = cost x 1.25.");
    putEvidence(RATE_KEY, "1.10");
    PRICES.forEach(
        (product, price) -> {
          putEvidence("price/" + product, price);
          defineFact("cost/" + product, "cost", product);
          defineFact("quote/" + product, "quote", product);
        });
    printValidFacts(QUOTE_KEYS);
  }

  private void changeRate() throws InterruptedException, TimeoutException {
    client.subscribe("storefront", "quote/");
    BlockingQueue<Notice> notices = new LinkedBlockingQueue<>();
    try (NoticeConsumer _ =
        client.consume("storefront", batch -> notices.addAll(batch.getNoticesList()))) {
      printHeading("2. The rate changes. No lookup returns an old quote as VALID.");
      putEvidence(RATE_KEY, "1.20");
      printFacts(QUOTE_KEYS, client.lookupAll(QUOTE_KEYS));
      printHeading("3. Workers repair the costs, then the quotes. A subscriber gets each notice.");
      for (int i = 0; i < QUOTE_KEYS.size(); i++) {
        Notice notice = notices.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        if (notice == null) {
          throw new TimeoutException("No notice arrived in " + TIMEOUT.toSeconds() + " s");
        }
        printDetail("notice: " + notice.getKey() + " has version " + notice.getVersion());
      }
      printValidFacts(QUOTE_KEYS);
    }
  }

  private void fenceZombie() throws IOException, InterruptedException, TimeoutException {
    printHeading("4. A worker is paused until its lease has ended. Its late commit is refused.");
    String endpoints = String.join(",", cluster.getEndpoints());
    defineFact(AUDIT_KEY, ZombieWorker.FUNCTION, "");
    try (JavaProcess zombie =
        JavaProcess.builder(ZombieWorker.class.getName(), directory.resolve("zombie.log"))
            .addArguments(endpoints)
            .start()) {
      String leasedKey = waitForOutput(zombie, ZombieWorker.COMPUTING_PREFIX);
      zombie.pause();
      printDetail("the zombie holds the lease on " + leasedKey + ", and gets SIGSTOP");
      try (Worker _ =
          Worker.builder(endpoints)
              .name("worker-3")
              .register(ZombieWorker.FUNCTION, _ -> copyFromUtf8("from worker-3"))
              .start()) {
        printValidFacts(List.of(AUDIT_KEY));
      }
      zombie.resume();
      zombie.getStandardInput().close();
      printDetail(
          "the zombie gets SIGCONT and commits. The answer is "
              + waitForOutput(zombie, ZombieWorker.OUTCOME_PREFIX));
      printValidFacts(List.of(AUDIT_KEY));
    }
  }

  private void killLeader() throws InterruptedException, TimeoutException {
    LocalNode leader = cluster.waitForRootLeader(TIMEOUT);
    printHeading(
        "5. Node " + leader.getId() + ", the leader, is killed. Lookups and writes go on.");
    leader.kill();
    int validCount = 0;
    long maxLatencyNanos = 0;
    for (int i = 0; i < FAILOVER_LOOKUP_COUNT; i++) {
      long startNanos = System.nanoTime();
      validCount += isValid(client.lookup(QUOTE_KEYS.get(i % QUOTE_KEYS.size()))) ? 1 : 0;
      maxLatencyNanos = Math.max(maxLatencyNanos, System.nanoTime() - startNanos);
    }
    printDetail(
        "%s of the next %s lookups are VALID; the slowest took %s ms"
            .formatted(
                validCount, FAILOVER_LOOKUP_COUNT, TimeUnit.NANOSECONDS.toMillis(maxLatencyNanos)));
    putEvidence(RATE_KEY, "1.30");
    printValidFacts(QUOTE_KEYS);
  }

  private void putEvidence(String key, String value) {
    long revision = client.put(key, copyFromUtf8(value)).getRevision();
    printDetail("put " + key + " = " + value + " at revision " + revision);
  }

  private void defineFact(String key, String function, String parameters) {
    client.define(
        Definitions.createDefinition(
            key, function, copyFromUtf8(parameters), List.of(), List.of()));
  }

  private void printValidFacts(List<String> keys) {
    List<LookupResult> results = client.lookupAll(keys, LookupOptions.waitFor(TIMEOUT));
    printFacts(keys, results);
    if (!results.stream().allMatch(PricingDemo::isValid)) {
      throw new CommandException(ExitStatus.NOT_VALID, "Expected VALID for each of " + keys);
    }
  }

  private void printFacts(List<String> keys, List<LookupResult> results) {
    for (int i = 0; i < keys.size(); i++) {
      printDetail(LookupFormat.formatText(keys.get(i), results.get(i)));
    }
  }

  private void printHeading(String heading) {
    printer.accept("");
    printer.accept(heading);
  }

  private void printDetail(String detail) {
    printer.accept("   " + detail);
  }

  private static boolean isValid(LookupResult result) {
    return result.getStatus() == FactStatus.FACT_STATUS_VALID;
  }

  /** Returns the rest of the first line of output that starts with {@code prefix}. */
  private static String waitForOutput(JavaProcess process, String prefix)
      throws InterruptedException, TimeoutException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (process.isAlive() && System.nanoTime() - deadlineNanos < 0) {
      Optional<String> line =
          process.readLogTail().lines().filter(text -> text.startsWith(prefix)).findFirst();
      if (line.isPresent()) {
        return line.get().substring(prefix.length());
      }
      Thread.sleep(50);
    }
    throw new TimeoutException(
        "Expected '" + prefix + "' from the worker:\n" + process.readLogTail());
  }
}
