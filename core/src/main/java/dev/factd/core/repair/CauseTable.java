package dev.factd.core.repair;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import dev.factd.core.api.RequestException;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.root.ClosureHolds;
import dev.factd.core.root.RootRecord;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.PublicationSchedule;
import dev.factd.core.wire.RepairReport;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.Storm;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The keys that have recently caused repairs. It reports their progress to the root leader. */
final class CauseTable {
  private static final int MAX_REPORTED_COUNT = 1024;

  /** Most repairs of a single change end within this time, and need no report. */
  private static final long MIN_REPORTED_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** A link takes under 50 bytes, but a report may visit all of them. */
  private static final int TASKS_PER_LINK = 4;

  /** A cause takes about 1 KiB with its queue and its list of rows. */
  private static final int TASKS_PER_CAUSE = 8;

  private static final int MIN_CAUSE_LIMIT = 16;

  // The rate of changes is high if more than one key changes in this time, beyond a burst.
  private static final long KEY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_CREDIT_NANOS = 128 * KEY_INTERVAL_NANOS;

  // Bridges the pauses between revisions.
  private static final long MAX_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  // The stale facts after which a key gets its own cause, while under or over half are in use.
  private static final int MIN_OWN_FACT_COUNT = 16;
  private static final int MIN_RESERVED_FACT_COUNT = 256;

  private static final int MIN_STORM_FACT_COUNT = 10;
  private static final int MAX_STORM_COUNT = 5;

  private final LeaderTerm term;
  private final LongSupplier windowSize;
  // In order of expiryNanos.
  private final Long2ObjectLinkedOpenHashMap<Cause> causes = new Long2ObjectLinkedOpenHashMap<>();
  // The latest first. May hold causes that are no longer active.
  private final SequencedSet<Cause> activeCauses = new LinkedHashSet<>();
  private final KeyCounts keyCounts = new KeyCounts();

  // The group that takes further small changes. It is not in causes.
  private @Nullable Cause openGroup;
  private int groupFactCount;
  private long groupKey = StaleFinder.BULK_KEY;

  // When the token bucket of changed keys was empty, or will have repaid its debt.
  private long emptyNanos;

  private long longHoldEndNanos;
  private int usedCauseCount;
  private int totalActiveCount;
  // The total size of all linkedCauses. Invariant: a cause that has a link is in activeCauses.
  private long linkCount;

  /** {@code windowSize} supplies the size of the {@link TaskWindow}. */
  CauseTable(LeaderTerm term, LongSupplier windowSize) {
    this.term = term;
    this.windowSize = windowSize;
    this.longHoldEndNanos = term.loop().getNanoTime();
    this.emptyNanos = term.loop().getNanoTime() - MAX_CREDIT_NANOS;
  }

  /** Returns the cause for a key hash, or for one of the pseudo-keys of {@link StaleFinder}. */
  Cause getCause(long changedHash) {
    long keyHash = FunctionBuckets.getCauseKey(changedHash);
    long version = isKey(keyHash) ? term.evidence().getVersion(keyHash) : 0;
    Cause cause = causes.get(keyHash);
    if (cause == null) {
      cause = new Cause(keyHash, version, term.loop().getNanoTime());
      causes.put(keyHash, cause);
    } else if (version > cause.version) {
      cause.recordChange(version, term.loop().getNanoTime());
      activeCauses.addFirst(cause);
    }
    return cause;
  }

