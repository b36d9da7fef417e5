package dev.factd.bench.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A dependency graph with its traffic and events, as described in workloads/README.md.
 *
 * @param isVerification whether this is the workload of {@code factd verify}, in which facts are
 *     redefined, invalidated and deleted, and the last subscriber is slow
 */
public record Workload(
    String name,
    long seed,
    double durationSeconds,
    Cluster cluster,
    List<EvidenceFamily> evidence,
    List<FactFamily> facts,
    Workers workers,
    List<Lookups> lookups,
    List<Writes> writes,
    int subscriberCount,
    List<Event> events,
    boolean isVerification) {

  /** The function of the facts of {@link Event.CreateAndDelete}, which are in no family. */
  public static final String TRANSIENT_FUNCTION = "bench.transient";

  /** Starts the keys of those facts and of their evidence records. */
  public static final String TRANSIENT_KEY_PREFIX = TRANSIENT_FUNCTION + "/";

  /** The size of the local cluster. {@code zoneCount} is 0 if its nodes have no zone. */
  public record Cluster(int nodeCount, int replicaCount, int zoneCount) {
    public Cluster(int nodeCount, int replicaCount) {
      this(nodeCount, replicaCount, 0);
    }
  }

  /** The evidence records {@code name/0} to {@code name/(count - 1)}. */
  public record EvidenceFamily(String name, int count, int valueBytes) {}

  /**
   * The facts {@code name/0} to {@code name/(count - 1)}, computed by the function {@code name}.
   *
   * @param tagCount the number of distinct shard tags in the keys, or 0 for keys without a tag
   */
  public record FactFamily(
      String name,
      int count,
      int valueBytes,
      double medianComputeMillis,
      double p99ComputeMillis,
      List<Input> inputs,
      double unchangedFraction,
      double failureFraction,
      int tagCount) {}

  /** The {@code count} inputs that each fact of a family reads from the family {@code from}. */
  public record Input(String from, int count, Selector selector, @Nullable String switchOn) {}

  /** The worker pool. Without {@code hasConnectionsPerWorker}, a process is one SDK worker. */
  public record Workers(
      int processCount,
      int workersPerProcess,
      int slotCount,
      int leaseMillis,
      boolean hasConnectionsPerWorker) {
    public int countSdkWorkersPerProcess() {
      return hasConnectionsPerWorker ? workersPerProcess : 1;
    }

    public int computeSlotsPerProcess() {
      return workersPerProcess * slotCount;
    }

    public int computeTotalSlots() {
      return processCount * computeSlotsPerProcess();
    }
  }

  /**
   * Open-loop lookups; of the dependents of one evidence key if {@code dependentsOf} is set.
   *
   * @param clientCount the SDK clients that share the rate, or 0 for one in each load generator
   */
  public record Lookups(
      String from,
      double ratePerSecond,
      Selector selector,
      int waitMillis,
      int batchSize,
      @Nullable String dependentsOf,
      int clientCount) {}

  /** Open-loop evidence writes. */
  public record Writes(String to, double ratePerSecond, Selector selector) {}

  /** A distribution over the indexes of a family. {@code theta} applies to ZIPF only. */
  public record Selector(Kind kind, double theta) {
    public enum Kind {
      MODULO,
      UNIFORM,
      ZIPF
    }
  }

  public Workload withSeed(long newSeed) {
    return copy(newSeed, durationSeconds, events);
  }

  public Workload withEvents(List<Event> newEvents) {
    return copy(seed, durationSeconds, newEvents);
  }

  /** Returns a copy with that duration, without the events that would start after it. */
  public Workload withDuration(double seconds) {
    return copy(seed, seconds, events.stream().filter(e -> e.atSeconds() < seconds).toList());
  }

  private Workload copy(long newSeed, double newDurationSeconds, List<Event> newEvents) {
    return new Workload(
        name,
        newSeed,
        newDurationSeconds,
        cluster,
        evidence,
        facts,
        workers,
        lookups,
        writes,
        subscriberCount,
        newEvents,
        isVerification);
  }
}
