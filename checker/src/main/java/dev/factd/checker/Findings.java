package dev.factd.checker;

import dev.factd.checker.history.Times;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;

/** Collects the violations and counters of all validators. Thread-safe. */
final class Findings {
  static final int MAX_EXAMPLES_PER_RULE = 20;
  private static final Pattern TIME_FIELD = Pattern.compile("Nanos=(\\d+)");

  final LongAdder operationCount = new LongAdder();
  final LongAdder undecidedCount = new LongAdder();
  final LongAdder convergedFactCount = new LongAdder();
  final LongAdder deliveredNoticeCount = new LongAdder();
  final LongAdder missingNoticeCount = new LongAdder();
  final LongAdder duplicateNoticeCount = new LongAdder();
  final LongAdder constrainedLookupCount = new LongAdder();
  final LongAdder noQuorumLookupCount = new LongAdder();

  private final Map<Rule, Long> violationCounts = new EnumMap<>(Rule.class);
  private final List<Violation> violations = new ArrayList<>();

  /** Adds a violation whose detail is {@code problem}, then one line for each piece of context. */
  synchronized void addViolation(Rule rule, String key, String problem, Object... context) {
    if (violationCounts.merge(rule, 1L, Long::sum) > MAX_EXAMPLES_PER_RULE) {
      return;
    }
    StringBuilder detail = new StringBuilder(problem);
    for (Object line : context) {
      detail.append("\n    ").append(formatTimes(line.toString()));
    }
    violations.add(new Violation(rule, key, detail.toString()));
  }

  synchronized CheckResult createResult(int factCount) {
    return new CheckResult(
        new EnumMap<>(violationCounts),
        violations.stream().sorted(Comparator.comparing(Violation::rule)).toList(),
        operationCount.sum(),
        operationCount.sum() - undecidedCount.sum(),
        factCount - convergedFactCount.sum(),
        deliveredNoticeCount.sum(),
        missingNoticeCount.sum(),
        duplicateNoticeCount.sum(),
        constrainedLookupCount.sum(),
        noQuorumLookupCount.sum());
  }

  private static String formatTimes(String text) {
    return TIME_FIELD
        .matcher(text)
        .replaceAll(match -> "=" + Times.formatTime(Long.parseLong(match.group(1))));
  }
}
