package dev.factd.core.root;

import dev.factd.core.wire.TermStart;
import dev.factd.protocol.HistoryPosition;
import java.util.List;
import java.util.stream.Stream;

/**
 * The leader terms that wrote the revisions of one recovery epoch. Immutable.
 *
 * @param revision the last stable revision
 * @param terms in ascending order, and not empty
 */
public record TermHistory(long epoch, long revision, List<TermStart> terms) {
  static final int MAX_TERM_COUNT = 4096;

  /** Returns a history in which every revision through {@code revision} has the term id 0. */
  public static TermHistory createWithoutTerms(long epoch, long revision) {
    return new TermHistory(epoch, revision, List.of(TermStart.getDefaultInstance()));
  }

  /** {@code termId} is 0 if {@code nextRevision} continues the last term. */
  public TermHistory withRevision(long nextRevision, long termId) {
    if (termId == 0) {
      return new TermHistory(epoch, nextRevision, terms);
    }
    TermStart start =
        TermStart.newBuilder()
            .setRevision(nextRevision)
            .setTermId(termId)
            .setPreviousRevision(revision)
            .build();
    return new TermHistory(
        epoch,
        nextRevision,
        Stream.concat(terms.stream().skip(terms.size() < MAX_TERM_COUNT ? 0 : 1), Stream.of(start))
            .toList());
  }

  public HistoryPosition getPosition() {
    return new HistoryPosition(epoch, revision, terms.getLast().getTermId());
  }

  /** Returns whether a peer has reached one of this epoch's revisions through another history. */
  boolean conflictsWith(long peerRevision, long peerTermId) {
    return peerRevision >= epoch
        && peerRevision <= revision
        && !continuesFrom(new HistoryPosition(epoch, peerRevision, peerTermId));
  }

  /**
   * Returns whether a client that has seen {@code position} may continue with this history. It may
   * after a recovery or restore, whose loss an operator has accepted, and if {@code position} is
   * older than the retained terms.
   */
  public boolean continuesFrom(HistoryPosition position) {
    if (position.epoch() != epoch) {
      return position.epoch() < epoch;
    }
    long lastRevision = revision;
    for (TermStart term : terms.reversed()) {
      if (term.getRevision() <= position.revision()) {
        return position.revision() <= lastRevision && term.getTermId() == position.termId();
      }
      lastRevision = term.getPreviousRevision();
    }
    return true;
  }
}
