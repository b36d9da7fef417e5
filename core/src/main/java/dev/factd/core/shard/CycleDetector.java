package dev.factd.core.shard;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.CycleProbe;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds dependency cycles across shards. A parked task sends a probe along the inputs that parked
 * tasks require. The probe passes only facts with lower hashes than its origin, so in a cycle just
 * one probe returns, and a long chain costs few messages. The failure then spreads through watches.
 */
final class CycleDetector {
  private static final long FIRST_PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_PROBE_NANOS = TimeUnit.SECONDS.toNanos(2);

  // Exceeds the longest hold-down, which delays the spread of a failure.
  private static final long PROBE_FAILURE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_NAMED_KEYS = 64;

  private final ShardLeader leader;

  CycleDetector(ShardLeader leader) {
    this.leader = leader;
  }

  /**
   * Copies the failure of a required input, or its absence, to a task. After a failure has ended,
   * the next is held down for a growing time: otherwise the start and the end of a failure can
   * follow each other around a cycle for ever. A probe's failure is kept while {@code
   * isInputPending}, until it returns around the cycle or times out.
   *
   * @return how long the failure is still held down, or 0
   */
  long inheritFailure(
      Task task, Task.Attempt attempt, @Nullable String failure, boolean isInputPending, long now) {
    attempt.hasProbeFailure &=
        failure == null && isInputPending && !isProbeFailureExpired(attempt, now);
    if (attempt.hasProbeFailure) {
      return 0;
    }
    if (failure == null && attempt.failure != null) {
      attempt.holdDownEndNanos = now + (FIRST_PROBE_NANOS << Math.min(attempt.recoveryCount++, 6));
    } else if (failure != null
        && attempt.failure == null
        && attempt.recoveryCount > 0
        && attempt.holdDownEndNanos - now > 0) {
      return attempt.holdDownEndNanos - now;
    }
    leader.tasks.setFailure(task, failure);
    return 0;
  }

  private static boolean isProbeFailureExpired(Task.@Nullable Attempt attempt, long now) {
    return attempt != null && attempt.hasProbeFailure && now - attempt.probeFailureEndNanos >= 0;
  }

  /** Probes with growing delays while the task stays WAITING. */
  void scheduleProbe(Task task) {
    scheduleProbe(task, FIRST_PROBE_NANOS);
  }

  private void scheduleProbe(Task task, long delayNanos) {
    leader.tasks.setTimer(
        task,
        delayNanos,
        () -> {
          if (findRequiredWatch(task) == null
              || isProbeFailureExpired(task.attempt, leader.loop.getNanoTime())) {
            // Only hints remain, whose wait must time out, or the cycle may no longer exist.
            leader.tasks.wake(task);
            return;
          }
          FactRecord record = leader.store.get(task.hash);
          if (record != null) {
            forwardProbe(task, CycleProbe.newBuilder().addPath(record.getKeyText()));
          }
          scheduleProbe(task, Math.min(MAX_PROBE_NANOS, 2 * delayNanos));
        });
  }

  void receiveProbe(CycleProbe probe) {
    List<String> path = probe.getPathList();
    long originHash = KeyHash.of(KeyHash.FACT, path.getFirst());
    Task task = leader.tasks.get(KeyHash.of(KeyHash.FACT, path.getLast()));
    if (task == null || findRequiredWatch(task) == null) {
      return;
    }
    if (task.hash == originHash) {
      reportCycle(task, path);
    } else if (task.hash < originHash && path.indexOf(path.getLast()) == path.size() - 1) {
      forwardProbe(task, probe.toBuilder());
    }
  }

  private void reportCycle(Task task, List<String> path) {
    Task.Attempt attempt = Objects.requireNonNull(task.attempt);
    attempt.hasProbeFailure = true;
    attempt.probeFailureEndNanos = leader.loop.getNanoTime() + PROBE_FAILURE_NANOS;
    List<String> keys = path.subList(0, Math.min(path.size(), MAX_NAMED_KEYS));
    String rest = keys.size() < path.size() ? " -> ... (" + (path.size() - 1) + " facts)" : "";
    leader.tasks.setFailure(task, "dependency cycle: " + String.join(" -> ", keys) + rest);
  }

  private void forwardProbe(Task task, CycleProbe.Builder probe) {
    Watch watch = findRequiredWatch(task);
    if (watch != null && !watch.isStuck()) {
      probe.addPath(watch.input.getKeyText());
      leader.mail.openDraft(watch.shard, 32 * probe.getPathCount()).addProbes(probe);
    }
  }

  /** Returns the first input that a parked task requires and lacks. */
  private @Nullable Watch findRequiredWatch(Task task) {
    if (task.state != Task.State.WAITING
        || task.watches == null
        || task.attempt == null
        || !leader.store.getSegments().isCurrent(task.attempt.closure)) {
      return null;
    }
    return task.watches.values().stream()
        .filter(watch -> watch.record == null && task.requires(watch.input.getHash()))
        .findFirst()
        .orElse(null);
  }
}
