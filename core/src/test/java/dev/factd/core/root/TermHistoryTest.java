package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.HistoryPosition;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class TermHistoryTest {
  private final TermHistory copied = TermHistory.createWithoutTerms(0, 0).withRevision(2, 11);

  @Test
  void continuesFromEveryEarlierPosition() {
    TermHistory sameTerm = copied.withRevision(5, 0);
    TermHistory nextTerm = sameTerm.withRevision(7, 22);

    assertThat(List.of(copied, sameTerm, nextTerm))
        .map(TermHistory::getPosition)
        .allMatch(nextTerm::continuesFrom);
    assertThat(nextTerm.continuesFrom(HistoryPosition.START)).isTrue();
  }

  @Test
  void rolledBackHistoryLacksALostPositionAlsoAfterPassingItsRevision() {
    HistoryPosition lostInSameTerm = copied.withRevision(5, 0).getPosition();
    HistoryPosition lostInNextTerm = copied.withRevision(4, 22).getPosition();
    TermHistory rolledBack = copied.withRevision(4, 33).withRevision(100, 0);

    assertThat(List.of(lostInSameTerm, lostInNextTerm))
        .noneMatch(copied::continuesFrom)
        .noneMatch(rolledBack::continuesFrom);
  }

  /** The entry that Raft appends after an election takes the index 3, and is no revision. */
  @Test
  void indexBetweenTwoTermsBelongsToNeither() {
    HistoryPosition lost = copied.withRevision(3, 0).getPosition();

    assertThat(copied.withRevision(4, 33).continuesFrom(lost)).isFalse();
  }

  @Test
  void onlyALaterEpochContinuesFromAnotherEpoch() {
    TermHistory recovered = TermHistory.createWithoutTerms(1000, 1000);

    assertThat(recovered.continuesFrom(copied.getPosition())).isTrue();
    assertThat(copied.continuesFrom(recovered.getPosition())).isFalse();
  }

  @Test
  void positionBeforeTheRetainedTermsIsAccepted() {
    TermHistory history = copied;
    for (int index = 0; index < TermHistory.MAX_TERM_COUNT; index++) {
      history = history.withRevision(10 + index, 100 + index);
    }

    assertThat(history.terms()).hasSize(TermHistory.MAX_TERM_COUNT);
    assertThat(history.continuesFrom(copied.getPosition())).isTrue();
    assertThat(history.continuesFrom(new HistoryPosition(0, 10, 11))).isFalse();
  }

  @Test
  void snapshotKeepsTheTerms() throws IOException {
    RootState state = new RootState(new EvidenceTable());
    state.startEpoch(1000);
    state.applyEntry(1002, RootEntry.newBuilder().setTermId(11).build());
    state.applyEntry(1004, RootEntry.newBuilder().setTermId(22).build());
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (RootSnapshot snapshot = new RootSnapshot(state, List.of())) {
      snapshot.writeTo(output);
    }

    RootState loaded = new RootState(new EvidenceTable());
    RootSnapshot.read(new ByteArrayInputStream(output.toByteArray())).replaceState(loaded);

    assertThat(loaded.termHistory).isEqualTo(state.termHistory);
    assertThat(loaded.termHistory.getPosition()).isEqualTo(new HistoryPosition(1000, 1004, 22));
  }
}
