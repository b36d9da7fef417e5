package dev.factd.consensus.rejoin;

/** A way in which a simulated replica breaks the rejoin rule, to show that the checks notice. */
enum Defect {
  NONE,
  TRUSTS_DISK,
  FORGETS_TERM,
  VOTES_FOR_ANY_LOG,
  CAMPAIGNS_EARLY,
  IGNORES_FENCES,
  COUNTS_UNRESTORED_REPLIES
}
