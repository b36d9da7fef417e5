package dev.factd.core.repair;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.input.RequestedInput;
import dev.factd.core.repair.input.ShardChannels;
import dev.factd.core.repair.input.ShardRouter;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.RowTable;
import dev.factd.core.wire.CycleProbe;
import dev.factd.core.wire.ShardMessageKind;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Finds tasks that wait for each other, across shards. A task that has waited for long sends a
 * probe along the inputs that block it. If every input of the cycle is required, the task fails,
 * and the others inherit its failure. Otherwise the probe makes a second lap, and every task that
 * waits for a mere hint runs without it.
 */
final class CycleDetector {
  // The inputs of stored commits form no cycle, so a task that has run since is probed sooner.
  private static final long FIRST_PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_PROBE_NANOS = TimeUnit.SECONDS.toNanos(1);
  // Most tasks of a deep storm wait for seconds for the inputs of their commits.
  private static final long COMMITTED_INPUTS_PROBE_NANOS = TimeUnit.SECONDS.toNanos(8);

  // The cost of probing is thus independent of the backlog.
  private static final int MAX_PROBES_PER_TICK = 16;
  // Later probes have a queue of their own, so that tasks which wait for ever delay no new cycle.
  private static final byte RECENT_PROBE_COUNT = 5;
  private static final int MAX_UNANSWERED_PROBE_COUNT = 4;
  private static final int MAX_NAMED_KEYS = 64;
  private static final int SHORT_PATH_FEATURE_LEVEL = 1;

  /** Starts fewer probes while those of other shards arrive, so that depth adds no load. */
  private static final class ProbeTimers {
    private static final int MAX_HOP_COUNT = 100 * MAX_PROBES_PER_TICK;

    final TaskTimers timers;
    // The hops of probes that later ticks have yet to account for.
    private int hopCount;

    ProbeTimers(TaskTimers timers) {
      this.timers = timers;
    }

    void recordHop() {
      hopCount = Math.min(MAX_HOP_COUNT, hopCount + 1);
    }

    void startDueProbes(long now) {
      timers.runDueActions(now, Math.max(1, MAX_PROBES_PER_TICK - hopCount));
      hopCount = Math.max(0, hopCount - MAX_PROBES_PER_TICK);
    }
  }

  private final LeaderTerm term;
  private final ShardRouter router;
  private final TaskTable tasks;
  private final InputWaits waits;
  private final ParkedFacts parkedFacts;
  private final ShardChannels channels;
  private final LongPredicate hasSubscribers;
  private final ProbeTimers recentTimers;
  private final ProbeTimers laterTimers;
  private int lastTimerId;
  // The probes of the last page of parked facts that later ticks have yet to account for.
  private int parkedProbeCount;

  CycleDetector(
      LeaderTerm term,
      ShardRouter router,
      TaskTable tasks,
      InputWaits waits,
      ParkedFacts parkedFacts,
      LongPredicate hasSubscribers) {
    this.term = term;
    this.router = router;
    this.tasks = tasks;
    this.waits = waits;
    this.parkedFacts = parkedFacts;
    this.channels = new ShardChannels(term, router, ShardMessageKind.SHARD_MESSAGE_KIND_PROBES);
    this.hasSubscribers = hasSubscribers;
    this.recentTimers = new ProbeTimers(new TaskTimers(term.loop()));
    this.laterTimers = new ProbeTimers(new TaskTimers(term.loop()));
  }

  /** Probes with growing delays while the task stays WAITING, and another waits for it. */
  void watchTask(Task task) {
    task.probeTimerId = 0;
    if (hasSubscribers.test(task.hash)) {
      onTaskRequested(task);
    }
  }

  /** Only a task that another one waits for can be part of a cycle. */
  void onTaskRequested(Task task) {
    if (task.state != Task.State.WAITING || task.probeTimerId != 0) {
      return;
    }
    if (task.hints != null) {
      restartProbes(task, FIRST_PROBE_NANOS);
    } else if (task.isMarked || KeyHash.getKind(task.cause.keyHash) != KeyHash.EVIDENCE) {
      restartProbes(task, MAX_PROBE_NANOS);
    } else {
      // A cycle needs a task of the other kinds, whose recent probe starts this one's.
      task.probeCount = RECENT_PROBE_COUNT;
      scheduleProbe(task, COMMITTED_INPUTS_PROBE_NANOS);
    }
  }

