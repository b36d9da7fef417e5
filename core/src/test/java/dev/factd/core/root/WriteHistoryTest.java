package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.sun.management.ThreadMXBean;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteResponse;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteHistoryTest {
  private static final long LAST_KEY_HASH = HistoryRing.CAPACITY;

  private final WriteHistory history = new WriteHistory(0);

  /** Snapshots store these identities. */
  @Test
  void identitiesEqualMurmurHash3() {
    Random random = new Random(1);
    for (int count = 0; count < 1000; count++) {
      long first = random.nextLong() >> random.nextInt(64);
      long second = random.nextLong() >> random.nextInt(64);

      assertThat(WriteHistory.hashPair(first, second))
          .isEqualTo(
              Hashing.murmur3_128().newHasher().putLong(first).putLong(second).hash().asLong());
    }
  }

  @Test
  void claimedKeysExpireOnlyTheEarlierWritesOfTheirClient() throws IOException {
    fillHistory(false);

    for (WriteHistory replica : List.of(history, copyThroughSnapshot())) {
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

  /** The default timeout of a client is 20 s. */
  @Test
  void resultsCoverTwentySecondsOfTheTargetRate() {
    int writeCount = 20 * 250_000;
    for (long sequence = 1; sequence <= writeCount; sequence++) {
      WriteResponse response = createResponse(7 + sequence / 250, 0);
      history.results.addResult(createId(1, sequence), response, 4);
      if (sequence % 10 == 0) {
        history.results.markOverwritten(createId(1, sequence), response, true);
      }
    }

    assertThat(history.isExpired(createId(1, 1))).isFalse();
    assertThat(history.findResult(createId(1, 1))).isEqualTo(createResponse(7, 0));
  }

  /** Writes arrive in any order, and the ring wraps. */
  @Test
  void writeHasItsResultOrHasExpired() throws IOException {
    Random random = new Random(1);
    WriteResponse[] expected = new WriteResponse[3 * HistoryRing.CAPACITY];
    int[] sequences = IntStream.range(0, expected.length).toArray();
    for (int index = 0; index < sequences.length; index++) {
      int maxDistance = random.nextInt(100) == 0 ? sequences.length : 40;
      IntArrays.swap(
          sequences, index, Math.min(sequences.length - 1, index + random.nextInt(maxDistance)));
      WriteId id = createId(1, sequences[index]);
      assertThat(history.findResult(id)).isNull();
      WriteResponse response = createResponse(7 + index / 20, random.nextInt(3));
      history.results.addResult(id, response, 4);
      boolean isOverwritten = response.getFailedIndex() == 0 && random.nextBoolean();
      expected[sequences[index]] =
          isOverwritten ? history.results.markOverwritten(id, response, false) : response;
    }
    WriteHistory loaded = copyThroughSnapshot();

    assertThat(loaded.results.getEvictedThrough()).isPositive();
    for (int sequence = 0; sequence < expected.length; sequence++) {
      WriteId id =
          createId(1, sequence).toBuilder()
              .setBaseRevision(expected[sequence].getRevision() - 1)
              .build();
      WriteResponse result = loaded.findResult(id);
      assertThat(result).isEqualTo(history.findResult(id));
      assertThat(result == null ? loaded.isExpired(id) : result.equals(expected[sequence]))
          .isTrue();
    }
  }

  @Test
  void lastWriteOfAClientOutlastsTheRing() throws IOException {
    history.enableLastWrites(1);
    WriteResponse response = createResponse(7, 0);
    history.results.addResult(createId(1, 5), response, 4);
    WriteResponse overwritten = history.results.markOverwritten(createId(1, 5), response, true);
    history.results.addResult(createId(1, 4), createResponse(8, 1), 4);
    addResults(HistoryRing.CAPACITY, 10);

    for (WriteHistory replica : List.of(history, copyThroughSnapshot())) {
      assertThat(replica.findResult(createId(1, 5))).isEqualTo(overwritten);
      assertThat(replica.findResult(createId(1, 4))).isNull();
      assertThat(replica.isExpired(createId(1, 4))).isTrue();
      assertThat(replica.isExpired(createId(1, 6))).isFalse();
      assertThat(replica.isExpired(createId(2, 1))).isFalse();
    }
  }

  @Test
  void writeOfAnEvictedOrUntrackedClientExpires() throws IOException {
    history.results.addResult(createId(1, 5), createResponse(7, 0), 4);
    history.enableLastWrites(8);
    history.results.addResult(createId(2, 5), createResponse(8, 0), 4);
    addResults(HistoryRing.CAPACITY, LastWrites.MAX_CLIENT_COUNT - 1);
    WriteId trackedId = createId(2, 5).toBuilder().setBaseRevision(7).build();

    assertThat(history.isExpired(createId(1, 5))).isTrue();
    assertThat(history.findResult(trackedId)).isNotNull();

    history.results.addResult(createId(3, 1), createResponse(Integer.MAX_VALUE, 0), 4);

    assertThat(copyThroughSnapshot().findResult(trackedId)).isNull();
    assertThat(copyThroughSnapshot().isExpired(trackedId)).isTrue();
  }

  /** Adds results with a revision each, for the clients from 100 on. */
  private void addResults(int resultCount, int clientCount) {
    for (int index = 0; index < resultCount; index++) {
      history.results.addResult(
          createId(100 + index % clientCount, index), createResponse(9 + index, 0), 4);
    }
  }

  private static WriteResponse createResponse(long revision, int failedIndex) {
    return WriteResults.buildResponse(
        WriteResponse.newBuilder()
            .setRevision(revision)
            .setFailedIndex(failedIndex)
            .setOutcome(
                failedIndex == 0
                    ? WriteOutcome.WRITE_OUTCOME_APPLIED
                    : WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED));
  }

  private WriteHistory copyThroughSnapshot() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    history.copyForSnapshot().writeTo(new DataOutputStream(bytes));
    return WriteHistory.readFrom(
        new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
  }

  /** Client 1 writes once, and then client 2 claims one key more than the capacity. */
  private void fillHistory(boolean isBeforeFormatThree) {
    history.results.addResult(
        createId(1, 1),
        WriteResponse.newBuilder()
            .setOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED)
            .setRevision(7)
            .setVersion(7)
            .build(),
        isBeforeFormatThree ? 2 : 4);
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
