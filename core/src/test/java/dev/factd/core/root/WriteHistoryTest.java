package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.sun.management.ThreadMXBean;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteResponse;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WriteHistoryTest {
  private static final long LAST_KEY_HASH = HistoryRing.CAPACITY;

  private final WriteHistory history = new WriteHistory();

  /** Snapshots store these identities. */
  @Test
  void identitiesEqualMurmurHash3() {
    Random random = new Random(1);
    for (int count = 0; count < 1000; count++) {
      long first = random.nextLong() >> random.nextInt(64);
      long second = random.nextLong() >> random.nextInt(64);

      assertThat(WriteHistory.combine(first, second))
          .isEqualTo(
              Hashing.murmur3_128().newHasher().putLong(first).putLong(second).hash().asLong());
    }
  }

  @Test
  void claimedKeysExpireOnlyTheEarlierWritesOfTheirClient() throws IOException {
    fillHistory(false);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    history.copyForSnapshot().writeTo(new DataOutputStream(bytes));
    WriteHistory loaded =
        WriteHistory.readFrom(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));

    for (WriteHistory replica : List.of(history, loaded)) {
      assertThat(replica.findResult(createId(1, 1))).isNotNull();
      assertThat(replica.isExpired(createId(1, 2))).isFalse();
      assertThat(replica.isExpired(createId(2, 4))).isTrue();
      assertThat(replica.isExpired(createId(2, 6))).isFalse();
      assertThat(replica.claimKey(createId(2, 4), LAST_KEY_HASH, 9, false)).isFalse();
    }
  }

  @Test
  void entriesBeforeFormatThreeReplayWithOneRing() {
    fillHistory(true);

    assertThat(history.findResult(createId(1, 1))).isNull();
    assertThat(history.claimKey(createId(2, 4), LAST_KEY_HASH, 9, false)).isFalse();
  }

  /** The claims take 32 MiB, and their index 8 MiB. The index has doubled up to that size. */
  @Test
  void fullHistoryHasACompactIndexAndItsSnapshotCopiesNoEntry() throws IOException {
    fillHistory(false);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
    WriteHistory copy = history.copyForSnapshot();
    assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes).isLessThan(1 << 20);

    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    copy.writeTo(new DataOutputStream(bytes));
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes.toByteArray()));
    allocatedBytes = threads.getCurrentThreadAllocatedBytes();
    var _ = WriteHistory.readFrom(input);
    assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes).isLessThan(50 << 20);
  }

  /** Client 1 writes once, and then client 2 claims one key more than the capacity. */
  private void fillHistory(boolean isBeforeFormatThree) {
    history.addResult(
        createId(1, 1),
        WriteResponse.newBuilder()
            .setOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED)
            .setRevision(7)
            .setVersion(7)
            .build());
    WriteId id = createId(2, 5);
    for (long hash = 0; hash <= LAST_KEY_HASH; hash++) {
      history.claimKey(id, hash, 8, isBeforeFormatThree);
    }
  }

  private static WriteId createId(long clientId, long sequence) {
    return WriteId.newBuilder()
        .setClientId(clientId)
        .setSequence(sequence)
        .setBaseRevision(2)
        .setOverlapsEarlierWrite(true)
        .build();
  }
}
