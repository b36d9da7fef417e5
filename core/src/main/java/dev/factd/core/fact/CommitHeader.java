package dev.factd.core.fact;

/**
 * The fields of a commit other than its value, closure and inputs.
 *
 * @param valueVersion the version that last changed the value
 * @param depth 1 more than the greatest depth of an input fact
 * @param term with {@code counter}, the fencing token
 * @param timeMillis the leader's wall-clock time, on which no promise depends
 */
public record CommitHeader(
    long version,
    long valueVersion,
    int depth,
    long validatedRevision,
    long term,
    long counter,
    long timeMillis,
    int functionVersion) {
  static final CommitHeader NONE = new CommitHeader(0, 0, 0, 0, 0, 0, 0, 0);
}
