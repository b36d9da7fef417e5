package dev.factd.checker;

/** One broken rule on the fact or evidence record {@code key}. */
public record Violation(Rule rule, String key, String detail) {
  @Override
  public String toString() {
    return rule + " " + key + ": " + detail;
  }
}
