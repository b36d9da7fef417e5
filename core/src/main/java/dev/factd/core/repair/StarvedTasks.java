package dev.factd.core.repair;

import com.google.common.collect.Iterables;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.input.InputResolver;
import dev.factd.core.root.ClosureHolds;
import dev.factd.core.wire.ClosureHold;
import dev.factd.core.wire.RepairReport;
import dev.factd.protocol.LeaderStatus;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tasks whose work is superseded again and again, and protects them in turn: a protected
 * task has the priority of an awaited one. If it still misses, a backlog is not the cause, and the
 * root leader holds writes to its whole closure. See journal/bugs/n86-n87-n88-r13-starvation.md.
 */
final class StarvedTasks {
  /** Nearly the longest hold of a hot key. Two misses this far apart have cost a whole window. */
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  /**
   * The windows of a chain's shards end at slightly different times, and the first hold stops the
   * misses on the others. So a miss this long before the end of a window counts as one at its end.
   */
  private static final long MAX_WINDOW_SKEW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** If a task misses for this long before its turn, too many miss for priority alone to help. */
  private static final long MAX_UNPROTECTED_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * Inputs that other tasks request again after each change may overtake a queued task for ever.
   */
  static final long MAX_QUEUED_NANOS = TimeUnit.SECONDS.toNanos(20);

  /**
   * A task that has had priority and a hold for this long asks for the longest hold. Its report
   * arrives before a short hold that began with its own ends.
   */
  private static final long LONG_REPAIR_NANOS =
      ClosureHolds.SHORT_HOLD_NANOS - TimeUnit.SECONDS.toNanos(1);

  /** Covers two whole holds of 16 s, after the rest of one that had already begun. */
  private static final long MAX_PROTECTION_NANOS = TimeUnit.SECONDS.toNanos(50);

  /** After a protection has failed, the task delays no write for this long. */
  private static final long RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(5);

  // A closure churns if it changes more often than this, beyond a burst of MAX_CHANGE_BURST.
  private static final long MIN_CHANGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_CHANGE_BURST = 5;

  private static final int MAX_PROTECTED_COUNT = 256;
  private static final int MAX_COMPARED_COUNT = 64;
  // A task that gets priority must be able to finish in one window, so few get it at a time.
  private static final int LEASES_PER_NEW_PROTECTION = 4;
  // Likewise for overdue tasks. If they queued behind each other, they would ask for the long hold.
  private static final int MIN_OVERDUE_PRIORITY_COUNT = 8;
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  // Limits the time that this thread and the root leader's spend on a large set of keys.
  private static final long REPORT_DELAY_NANOS_PER_KEY = 1_000;

  private static final class Protection {
    long startNanos;
    boolean isOverdue;
    boolean hasPriority;
    boolean hasLateMiss;
    boolean holdsWrites;
    boolean needsLongHold;
    // Null until the shard has the capacity to hold them.
    @Nullable ClosureKeys keys;
    // Since the keys were last collected.
    boolean hasMissed;

    Protection(long startNanos) {
      this.startNanos = startNanos;
    }

    void startHoldIfDue(long now) {
      if (!holdsWrites && hasLateMiss && now - startNanos >= WINDOW_NANOS) {
        holdsWrites = true;
        hasMissed = true;
        startNanos = now;
      }
    }
  }

  private final LeaderTerm term;
  private final TaskTable tasks;
  private final CauseTable causes;
  private final InputResolver resolver;
  private final HeldKeys heldKeys;
  // The next to be protected is first.
  private final SequencedSet<Task> unprotectedTasks = new ReferenceLinkedOpenHashSet<>();
  private final Map<Task, Protection> protections = new LinkedHashMap<>();
  private final SequencedSet<Task> tooSlowTasks = new ReferenceLinkedOpenHashSet<>();
  private final LongList formerlyProtected = new LongArrayList();
  private final List<Task> newlyHeldTasks = new ArrayList<>();
  private ClosureHold hold = ClosureHold.getDefaultInstance();
  // The first report ends the hold of an earlier leader.
  private boolean hasChanged = true;
  private long reportedNanos;

  StarvedTasks(
      LeaderTerm term,
      TaskTable tasks,
      CauseTable causes,
      InputResolver resolver,
      IntSupplier shardCount) {
    this.term = term;
    this.tasks = tasks;
    this.causes = causes;
    this.resolver = resolver;
    this.reportedNanos = term.loop().getNanoTime();
    this.heldKeys = new HeldKeys(shardCount, reportedNanos);
  }

