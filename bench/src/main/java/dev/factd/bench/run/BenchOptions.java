package dev.factd.bench.run;

import com.google.common.net.HostAndPort;
import dev.factd.bench.client.Credentials;
import dev.factd.bench.control.AddressConverter;
import dev.factd.bench.workload.Workload;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How to run a workload. A picocli mixin; code may also set the fields before the run. */
public final class BenchOptions {
  public static final double DEFAULT_REJOIN_TIMEOUT_SECONDS = 180;

  /** How long a node may take to become ready after a fault. */
  public double rejoinTimeoutSeconds = DEFAULT_REJOIN_TIMEOUT_SECONDS;

  private static final int LOOKUPS_PER_SECOND_PER_GENERATOR = 100_000;
  private static final int CORES_PER_PEAK_GENERATOR = 8;

  @Option(
      names = "--peak",
      description = "Ignore the traffic and events, and measure closed-loop throughput.")
  public boolean isPeak;

  @Option(
      names = "--endpoints",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Use this empty cluster instead of starting one. Node faults need 'factd bench node'.")
  public List<String> endpoints = List.of();

  @Mixin public Credentials credentials = new Credentials();

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description =
          "Start no workers, subscribers or load generators; accept them from 'factd bench join'"
              + " on this address.")
  public @Nullable HostAndPort listenAddress;

  @Option(
      names = "--insecure",
      description = "Permits a --listen address beyond loopback. That port has no TLS or tokens.")
  public boolean isInsecure;

  /**
   * Makes the history's size independent of this machine's disk and memory. It is off because a
   * failed run then leaves no history to examine, and each partition resolves writes with unknown
   * outcomes from its own attempts only. Use it above about 100 million facts. See
   * journal/history-checker.md.
   */
  @Option(
      names = "--check-on-workers",
      description = "With --listen: divide the history among the workers, and check it there.")
  public boolean checksOnWorkers;

  @Option(
      names = "--load-generators",
      paramLabel = "N",
      description =
          "Lookup processes. Default: one per 100,000 lookups/s; with --peak, one per 8 cores.")
  public int loadGeneratorCount;

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      converter = DurationConverters.Seconds.class,
      description = "Lookups before the measurement, checked but not timed. Default: 3s.")
  public double warmupSeconds = 3;

  @Option(
      names = "--peak-phase",
      paramLabel = "DURATION",
      converter = DurationConverters.Seconds.class,
      description = "The duration of each --peak phase. Default: 8s.")
  public double peakPhaseSeconds = 8;

  @Option(names = "--no-input-hints", description = "Define facts without input hints.")
  public boolean omitsInputHints;

  @Option(
      names = "--server-option",
      paramLabel = "FLAG",
      description = "A flag for every node, as in --server-option=--shards=6. Repeatable.")
  public List<String> serverArguments = List.of();

  @Option(
      names = "--server-build",
      paramLabel = "DIR",
      description = "Run the nodes of this built checkout or unpacked release.")
  public @Nullable Path serverBuild;

  @Option(
      names = "--client-jvm-option",
      paramLabel = "FLAG",
      description =
          "A JVM flag for workers, subscribers and load generators. Repeatable. Nodes read"
              + " FACTD_JAVA_OPTIONS.")
  public List<String> participantJvmOptions = List.of();

  @Option(
      names = "--peer-delay-ms",
      paramLabel = "DURATION",
      converter = DurationConverters.Millis.class,
      description = "Delay every message between nodes, in each direction.")
  public int peerDelayMillis;

  @Option(
      names = "--work-directory",
      paramLabel = "DIR",
      description = "Where to create the run's directory. Default: the temporary directory.")
  public Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--keep-data",
      description = "Keep the nodes' data, the logs and the history. A failed run keeps them too.")
  public boolean keepsData;

  int chooseLoadGeneratorCount(Workload workload) {
    if (loadGeneratorCount > 0) {
      return loadGeneratorCount;
    }
    if (isPeak) {
      return Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_PEAK_GENERATOR);
    }
    double rate = workload.lookups().stream().mapToDouble(Workload.Lookups::ratePerSecond).sum();
    return Math.max(1, (int) Math.ceil(rate / LOOKUPS_PER_SECOND_PER_GENERATOR));
  }
}
