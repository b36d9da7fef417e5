package dev.factd.checker;

/** What a violation breaks. docs/verification.md lists the conditions of each rule. */
public enum Rule {
  P1_DURABILITY,
  P2_FRESHNESS,
  P3_COMMIT,
  P4_NOTICE,
  P5_MINORITY,
  P6_REJOIN,
  WRONG_VALUE,
  NEEDLESS_STALE
}