  /**
   * Like {@link #getCause}, for a stale fact. At a high rate of changes, the keys with few stale
   * facts share a cause. Half of the causes are reserved for keys with many stale facts.
   */
  Cause selectCause(long changedHash) {
    long keyHash = FunctionBuckets.getCauseKey(changedHash);
    if (!isKey(keyHash)) {
      return getCause(keyHash);
    }
    Cause cause = causes.get(keyHash);
    if (cause != null && cause.taskCount > 0) {
      return getCause(keyHash);
    }
    long limit = Math.max(MIN_CAUSE_LIMIT, windowSize.getAsLong() / TASKS_PER_CAUSE);
    int factCount = keyCounts.incrementCount(keyHash);
    if (usedCauseCount >= limit / 2) {
      boolean isReserved = factCount >= MIN_RESERVED_FACT_COUNT && usedCauseCount < limit;
      return getCause(isReserved ? keyHash : StaleFinder.BULK_KEY);
    }
    if (factCount == 1) {
      countChangedKey();
    }
    // A key that still has a cause may be churning.
    return cause != null || factCount >= MIN_OWN_FACT_COUNT || !isChangeRateHigh()
        ? getCause(keyHash)
        : selectGroup();
  }

  private void countChangedKey() {
    long now = term.loop().getNanoTime();
    long creditNanos = Math.min(now - emptyNanos, MAX_CREDIT_NANOS) - KEY_INTERVAL_NANOS;
    emptyNanos = now - Math.max(creditNanos, -MAX_DEBT_NANOS);
  }

  private boolean isChangeRateHigh() {
    return term.loop().getNanoTime() - emptyNanos < 0;
  }

  /** A group has no report. A key that keeps changing is linked to it, and is then reported. */
  private Cause selectGroup() {
    if (openGroup == null || groupFactCount == Cause.MAX_GROUP_SIZE) {
      // The next pseudo-key.
      groupKey += KeyHash.SEGMENT + 1;
      openGroup = new Cause(groupKey, 0, term.loop().getNanoTime());
      openGroup.isGroup = true;
      groupFactCount = 0;
    }
    groupFactCount++;
    return openGroup;
  }

  /**
   * Notes that a repair of {@code cause} depends on a changed key, so that its next write is held.
   * At a high rate of changes, most keys have no next write, so only a churning key counts.
   */
  void recordChange(long keyHash, Cause cause) {
    if (isKey(FunctionBuckets.getCauseKey(keyHash))) {
      Cause changed = getCause(keyHash);
      if (changed.isChurning || !isChangeRateHigh()) {
        linkCauses(changed, cause);
      }
    }
  }

  static boolean isKey(long causeHash) {
    return KeyHash.getKind(causeHash) != KeyHash.SEGMENT;
  }

  void addTaskCount(Cause cause, int delta) {
    usedCauseCount += Integer.signum(cause.taskCount + delta) - Integer.signum(cause.taskCount);
    cause.taskCount += delta;
    cause.peakTaskCount = cause.taskCount == 0 ? 0 : Math.max(cause.peakTaskCount, cause.taskCount);
  }

  /** Returns the number of causes that have a stale fact. */
  int getUsedCauseCount() {
    return usedCauseCount;
  }

  /** See {@link Task#wasBlocked}. */
  void addActiveCount(Cause cause, int delta, boolean wasBlocked) {
    addActiveCount(cause, delta);
    cause.blockedCount += wasBlocked ? delta : 0;
  }

  void addActiveCount(Cause cause, int delta) {
    if (cause.activeCount == 0 && isKey(cause.keyHash)) {
      activeCauses.addFirst(cause);
    }
    cause.activeCount += delta;
    totalActiveCount += delta;
  }

  /** Returns the number of repairs of one cause that are making progress. */
  int getActiveCount(long keyHash) {
    Cause cause = causes.get(keyHash);
    return cause == null ? 0 : cause.activeCount;
  }

  int getTotalActiveCount() {
    return totalActiveCount;
  }

  /**
   * Notes that a dependent of {@code cause} has a task of {@code other}. At the limit of links, a
   * cause gets only its first link, so the hold of its key may end before all its repairs do.
   */
  void linkCauses(Cause cause, Cause other) {
    boolean canLink =
        linkCount < windowSize.getAsLong() / TASKS_PER_LINK
            || (cause.linkedCauses.isEmpty() && other.activeCount > 0);
    if (canLink && !cause.equals(other) && cause.linkedCauses.add(other)) {
      linkCount++;
      activeCauses.addFirst(cause);
    }
  }

