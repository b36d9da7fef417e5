package dev.factd.core.repair;

import dev.factd.core.api.RequestException;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.InputRef;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.index.DependencyIndex;
import dev.factd.core.repair.input.ImportRefusedException;
import dev.factd.core.repair.input.InputResolver;
import dev.factd.core.repair.input.InputSubscriber;
import dev.factd.core.repair.input.InputWait;
import dev.factd.core.repair.input.RequestedInput;
import dev.factd.core.repair.input.ResolvedInput;
import dev.factd.core.root.RootRecord;
import dev.factd.core.wire.ReadKeys;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Reference2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Watches all inputs of a task whose run asked for several at once, and is blocked by one of them.
 * Its wait hears only of that one, but any other may become undefined. The VALID inputs are watched
 * through the reverse index, and join the wait when they are stale.
 */
final class BlockedBatches {
  private static final int BUDGET_PER_TICK = 65_536;
  // Resolving an input costs about as much as comparing this many update numbers.
  private static final int REFRESH_COST = 16;

  private static final class Watch {
    /** The inputs that the run asked for. Empty if its hints were evicted before it was blocked. */
    LongSet inputHashes = LongSet.of();

    /** The inputs that {@link #closure} covers. */
    final LongSet validHashes = new LongOpenHashSet(0);

    Closure closure = Closure.EMPTY;
    boolean isClosureStale;
    // Negative if the watch must be refreshed.
    long refreshedUpdateCount = -1;

    /** Whether the task limit has left inputs out of the wait. */
    boolean isPartial;

    /** An input that was deleted at {@link #checkedRevision}, or 0. Only for a partial wait. */
    long deletedInputHash;

    long checkedRevision;
  }

  private final LeaderTerm term;
  private final InputSubscriber subscriber;
  private final InputResolver resolver;
  private final DependencyIndex index;
  private final RunAdmission runAdmission;
  private final TaskLimiter limiter;
  private final ClosureBuilder builder = new ClosureBuilder();
  private final Reference2ObjectLinkedOpenHashMap<Task, Watch> watches =
      new Reference2ObjectLinkedOpenHashMap<>();
  // The present pass has yet to check at most this many tasks at the start of watches.
  private int uncheckedCount;
  private long checkedUpdateCount;
  private boolean needsPass;
  private long budget;

  BlockedBatches(
      LeaderTerm term,
      InputSubscriber subscriber,
      InputResolver resolver,
      DependencyIndex index,
      RunAdmission runAdmission,
      TaskLimiter limiter) {
    this.term = term;
    this.subscriber = subscriber;
    this.resolver = resolver;
    this.index = index;
    this.runAdmission = runAdmission;
    this.limiter = limiter;
  }

  /** Watches a WAITING task until {@link #removeTask}. */
  void addTask(Task task) {
    if (!watches.containsKey(task)) {
      Watch watch = new Watch();
      watch.isPartial = task.isWaitPartial;
      watches.put(task, watch);
      needsPass = true;
      if (watch.isPartial) {
        clearBatchKeys(Objects.requireNonNull(task.attempt));
      }
    }
  }

  void removeTask(Task task) {
    Watch watch = watches.remove(task);
    if (watch != null) {
      index.indexFact(task.hash, watch.closure, null);
    }
  }

  /** Whether the task is watched, and its batch has that input. */
  boolean hasInput(Task task, long inputHash) {
    Watch watch = watches.get(task);
    return watch != null
        && (watch.inputHashes.contains(inputHash) || watch.deletedInputHash == inputHash);
  }

  /** Adds the task's watched keys, if it has any, to an index that has been cleared. */
  void indexTask(Task task) {
    Watch watch = watches.get(task);
    if (watch != null) {
      index.indexFact(task.hash, null, watch.closure);
    }
  }

  /** A key that the task may depend on has changed. */
  void recordChange(Task task) {
    Watch watch = watches.get(task);
    if (watch != null
        && !watch.isClosureStale
        && !term.store().getSegments().isCurrent(watch.closure)) {
      watch.isClosureStale = true;
      watch.refreshedUpdateCount = -1;
      needsPass = true;
    }
  }

  /**
   * Passes each task whose inputs have changed to {@code onRefresh}, or to {@code onInputsLost} if
   * only another run can name them.
   */
  void tick(Consumer<Task> onRefresh, Consumer<Task> onInputsLost) {
    if (uncheckedCount == 0 && (needsPass || checkedUpdateCount != subscriber.getUpdateCount())) {
      needsPass = false;
      checkedUpdateCount = subscriber.getUpdateCount();
      uncheckedCount = watches.size();
    }
    uncheckedCount = Math.min(uncheckedCount, watches.size());
    budget = Math.min(budget, 0) + BUDGET_PER_TICK;
    for (; budget > 0 && uncheckedCount > 0 && !watches.isEmpty(); uncheckedCount--) {
      Task task = watches.firstKey();
      Watch watch = watches.getAndMoveToLast(task);
      InputWait wait = Objects.requireNonNull(task.inputWait);
      budget -= wait.getInputs().size();
      if (watch.isClosureStale && task.batchHints == null) {
        onInputsLost.accept(task);
      } else if (watch.isPartial && limiter.countFreeRequests() == 0) {
        budget -= REFRESH_COST;
        needsPass = true;
        requestDeletedInput(task, watch, wait);
        if (watch.deletedInputHash != 0) {
          onRefresh.accept(task);
        }
      } else if (wait.hasUpdateAfter(watch.refreshedUpdateCount)) {
        refreshWatch(task, watch, wait);
        onRefresh.accept(task);
      }
    }
  }