  /**
   * A key that the task depends on has changed. That is no miss while the task waits for its turn,
   * up to a limit. Nor is an occasional change, until the task has lost work: behind a long
   * backlog, every wide closure has a few.
   */
  void recordChange(Task task, boolean isKeyChurning) {
    long now = term.loop().getNanoTime();
    boolean isScheduled = !task.isQueued() || task.isExpedited || task.isAwaited;
    if (!task.isActive || (!isScheduled && now - task.createdNanos < MAX_QUEUED_NANOS)) {
      return;
    }
    LeaseHistory history = task.getOrCreateHistory();
    history.hasLostWork |= task.state == Task.State.LEASED;
    if (countChange(history, now) > MAX_CHANGE_BURST) {
      countMiss(task, history.burstStartNanos);
    } else if (isKeyChurning || history.hasLostWork) {
      countMiss(task, now);
    }
  }

  int getCount() {
    return unprotectedTasks.size() + protections.size();
  }

  /** Returns the number of changes in the present burst. */
  private static int countChange(LeaseHistory history, long now) {
    if (history.burstChangeCount == 0
        || now - history.burstStartNanos > history.burstChangeCount * MIN_CHANGE_INTERVAL_NANOS) {
      history.burstChangeCount = 0;
      history.burstStartNanos = now;
    }
    return ++history.burstChangeCount;
  }

  /** Returns the time until the long hold of the starved facts ends. It is negative afterwards. */
  long getRemainingHoldNanos(long now) {
    return causes.getLongHoldEndNanos() - now;
  }

  /** The task's result was rejected, because {@code changedHash} had changed. */
  void recordSupersededRun(Task task, long changedHash) {
    task.getOrCreateHistory().preemptionCount = 0;
    tasks.setWasBlocked(task, false);
    causes.recordChange(changedHash, task.cause);
    recordMiss(task);
  }

  /** A change has superseded the task's run, or the inputs for which it waited. */
  void recordMiss(Task task) {
    task.getOrCreateHistory().hasLostWork = true;
    countMiss(task, term.loop().getNanoTime());
  }

  private void countMiss(Task task, long startNanos) {
    if (task.wasBlocked || tasks.isStalled(task)) {
      clearMisses(task);
      return;
    }
    long now = term.loop().getNanoTime();
    LeaseHistory history = task.getOrCreateHistory();
    if (history.missCount++ == 0) {
      history.firstMissNanos = startNanos;
    }
    Protection protection = protections.get(task);
    if (protection != null) {
      protection.hasLateMiss |= now - protection.startNanos >= WINDOW_NANOS - MAX_WINDOW_SKEW_NANOS;
      protection.startHoldIfDue(now);
      protection.hasMissed = protection.holdsWrites;
    } else if (history.hasFailedProtection
        && now - history.protectionEndNanos < RETRY_DELAY_NANOS) {
      tooSlowTasks.add(task);
      tasks.markTooSlow(task);
    } else if (now - history.firstMissNanos >= WINDOW_NANOS) {
      unprotectedTasks.add(task);
    }
  }

  /** No hold helps a task that has ended, or is blocked or stalled. */
  private void clearMisses(Task task) {
    task.getOrCreateHistory().clearMisses();
    unprotectedTasks.remove(task);
    tooSlowTasks.remove(task);
    endProtection(task);
  }

  private void endProtection(Task task) {
    Protection protection = protections.remove(task);
    if (protection != null) {
      if (protection.keys != null) {
        heldKeys.removeClosure(protection.keys);
        hasChanged = true;
      }
      // The caller may be changing the task's state, which a new priority must not interrupt.
      if (protection.hasPriority) {
        formerlyProtected.add(task.hash);
      }
    }
  }

  /** Starts and ends protections, and adds the keys to hold to {@code report} if that is due. */
  void tick(long now, RepairReport.Builder report) {
    tasks.drainFormerlyStarvedTasks(this::clearMisses);
    formerlyProtected.forEach((long hash) -> tasks.updateWaiterCount(hash, -1));
    formerlyProtected.clear();
    if (now - reportedNanos < REPORT_DELAY_NANOS_PER_KEY * hold.getKeyHashesCount()) {
      return;
    }
    prioritizeOverdueTasks(tasks.getLeases().getCount(), now);
    int keyCount = 0;
    for (Task task : List.copyOf(protections.keySet())) {
      keyCount += updateProtection(task, keyCount < ClosureKeys.MAX_COUNT, now);
    }
    if (keyCount < ClosureKeys.MAX_COUNT && !unprotectedTasks.isEmpty()) {
      startProtections(tasks.getLeases().getCount(), now);
    }
    if (hasChanged) {
      hold =
          heldKeys
              .createHold(now)
              .setShard(term.shard())
              .setNeedsLongHold(
                  Iterables.any(protections.values(), protection -> protection.needsLongHold))
              .build();
    }
    if (hasChanged || (keyCount > 0 && now - reportedNanos >= REPORT_INTERVAL_NANOS)) {
      hasChanged = false;
      reportedNanos = now;
      report.setClosureHold(hold);
    }
  }

