package dev.factd.core.repair;

import dev.factd.core.api.RequestException;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.SegmentStore;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.input.GuardedInputException;
import dev.factd.core.repair.input.ImportRefusedException;
import dev.factd.core.repair.input.InputResolver;
import dev.factd.core.repair.input.InputWait;
import dev.factd.core.repair.input.RequestedInput;
import dev.factd.core.repair.input.ResolvedInput;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Computes the reads of a run that a FAILED, undefined or blocked input has stopped: its own
 * closure, merged with that of every input which it asked for.
 */
final class InputMerger {
  private final LeaderTerm term;
  private final SegmentStore segments;
  private final InputResolver resolver;
  private final ReadTracker tracker;
  private final ClosureBuilder builder = new ClosureBuilder();

  InputMerger(LeaderTerm term, InputResolver resolver, ReadTracker tracker) {
    this.term = term;
    this.segments = term.store().getSegments();
    this.resolver = resolver;
    this.tracker = tracker;
  }

  /** Returns false if an input cannot be read now, and the caller must repeat the call. */
  boolean mergeInputs(Task task, Attempt attempt, InputWait wait) {
    boolean areAllResolved = resolveInputs(task, attempt, wait);
    boolean hasPendingInput = !areAllResolved;
    boolean isIncomplete = false;
    for (RequestedInput input : wait.getInputs()) {
      long hash = input.getRef().getHash();
      if (task.requiresInput(hash)) {
        builder.addEntry(hash, term.evidence().getVersion(hash));
        builder.addClosure(input.getReads());
        hasPendingInput |= !input.isBlocked();
        isIncomplete |= input.areReadsIncomplete();
      }
    }
    Closure inherited = tracker.shareClosure(builder.takeClosure(), true);
    boolean isCurrent = segments.isCurrent(inherited);
    boolean isCyclic =
        (attempt.hasMergedInputs || !isCurrent) && segments.containsEntry(inherited, task.hash);
    attempt.hasMergedInputs = true;
    attempt.withholdsInheritedReads = !isCurrent && (isCyclic || attempt.withholdsInheritedReads);
    attempt.closure = tracker.shareClosure(attempt.closure, true);

    builder.addClosure(attempt.closure);
    builder.addClosure(attempt.validInputClosure);
    builder.addClosure(inherited);
    if (hasPendingInput) {
      // That input keeps its earlier keys until its repair ends.
      tracker.addReads(task, builder.takeClosure());
      task.areReadsIncomplete |= isIncomplete || !areAllResolved;
    } else {
      Closure reads = builder.takeClosure();
      // Around a cycle, new segments and the flag would otherwise follow each other for ever.
      tracker.replaceReads(
          task,
          isCyclic && isEquivalent(task.reads, reads) ? task.reads : reads,
          isIncomplete && !isCyclic);
    }
    return areAllResolved;
  }

  /** Adds each requested input to the closure of the VALID ones, or else to {@code wait}. */
  private boolean resolveInputs(Task task, Attempt attempt, InputWait wait) {
    if (attempt.requestedInputs.size() == 1) {
      return true;
    }
    wait.removeDeliveredInputs();
    LongSet knownHashes =
        LongOpenHashSet.toSet(
            wait.getInputs().stream().mapToLong(input -> input.getRef().getHash()));
    // The cache of copies may be too small for all inputs, so each is resolved once.
    if (attempt.validInputs.isEmpty() || !segments.isCurrent(attempt.validInputClosure)) {
      attempt.validInputs = new LongOpenHashSet();
    } else {
      builder.addClosure(attempt.validInputClosure);
      knownHashes.addAll(attempt.validInputs);
    }
    try {
      for (InputRef ref : attempt.requestedInputs) {
        if (knownHashes.add(ref.getHash())) {
          ResolvedInput input = resolver.resolveInput(ref);
          if (input == null) {
            wait.addInput(ref, task.readLevel, true);
          } else {
            input.addTo(builder);
            attempt.validInputs.add(ref.getHash());
          }
        }
      }
      return true;
    } catch (RequestException | ImportRefusedException | GuardedInputException _) {
      return false;
    } finally {
      attempt.validInputClosure = builder.takeClosure();
    }
  }

  private boolean isEquivalent(Closure previous, Closure next) {
    return segments.isCurrent(previous) && collectKeys(previous).equals(collectKeys(next));
  }

  private LongSet collectKeys(Closure closure) {
    ClosureKeys keys = new ClosureKeys(_ -> {});
    keys.addClosure(closure, segments);
    return keys.getHashes();
  }
}
