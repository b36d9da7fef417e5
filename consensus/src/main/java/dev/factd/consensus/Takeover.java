package dev.factd.consensus;

/**
 * The root group's record of the takeovers of one group. Every quorum of two voters includes both,
 * so the <i>survivor</i> has every committed entry if the other fails. A grant replaces the failed
 * voter's vote: the survivor leads {@code term}, with {@code partnerId} as the second voter. See
 * journal/takeover.md.
 *
 * @param term the term that the pending grant is for, or 0. It may be raised. The survivor and the
 *     partner stay until a leader of this term or a later one has committed an entry.
 * @param stableTerm the term of that leader for the last grant that has ended, or 0
 */
public record Takeover(long term, int survivorId, int partnerId, long stableTerm) {
  public static final Takeover NONE = new Takeover(0, 0, 0, 0);

  /**
   * A replica's claim that it could take over.
   *
   * @param term the term that it would lead
   * @param lastEntryTerm the term of its last entry
   * @param failedVoterId the other voter, which it cannot reach
   */
  public record Offer(long term, long lastEntryTerm, int failedVoterId) {}

  public boolean isPending() {
    return term != 0;
  }
}
