package dev.factd.simulation.bench;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The modelled machine and the cluster's layout. The defaults resemble one 32-core machine. */
final class ModelOptions {
  @Option(
      names = "--round-trip-us",
      description = "The network round trip between any two processes.")
  long roundTripMicros = 100;

  @Option(
      names = "--sync-us",
      description = "One sync of a group's log. Entries that wait share the next sync.")
  long syncMicros = 1_000;

  @Option(
      names = "--wake-up-us",
      description = "The delay before an idle event loop starts a task.")
  long wakeUpMicros = 30;

  @Option(
      names = "--task-ns",
      description = "The time for which each task occupies its event loop.")
  long taskNanos = 2_000;

  @Option(
      names = "--message-ns",
      description = "Added to a task for each message or log entry that it sends.")
  long messageNanos = 8_000;

  @Option(
      names = "--byte-ns",
      description = "Added to a task for each byte of those, except lookup results.")
  long byteNanos = 15;

  @Option(
      names = "--lookup-batch-us",
      description = "The lookups that are due within this interval share requests.")
  long lookupBatchMicros = 250;

  @Option(names = "--nodes", description = "Overrides the workload's node count.")
  @Nullable Integer nodeCount;

  @Option(names = "--shards", description = "The shard count. Default: 3 for each node.")
  @Nullable Integer shardCount;

  @Option(
      names = "--shard-loops",
      description = "The event loops that the shards of one node share.")
  int shardLoopCount = 32;
}
