package dev.factd.checker;

import dev.factd.checker.history.Event;
import java.util.List;

/** The events of one evidence record. Owned by one thread. */
record EvidenceHistory(int evidence, List<Event> events, Run run, Findings findings) {
  void report(Rule rule, String problem, Object... context) {
    findings.addViolation(rule, run.oracle.getEvidenceKey(evidence), problem, context);
  }
}
