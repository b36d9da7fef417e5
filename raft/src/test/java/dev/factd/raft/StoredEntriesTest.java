package dev.factd.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.StoredState;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.raft.storage.Disk;
import dev.factd.raft.storage.GroupStorage;
import dev.factd.raft.storage.StoredMembers;
import dev.factd.raft.storage.TermFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredEntriesTest {
  private static final Membership MEMBERSHIP =
      new Membership(new Members(List.of(0, 1, 2), List.of()), List.of());

  @TempDir Path directory;

  /** The log has the entries 1 to 5 of term 2, and the crash precedes its reset. */
  @ParameterizedTest
  @CsvSource({"2, 3, 5", "2, 5, 5", "2, 9, 9", "3, 3, 3", "3, 5, 5"})
  void restartAfterADownloadKeepsOnlyEntriesThatContinueTheSnapshot(
      long snapshotTerm, long snapshotIndex, long expectedLastIndex) throws IOException {
    GroupStorage crashed = openStorage();
    crashed.terms().saveVote(2, TermFile.NO_VOTE);
    crashed
        .log()
        .appendEntries(
            LongStream.rangeClosed(1, 5)
                .mapToObj(index -> new Entry(2, index, new byte[1], null))
                .map(StoredEntries::encodeEntry)
                .toList());
    LogPosition position = new LogPosition(snapshotTerm, snapshotIndex);
    crashed
        .snapshots()
        .saveSnapshot(
            StoredMembers.encodeSnapshotMeta(position, MEMBERSHIP), output -> output.write(1));
    crashed.log().shutdown();

    GroupStorage restarted = openStorage();
    StoredState state = StoredEntries.recoverState(restarted);
    restarted.log().shutdown();

    assertThat(state.snapshot().position()).isEqualTo(position);
    assertThat(state.lastIndex()).isEqualTo(expectedLastIndex);
    assertThat(restarted.log().getLastLogIndex()).isEqualTo(expectedLastIndex);
    assertThat(restarted.log().getFirstLogIndex())
        .isEqualTo(snapshotTerm == 2 && snapshotIndex <= 5 ? 1 : snapshotIndex + 1);
  }

  private GroupStorage openStorage() throws IOException {
    Disk disk =
        new Disk(
            () -> false,
            error -> {
              throw new AssertionError(error);
            });
    return GroupStorage.open(disk, directory, 1, 1 << 20, false);
  }
}