  private void restartProbes(Task task, long delayNanos) {
    task.probeCount = 0;
    scheduleProbe(task, delayNanos);
  }

  private void scheduleProbe(Task task, long delayNanos) {
    lastTimerId = lastTimerId % Integer.MAX_VALUE + 1;
    int timerId = lastTimerId;
    task.probeTimerId = timerId;
    (isRecent(task) ? recentTimers : laterTimers)
        .timers.addTimer(
            task,
            delayNanos,
            () -> {
              if (task.probeTimerId == timerId) {
                startProbe(task, delayNanos);
              }
            });
  }

  private static boolean isRecent(Task task) {
    return task.probeCount < RECENT_PROBE_COUNT;
  }

  private void startProbe(Task task, long delayNanos) {
    boolean isRecent = isRecent(task);
    task.probeCount += (byte) (isRecent ? 1 : 0);
    scheduleProbe(task, Math.min(MAX_PROBE_NANOS, 2 * delayNanos));
    FactRecord record = Objects.requireNonNull(term.log().getLatest(task.hash));
    forwardProbe(task, CycleProbe.newBuilder().addPath(record.getKeyText()).setIsRecent(isRecent));
    Attempt attempt = task.attempt;
    if (attempt != null
        && attempt.cycleFailure != null
        && ++attempt.unansweredProbeCount > MAX_UNANSWERED_PROBE_COUNT) {
      attempt.cycleFailure = null;
      attempt.hasCycleFailureReturned = false;
      waits.advanceWait(task);
    }
  }

  void receiveProbe(CycleProbe probe) {
    List<String> path = probe.getPathList();
    long originHash = KeyHash.of(KeyHash.FACT, path.getFirst());
    Task task = tasks.get(KeyHash.of(KeyHash.FACT, path.getLast()));
    if (task == null) {
      receiveAtParkedFact(probe, originHash);
    }
    if (task == null || task.state != Task.State.WAITING) {
      return;
    }
    if (task.hash != originHash) {
      // A parked reader sends no request.
      onTaskRequested(task);
      // Only the probe of the highest hash returns, so a long chain costs few messages.
      if (task.hash < originHash && path.indexOf(path.getLast()) == path.size() - 1) {
        forwardProbe(task, probe.toBuilder());
      } else if (task.hash > originHash && probe.getIsRecent() && !isRecent(task)) {
        restartProbes(task, FIRST_PROBE_NANOS);
      }
      if (probe.getIsSecondLap()) {
        skipHint(task);
      }
    } else if (!probe.getHasHint() && !isBlockedByHint(task)) {
      reportCycle(task, probe);
    } else if (!probe.getIsSecondLap()) {
      forwardProbe(task, CycleProbe.newBuilder().addPath(path.getFirst()).setIsSecondLap(true));
      skipHint(task);
    }
  }

  /** A parked fact whose own probe has returned gets a task, which then repeats the probe. */
  private void receiveAtParkedFact(CycleProbe probe, long originHash) {
    List<String> path = probe.getPathList();
    long hash = KeyHash.of(KeyHash.FACT, path.getLast());
    int row = parkedFacts.findParkedRow(hash);
    if (row == RowTable.NO_ROW) {
      return;
    }
    FactRecord record = Objects.requireNonNull(term.log().getLatest(hash));
    if (hash == originHash) {
      pinFact(row, record);
    } else if ((hash > originHash
            || path.indexOf(path.getLast()) < path.size() - 1
            || forwardProbe(row, record, probe.toBuilder()))
        && probe.getIsSecondLap()) {
      parkedFacts.skipHint(row, record);
    }
  }

  private void pinFact(int row, FactRecord record) {
    Task task = parkedFacts.resumeFact(row, record);
    task.getOrCreateHistory().pinUntil(term.loop().getNanoTime() + 3 * MAX_PROBE_NANOS);
    watchTask(task);
  }

