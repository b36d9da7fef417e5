package dev.factd.checker;

/**
 * A fact recomputed from the evidence at some revision. Its evidence version set is the same for
 * every revision from {@code fromRevision} until before {@code untilRevision}.
 *
 * @param supersededBy the evidence record that changes at {@code untilRevision}, or -1
 * @param sendNanos a time at which not all writes of the version set had been sent
 * @param nextSendNanos when the first write was sent that did or may have changed the closure
 * @param hasOverwrite whether a record in the closure had an earlier value
 * @param isUncertain whether a write whose effect nobody saw may have changed the closure
 */
record Evaluation(
    int fact,
    long digest,
    long fromRevision,
    long untilRevision,
    int supersededBy,
    long sendNanos,
    long nextSendNanos,
    boolean hasOverwrite,
    boolean isUncertain) {}
