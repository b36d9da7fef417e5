package dev.factd.protocol;

/**
 * Identifies a revision together with the history that led to it. A cluster whose disks were rolled
 * back issues the same revisions again, but with other term ids.
 *
 * @param epoch see {@link Headers#RECOVERY_EPOCH}
 * @param termId the random id of the root leader's term that wrote {@code revision}, or 0 before
 *     the first term of {@code epoch}
 */
public record HistoryPosition(long epoch, long revision, long termId) {
  /** Every history contains it. */
  public static final HistoryPosition START = new HistoryPosition(0, 0, 0);

  /**
   * Parses the result of {@link #toString}.
   *
   * @throws NumberFormatException if {@code text} has another form
   */
  public static HistoryPosition parse(String text) {
    int firstDotIndex = text.indexOf('.');
    int lastDotIndex = text.lastIndexOf('.');
    if (firstDotIndex == lastDotIndex || text.contains("-")) {
      throw new NumberFormatException("expected EPOCH.REVISION.TERM_ID");
    }
    return new HistoryPosition(
        Long.parseLong(text, 0, firstDotIndex, 10),
        Long.parseLong(text, firstDotIndex + 1, lastDotIndex, 10),
        Long.parseLong(text, lastDotIndex + 1, text.length(), 10));
  }

  public boolean isAfter(HistoryPosition other) {
    return epoch == other.epoch ? revision > other.revision : epoch > other.epoch;
  }

  @Override
  public String toString() {
    return epoch + "." + revision + "." + termId;
  }
}