  private void probeParkedFact(long hash) {
    if (hasSubscribers.test(hash)) {
      parkedProbeCount++;
      FactRecord record = Objects.requireNonNull(term.log().getLatest(hash));
      forwardProbe(
          parkedFacts.findParkedRow(hash),
          record,
          CycleProbe.newBuilder().addPath(record.getKeyText()));
    }
  }

  private void skipHint(Task task) {
    if (isBlockedByHint(task)) {
      waits.skipMissingInputs(task);
    }
  }

  private void reportCycle(Task task, CycleProbe probe) {
    List<String> keys =
        probe.getPathList().subList(0, Math.min(probe.getPathCount(), MAX_NAMED_KEYS));
    int keyCount = probe.getPathCount() + probe.getOmittedKeyCount();
    String rest = keys.size() < keyCount ? " -> ... (" + (keyCount - 1) + " facts)" : "";
    Attempt attempt = Objects.requireNonNull(task.attempt);
    attempt.cycleFailure = "dependency cycle: " + String.join(" -> ", keys) + rest;
    attempt.unansweredProbeCount = 0;
    waits.advanceWait(task);
  }

  private void forwardProbe(Task task, CycleProbe.Builder probe) {
    RequestedInput blocker = getBlocker(task);
    sendProbe(
        probe.addPath(blocker.getRef().getKeyText()), blocker.getShard(), isBlockedByHint(task));
  }

  /** Returns false after giving the fact a task, because its record does not name the input. */
  private boolean forwardProbe(int row, FactRecord record, CycleProbe.Builder probe) {
    List<String> inputKeys = parkedFacts.listInputKeys(row, record);
    if (inputKeys.isEmpty()) {
      pinFact(row, record);
      return false;
    }
    sendProbe(
        probe.addPath(inputKeys.getFirst()),
        parkedFacts.getInputShard(row),
        parkedFacts.waitsForHint(row));
    return true;
  }

  private void sendProbe(CycleProbe.Builder probe, int shard, boolean isHint) {
    probe.setHasHint(probe.getHasHint() || isHint);
    if (probe.getPathCount() > 2) {
      (probe.getIsRecent() ? recentTimers : laterTimers).recordHop();
    }
    if (router.getFeatureLevel() >= SHORT_PATH_FEATURE_LEVEL) {
      shortenPath(probe);
    }
    channels.getChannel(shard).getBuilder(32 * probe.getPathCount()).addProbes(probe);
  }

  /**
   * Keeps the named keys, one later key and the last key. As in Brent's algorithm, the later key is
   * replaced at each power of two, so a probe that enters a cycle of other facts still meets it.
   */
  static void shortenPath(CycleProbe.Builder probe) {
    if (probe.getPathCount() <= MAX_NAMED_KEYS + 2) {
      return;
    }
    List<String> path = List.copyOf(probe.getPathList());
    int keyCount = path.size() + probe.getOmittedKeyCount();
    probe
        .clearPath()
        .addAllPath(path.subList(0, MAX_NAMED_KEYS))
        .addPath(path.get(Integer.bitCount(keyCount) == 1 ? path.size() - 2 : MAX_NAMED_KEYS))
        .addPath(path.getLast())
        .setOmittedKeyCount(keyCount - probe.getPathCount());
  }

  private boolean isBlockedByHint(Task task) {
    return task.attempt == null
        || !task.requiresInput(getBlocker(task).getRef().getHash())
        || !term.store().getSegments().isCurrent(task.attempt.closure);
  }

  private static RequestedInput getBlocker(Task task) {
    return Objects.requireNonNull(task.inputWait).getBlocker();
  }

  void tick(long now) {
    recentTimers.startDueProbes(now);
    laterTimers.startDueProbes(now);
    parkedProbeCount = Math.max(0, parkedProbeCount - MAX_PROBES_PER_TICK);
    if (parkedProbeCount == 0) {
      parkedFacts.checkWaits(now, this::probeParkedFact);
    }
  }
}