  private void removeLinks(Cause cause, Predicate<Cause> filter) {
    int previousCount = cause.linkedCauses.size();
    if (cause.linkedCauses.removeIf(filter)) {
      linkCount -= previousCount - cause.linkedCauses.size();
      cause.linkedCauses.trim();
    }
  }

  void applySchedule(PublicationSchedule schedule) {
    long now = term.loop().getNanoTime();
    for (Map.Entry<Long, Long> entry : schedule.getRemainingNanosMap().entrySet()) {
      if (entry.getValue() > ClosureHolds.SHORT_HOLD_NANOS) {
        longHoldEndNanos = now + entry.getValue();
      }
      Cause cause = causes.get((long) entry.getKey());
      if (cause != null) {
        cause.setDeadline(now + entry.getValue());
      }
    }
  }

  /** Returns the deadline of the last long hold, which all starved facts share. */
  long getLongHoldEndNanos() {
    return longHoldEndNanos;
  }

  /** Drops the causes that have no task, and that changed too long ago to be churning. */
  void dropExpiredCauses(long now) {
    while (!causes.isEmpty() && now - causes.get(causes.firstLongKey()).expiryNanos >= 0) {
      Cause cause = causes.removeFirst();
      if (cause.taskCount > 0 || now - cause.changedNanos < Cause.CHURN_INTERVAL_NANOS) {
        cause.expiryNanos = now + Cause.CHURN_INTERVAL_NANOS;
        causes.put(cause.keyHash, cause);
      } else if (activeCauses.size() > MAX_REPORTED_COUNT) {
        activeCauses.remove(cause);
        removeLinks(cause, _ -> true);
      }
    }
  }

  void fillStatus(LeaderStatus.Builder status) {
    if (usedCauseCount > 0) {
      causes.values().stream()
          .filter(cause -> cause.taskCount >= MIN_STORM_FACT_COUNT)
          .collect(
              Comparators.greatest(
                  MAX_STORM_COUNT, Comparator.comparingInt((Cause cause) -> cause.taskCount)))
          .forEach(cause -> status.addStorms(describeStorm(cause)));
    }
  }

  private Storm describeStorm(Cause cause) {
    Storm.Builder storm =
        Storm.newBuilder()
            .setStaleCount(cause.taskCount)
            .setRevision(cause.version)
            .setAgeMs(
                TimeUnit.NANOSECONDS.toMillis(term.loop().getNanoTime() - cause.changedNanos));
    try {
      RootRecord row = isKey(cause.keyHash) ? term.evidence().getRecord(cause.keyHash) : null;
      if (row != null) {
        storm.setKindValue(KeyHash.getKind(cause.keyHash)).setKeyBytes(row.key());
      }
    } catch (RequestException _) {
      // The node is loading a snapshot of the evidence, so it lacks the key.
    }
    return storm.build();
  }

  /** Describes the keys whose repairs are making progress. */
  RepairReport.Builder createReport(long now) {
    RepairReport.Builder report = RepairReport.newBuilder();
    Iterator<Cause> iterator = activeCauses.iterator();
    while (iterator.hasNext() && report.getRunningKeyHashesCount() < MAX_REPORTED_COUNT) {
      Cause cause = iterator.next();
      removeLinks(cause, linked -> linked.activeCount == 0);
      if (cause.activeCount == 0 && cause.linkedCauses.isEmpty()) {
        iterator.remove();
      } else if ((cause.isChurning || now - cause.changedNanos >= MIN_REPORTED_NANOS)
          && (cause.needsHold() || Iterables.any(cause.linkedCauses, Cause::needsHold))) {
        report.addRunningKeyHashes(cause.keyHash);
      }
    }
    return report;
  }
}
