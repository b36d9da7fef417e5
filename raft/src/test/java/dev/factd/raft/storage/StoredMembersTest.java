package dev.factd.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.raft.rpc.Peers;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compares the encodings with those of SOFAJRaft, which wrote the files of earlier releases. */
class StoredMembersTest {
  private static final Membership JOINT_MEMBERSHIP =
      new Membership(new Members(List.of(0, 12), List.of(7)), List.of(3));

  @Test
  void jointConfigurationHasTheBytesOfEarlierReleases() throws IOException {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setId(new LogId(5, 1L << 50));
    entry.setPeers(List.of(Peers.toPeerId(0), Peers.toPeerId(12)));
    entry.setLearners(List.of(Peers.toPeerId(7)));
    entry.setOldPeers(List.of(Peers.toPeerId(3)));
    LogRecord record = SegmentLogStorage.encodeEntry(entry);

    assertThat(StoredMembers.encodeConfiguration(5, 1L << 50, JOINT_MEMBERSHIP)).isEqualTo(record);
    assertThat(StoredMembers.decodeConfiguration(record)).isEqualTo(JOINT_MEMBERSHIP);
  }

  @Test
  void snapshotMetadataHasTheFieldsOfEarlierReleases() {
    SnapshotMeta meta =
        Peers.convertMeta(
            StoredMembers.encodeSnapshotMeta(new LogPosition(2, 9), JOINT_MEMBERSHIP),
            SnapshotMeta.parser());

    assertThat(meta.getLastIncludedTerm()).isEqualTo(2);
    assertThat(meta.getLastIncludedIndex()).isEqualTo(9);
    assertThat(Peers.toMembership(meta)).isEqualTo(JOINT_MEMBERSHIP);
  }
}
