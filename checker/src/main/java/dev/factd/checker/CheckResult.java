package dev.factd.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The verdict on a history.
 *
 * @param violations the first 20 of each rule
 * @param operationCount writes, evidence reads, lookups, attempts and notices
 * @param checkedOperationCount less than {@code operationCount} only if writes with unknown
 *     outcomes allowed too many explanations of an answer to try them all
 * @param unconvergedFactCount facts without a final state that is VALID and correct
 * @param constrainedLookupCount answered lookups of a fact that had an older version, which would
 *     have been a violation as a VALID answer
 * @param noQuorumLookupCount lookups, refused ones included, that were sent to a node while P5 or
 *     P6 restricted its answers
 */
public record CheckResult(
    Map<Rule, Long> violationCounts,
    List<Violation> violations,
    long operationCount,
    long checkedOperationCount,
    long unconvergedFactCount,
    long deliveredNoticeCount,
    long missingNoticeCount,
    long duplicateNoticeCount,
    long constrainedLookupCount,
    long noQuorumLookupCount) {

  /** Returns the verdict on two disjoint sets of facts and evidence records together. */
  public CheckResult combine(CheckResult other) {
    Map<Rule, Long> counts = new EnumMap<>(Rule.class);
    counts.putAll(violationCounts);
    other.violationCounts.forEach((rule, count) -> counts.merge(rule, count, Long::sum));
    List<Violation> examples = new ArrayList<>();
    for (Rule rule : counts.keySet()) {
      Stream.concat(violations.stream(), other.violations.stream())
          .filter(violation -> violation.rule() == rule)
          .limit(Findings.MAX_EXAMPLES_PER_RULE)
          .forEach(examples::add);
    }
    return new CheckResult(
        counts,
        examples,
        operationCount + other.operationCount,
        checkedOperationCount + other.checkedOperationCount,
        unconvergedFactCount + other.unconvergedFactCount,
        deliveredNoticeCount + other.deliveredNoticeCount,
        missingNoticeCount + other.missingNoticeCount,
        duplicateNoticeCount + other.duplicateNoticeCount,
        constrainedLookupCount + other.constrainedLookupCount,
        noQuorumLookupCount + other.noQuorumLookupCount);
  }

  public long violationCount() {
    return violationCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  public boolean isConverged() {
    return unconvergedFactCount == 0 && missingNoticeCount == 0;
  }
}
