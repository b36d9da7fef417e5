package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Attempt;
import dev.factd.checker.history.Event.Fault;
import dev.factd.checker.history.Event.FaultKind;
import dev.factd.checker.history.Event.Lookup;
import dev.factd.checker.history.Event.Status;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;

/** P5 and P6: a node without a usable majority acknowledges, grants and confirms nothing. */
final class QuorumValidator implements Validator {
  /** P5: the minority side of a partition may still answer STALE. */
  static final Validator MINORITY =
      new QuorumValidator(Rule.P5_MINORITY, FaultKind.MINORITY, EnumSet.of(Status.VALID));

  /** P6: a node that has not caught up completes no majority. */
  static final Validator REJOIN =
      new QuorumValidator(Rule.P6_REJOIN, FaultKind.RECOVERY_BLOCKED, EnumSet.allOf(Status.class));

  private final Rule rule;
  private final FaultKind kind;
  private final Set<Status> forbiddenStatuses;

  private QuorumValidator(Rule rule, FaultKind kind, Set<Status> forbiddenStatuses) {
    this.rule = rule;
    this.kind = kind;
    this.forbiddenStatuses = forbiddenStatuses;
  }

  @Override
  public void checkFact(FactHistory history) {
    Faults faults = history.run.faults;
    if (faults.getFaults(kind).isEmpty()) {
      return;
    }
    history.findings.noQuorumLookupCount.add(
        Stream.concat(history.lookups.stream(), history.refusedLookups.stream())
            .filter(
                each ->
                    faults.findEnclosing(kind, each.node(), each.startNanos(), each.startNanos())
                        != null)
            .count());
    for (Lookup lookup : history.lookups) {
      Fault fault =
          faults.findEnclosing(kind, lookup.node(), lookup.startNanos(), lookup.endNanos());
      if (fault != null && forbiddenStatuses.contains(lookup.status())) {
        history.report(rule, "a lookup was answered without a majority", lookup, fault);
      }
    }
    for (Attempt attempt : history.attempts) {
      checkAttempt(history, attempt);
    }
  }

  private void checkAttempt(FactHistory history, Attempt attempt) {
    Faults faults = history.run.faults;
    int node = attempt.lease().node();
    // A lease may reach the worker long after its grant, but the grant follows the writes of
    // the evidence that it carries.
    for (Event.Input input : attempt.inputs()) {
      if (!input.isFact() && input.version() > 0) {
        long sendNanos =
            history.run.getTimeline(input.id()).getVersion(input.version()).sendNanos();
        Fault fault = faults.findEnclosing(kind, node, sendNanos, attempt.sendNanos());
        if (fault != null) {
          history.report(rule, "a lease was served without a majority", attempt, fault);
          return;
        }
      }
    }
    Fault fault = faults.findEnclosing(kind, node, attempt.sendNanos(), attempt.endNanos());
    if (fault != null && attempt.outcome() == Event.AttemptOutcome.ACCEPTED) {
      history.report(rule, "a commit was accepted without a majority", attempt, fault);
    }
  }

  @Override
  public void checkEvidence(EvidenceHistory history) {
    Faults faults = history.run().faults;
    for (Event event : history.events()) {
      Fault fault =
          switch (event) {
            case Event.Write write when write.outcome() == Event.WriteOutcome.APPLIED ->
                faults.findEnclosing(kind, write.node(), write.sendNanos(), write.endNanos());
            case Event.EvidenceRead read ->
                faults.findEnclosing(kind, read.node(), read.startNanos(), read.endNanos());
            default -> null;
          };
      if (fault != null) {
        history.report(rule, "a request succeeded without a majority", event, fault);
      }
    }
  }
}