  /** One deleted input withdraws the fact, so it is requested even at the task limit. */
  private void requestDeletedInput(Task task, Watch watch, InputWait wait) {
    long revision = term.evidence().getRevision();
    if (task.batchHints == null || watch.checkedRevision == revision) {
      return;
    }
    watch.checkedRevision = revision;
    watch.deletedInputHash = 0;
    budget -= task.batchHints.size();
    for (InputRef hint : task.batchHints) {
      RootRecord row = hint.isFact() ? term.evidence().getRecord(hint.getHash()) : null;
      if (row != null && row.isDeleted()) {
        watch.deletedInputHash = hint.getHash();
        if (wait.getInputs().stream()
            .noneMatch(input -> InputRef.KEY_EQUALITY.equals(input.getRef(), hint))) {
          wait.addInput(hint, task.readLevel, false);
        }
        return;
      }
    }
  }

  private void refreshWatch(Task task, Watch watch, InputWait wait) {
    watch.refreshedUpdateCount = subscriber.getUpdateCount();
    budget -= (long) REFRESH_COST * (wait.getInputs().size() + watch.validHashes.size());
    List<InputRef> hints = task.batchHints;
    if (hints != null
        && (!watch.inputHashes.isEmpty() || runAdmission.admitKeys(2 * hints.size()))) {
      watchInputs(task, watch, wait, hints);
    }
    updateBatchKeys(Objects.requireNonNull(task.attempt), watch, wait);
  }

  private void watchInputs(Task task, Watch watch, InputWait wait, List<InputRef> hints) {
    watch.isPartial = false;
    if (watch.inputHashes.isEmpty()) {
      watch.inputHashes = LongOpenHashSet.toSet(hints.stream().mapToLong(InputRef::getHash));
    }
    if (watch.isClosureStale) {
      watch.isClosureStale = false;
      watch.validHashes.clear();
    } else {
      builder.addClosure(watch.closure);
    }
    wait.removeDeliveredInputs();
    LongSet missingHashes =
        LongOpenHashSet.toSet(
            wait.getInputs().stream().mapToLong(input -> input.getRef().getHash()));
    for (InputRef hint : hints) {
      if (!missingHashes.contains(hint.getHash()) && !watch.validHashes.contains(hint.getHash())) {
        watchInput(task, watch, wait, hint);
      }
    }
    if (!runAdmission.admitKeys(builder.getSize() - watch.closure.getEntryCount())) {
      builder.clear();
      watch.validHashes.clear();
    }
    Closure closure = builder.takeClosure();
    index.indexFact(task.hash, watch.closure, closure);
    watch.closure = closure;
  }

  private void watchInput(Task task, Watch watch, InputWait wait, InputRef hint) {
    budget -= REFRESH_COST;
    ResolvedInput input;
    try {
      input = resolver.resolveInput(hint);
    } catch (RequestException | ImportRefusedException _) {
      // The next pass tries again.
      watch.refreshedUpdateCount = -1;
      needsPass = true;
      return;
    }
    if (input != null) {
      input.addTo(builder);
      watch.validHashes.add(hint.getHash());
    } else if (limiter.countFreeRequests() > 0) {
      wait.addInput(hint, task.readLevel, false);
    } else {
      task.isWaitPartial = true;
      watch.isPartial = true;
      watch.refreshedUpdateCount = -1;
      needsPass = true;
    }
  }

  /**
   * While the repair of a requested input is making progress, the earlier keys remain. They are
   * unknown while an input is neither requested nor watched, since nothing would report its keys.
   */
  private void updateBatchKeys(Attempt attempt, Watch watch, InputWait wait) {
    List<RequestedInput> requested =
        wait.getInputs().stream()
            .filter(
                input ->
                    !input.isDelivered() && watch.inputHashes.contains(input.getRef().getHash()))
            .toList();
    if (watch.inputHashes.isEmpty()
        || requested.size() + watch.validHashes.size() != watch.inputHashes.size()
        || (requested.stream().allMatch(RequestedInput::isBlocked)
            && !collectKeys(attempt, watch, requested))) {
      clearBatchKeys(attempt);
    }
  }

  private static void clearBatchKeys(Attempt attempt) {
    attempt.batchKeys = null;
    attempt.blockedBatchKeys = ReadKeys.getDefaultInstance();
  }

  /** Stores the keys in {@code attempt}. Returns false if they exceed a limit. */
  private boolean collectKeys(Attempt attempt, Watch watch, List<RequestedInput> blocked) {
    ReadKeysBuilder blockedKeys = new ReadKeysBuilder();
    for (RequestedInput input : blocked) {
      if (blockedKeys.getKeyCount() > RunHistory.MAX_LOGGED_KEY_COUNT) {
        return false;
      }
      blockedKeys.addKeys(input.getReadKeys(), 0);
      budget -= input.getReadKeys().getHashesCount();
    }
    int previousCount =
        (attempt.batchKeys == null ? 0 : attempt.batchKeys.getEntryCount())
            + attempt.blockedBatchKeys.getHashesCount();
    watch.inputHashes.forEach(hash -> builder.addEntry(hash, 0));
    builder.addClosure(attempt.closure);
    builder.addClosure(watch.closure);
    attempt.batchKeys = builder.takeClosure();
    attempt.blockedBatchKeys = blockedKeys.buildForBatch();
    return runAdmission.admitKeys(
        attempt.batchKeys.getEntryCount() + blockedKeys.getKeyCount() - previousCount);
  }
}
