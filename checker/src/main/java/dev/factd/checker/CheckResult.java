package dev.factd.checker;

import java.util.List;
import java.util.Map;

/**
 * The verdict on a history.
 *
 * @param violations the first 20 of each rule
 * @param operationCount writes, evidence reads, lookups, attempts and notices
 * @param checkedOperationCount less than {@code operationCount} only if writes with unknown
 *     outcomes allowed too many explanations of an answer to try them all
 * @param unconvergedFactCount facts without a final state that is VALID and correct
 * @param constrainedLookupCount answered lookups that began after a known notice of the fact, or
 *     after a known overwrite in its closure, so that some older answer would have been a violation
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
    long constrainedLookupCount) {

  public long violationCount() {
    return violationCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  public boolean isConverged() {
    return unconvergedFactCount == 0 && missingNoticeCount == 0;
  }
}
