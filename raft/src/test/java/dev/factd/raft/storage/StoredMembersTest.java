package dev.factd.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.raft.stored.SnapshotMeta;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compares the encodings with those of SOFAJRaft, which wrote the files of earlier releases. */
class StoredMembersTest {
  private static final Membership JOINT_MEMBERSHIP =
      new Membership(new Members(List.of(0, 12), List.of(7)), List.of(3));

  @Test
  void jointConfigurationHasTheBytesOfEarlierReleases() throws IOException {
    byte[] body =
        HexFormat.of()
            .parseHex(
                "bbd201000000080310808080808080800218052203303a31220431323a312a03333a3132004203373a31");
    LogRecord record = new LogRecord(5, 1L << 50, LogRecord.CONFIGURATION, ByteBuffer.wrap(body));

    assertThat(StoredMembers.encodeConfiguration(5, 1L << 50, JOINT_MEMBERSHIP)).isEqualTo(record);
    assertThat(StoredMembers.decodeConfiguration(record)).isEqualTo(JOINT_MEMBERSHIP);
  }

  @Test
  void snapshotMetadataHasTheBytesOfEarlierReleases() throws IOException {
    byte[] bytes = HexFormat.of().parseHex("080910021a03303a311a0431323a312203333a312a03373a31");

    assertThat(
            StoredMembers.encodeSnapshotMeta(new LogPosition(2, 9), JOINT_MEMBERSHIP).toByteArray())
        .isEqualTo(bytes);
    assertThat(StoredMembers.decodeMembership(SnapshotMeta.parseFrom(bytes)))
        .isEqualTo(JOINT_MEMBERSHIP);
  }
}