  /** Passes on the tasks whose keys the last tick has collected. Their runs may be superseded. */
  void drainNewlyHeldTasks(Consumer<Task> consumer) {
    newlyHeldTasks.forEach(consumer);
    newlyHeldTasks.clear();
  }

  private void startProtections(int leaseCount, long now) {
    long newCount =
        protections.values().stream()
            .filter(
                protection ->
                    !protection.holdsWrites && now - protection.startNanos < 2 * WINDOW_NANOS)
            .count();
    while (protections.size() < MAX_PROTECTED_COUNT && !unprotectedTasks.isEmpty()) {
      Task task = unprotectedTasks.getFirst();
      boolean isOverdue = now - task.getOrCreateHistory().firstMissNanos >= MAX_UNPROTECTED_NANOS;
      boolean isScheduled = newCount++ <= leaseCount / LEASES_PER_NEW_PROTECTION;
      if (!isScheduled && !isOverdue) {
        return;
      }
      if (!isOverdue) {
        // The protection of a deep fact covers its inputs too.
        task =
            unprotectedTasks.stream()
                .limit(MAX_COMPARED_COUNT)
                .max(Comparator.comparingInt(Task::getDepth))
                .orElseThrow();
      }
      Protection protection = new Protection(now);
      unprotectedTasks.remove(task);
      protections.put(task, protection);
      protection.isOverdue = !isScheduled;
      protection.holdsWrites = !isScheduled;
      protection.hasMissed = !isScheduled;
      if (isScheduled) {
        givePriority(task, protection, now);
      }
    }
  }

  /** Gives priority to the oldest tasks that a hold alone has not helped, a few at a time. */
  private void prioritizeOverdueTasks(int leaseCount, long now) {
    int freeCount = Math.max(MIN_OVERDUE_PRIORITY_COUNT, leaseCount);
    for (Map.Entry<Task, Protection> entry : protections.entrySet()) {
      Protection protection = entry.getValue();
      if (protection.isOverdue
          && freeCount-- > 0
          && !protection.hasPriority
          && now - protection.startNanos >= MAX_UNPROTECTED_NANOS) {
        givePriority(entry.getKey(), protection, now);
      }
    }
  }

  private void givePriority(Task task, Protection protection, long now) {
    protection.hasPriority = true;
    protection.startNanos = now;
    tasks.updateWaiterCount(task.hash, 1);
  }

  /** Returns the number of keys that are held for the task. */
  private int updateProtection(Task task, boolean mayAddClosure, long now) {
    if (tasks.isStalled(task)) {
      clearMisses(task);
      return 0;
    }
    Protection protection = Objects.requireNonNull(protections.get(task));
    protection.startHoldIfDue(now);
    if (protection.holdsWrites && protection.keys == null) {
      protection.startNanos = now;
      protection.keys = mayAddClosure && heldKeys.canAddClosure(now) ? heldKeys.addClosure() : null;
    }
    if (protection.hasPriority && now - protection.startNanos >= MAX_PROTECTION_NANOS) {
      task.getOrCreateHistory().hasFailedProtection = protection.holdsWrites;
      task.getOrCreateHistory().protectionEndNanos = now;
      endProtection(task);
      return 0;
    }
    ClosureKeys keys = protection.keys;
    if (keys == null) {
      return 0;
    }
    if (protection.hasPriority
        && !protection.needsLongHold
        && now - protection.startNanos >= LONG_REPAIR_NANOS) {
      protection.needsLongHold = true;
      hasChanged = true;
    }
    if (protection.hasMissed) {
      protection.hasMissed = false;
      int previousCount = keys.getHashes().size();
      collectKeys(task, keys);
      hasChanged |= keys.getHashes().size() > previousCount;
      newlyHeldTasks.add(task);
    }
    return keys.getHashes().size();
  }

  /** Adds the closure of the last commit, and that of each input which the next run may read. */
  private void collectKeys(Task task, ClosureKeys keys) {
    FactRecord record = Objects.requireNonNull(term.log().getLatest(task.hash));
    keys.addRecord(record, term.store().getSegments());
    keys.addKey(task.function.getHash());
    for (InputRef input : task.hints != null ? task.hints : record.getInputs()) {
      keys.addKey(input.getHash());
      if (input.isFact()) {
        resolver.forEachKnownCommit(input, keys::addRecord);
      }
    }
    keys.forgetSegments();
  }

  void fillStatus(LeaderStatus.Builder status) {
    tasks.drainFormerlyStarvedTasks(this::clearMisses);
    status.setTooSlowCount(tooSlowTasks.size());
    if (!tooSlowTasks.isEmpty()) {
      FactRecord record =
          Objects.requireNonNull(term.log().getLatest(tooSlowTasks.getFirst().hash));
      status.setTooSlowKey(record.getKeyText());
    }
  }
}
