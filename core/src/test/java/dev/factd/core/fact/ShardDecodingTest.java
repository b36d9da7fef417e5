package dev.factd.core.fact;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.factd.consensus.StateMachine;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Definition;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.ShardMap;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** The decoders of shard log entries and shard snapshots. */
class ShardDecodingTest {
  private static final long TERM = 7;

  /** A random entry, and the state that it must produce. */
  private static final class Sample {
    final Map<Long, Definition> definitions = new HashMap<>();
    final List<NoticeBatch> batches = new ArrayList<>();
    final byte[] payload;
    final long sweptRevision;

    Sample(Random random) {
      ShardEntry entry = new ShardEntry();
      entry.begin(TERM, 1);
      RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, entry::addWord);
      entry.subscribe("caché", "quote/", 1, true);
      for (int count = random.nextInt(40); count > 0; count--) {
        String key = List.of("quote/", "é:", "").get(random.nextInt(3)) + random.nextInt(12);
        long hash = KeyHash.of(KeyHash.FACT, key);
        boolean isDeleted = random.nextInt(4) == 0;
        if (isDeleted) {
          entry.deleteFact(hash);
          definitions.remove(hash);
        } else {
          byte[] parameters = new byte[random.nextInt(200)];
          random.nextBytes(parameters);
          Definition definition =
              Definition.newBuilder()
                  .setKey(key)
                  .setFunction("price")
                  .setParameters(ByteString.copyFrom(parameters))
                  .build();
          entry.putFact(hash, encoder.create(hash, definition, 0));
          definitions.put(hash, definition);
        }
        long version = batches.size() + 1L;
        batches.add(
            NoticeBatch.newBuilder()
                .setLastVersion(version)
                .addNotices(
                    Notice.newBuilder().setKey(key).setVersion(version).setIsDeleted(isDeleted))
                .build());
        entry.addNotices(batches.getLast());
      }
      sweptRevision = random.nextLong() >>> 1;
      entry.recordSweep(sweptRevision);
      if (random.nextBoolean()) {
        entry.setSplitState(
            new SplitState(
                0, new ShardMap(1, 2), random.nextInt(9), 0, SplitState.Handoff.NONE, 0));
      }
      payload = entry.takeBytes();
    }
  }

  @Property(seed = "1", tries = 300)
  void stateSurvivesAnEntryAndASnapshot(@ForAll Random random) throws IOException {
    Sample sample = new Sample(random);

    FactStore store = readSnapshot(writeSnapshot(applyEntry(sample.payload)));

    assertThat(store.getTable().getSize()).isEqualTo(sample.definitions.size());
    sample.definitions.forEach(
        (hash, definition) -> assertThat(store.get(hash).getDefinition()).isEqualTo(definition));
    for (NoticeBatch batch : sample.batches) {
      assertThat(store.getOutbox().readBatchAfter(batch.getLastVersion() - 1).decode())
          .isEqualTo(batch);
    }
    assertThat(store.getOutbox().getSubscriptions().values())
        .containsExactly(new Outbox.Subscription("caché", 1, "quote/", true, 0));
    assertThat(store.getSweptRevision()).isEqualTo(sample.sweptRevision);
  }

  @Property(seed = "2", tries = 2000)
  void damagedEntryAppliesOrThrowsAnException(@ForAll Random random) {
    byte[] payload = new Sample(random).payload;
    payload[random.nextInt(payload.length)] = (byte) random.nextInt();

    Throwable failure = catchThrowable(() -> applyEntry(payload));

    assertThat(failure instanceof Error).as("%s", failure).isFalse();
  }

  @Property(seed = "3", tries = 1000)
  void truncatedSnapshotIsRejected(@ForAll Random random) throws IOException {
    byte[] snapshot = writeSnapshot(applyEntry(new Sample(random).payload));
    byte[] truncated = Arrays.copyOf(snapshot, random.nextInt(snapshot.length));

    assertThatThrownBy(() -> readSnapshot(truncated))
        .isInstanceOfAny(IOException.class, IndexOutOfBoundsException.class);
  }

  @Property(seed = "4", tries = 2000)
  void damagedSnapshotIsReadOrThrowsAnException(@ForAll Random random) throws IOException {
    byte[] snapshot = writeSnapshot(applyEntry(new Sample(random).payload));
    // The two table sizes are allocated at once. Only the file's checksum protects them.
    snapshot[random.nextInt(2 * Integer.BYTES, snapshot.length)] = (byte) random.nextInt();

    Throwable failure = catchThrowable(() -> readSnapshot(snapshot));

    assertThat(failure instanceof Error).as("%s", failure).isFalse();
  }

  @Example
  void entryOfAnotherTermOrAfterAGapStopsTheReplica() {
    ShardEntry entry = new ShardEntry();
    entry.begin(TERM + 1, 1);
    assertThatThrownBy(() -> applyEntry(entry.takeBytes())).hasMessageContaining("in term " + TERM);
    entry.begin(TERM, 2);
    assertThatThrownBy(() -> applyEntry(entry.takeBytes()))
        .hasMessageContaining("expected entry 1");
  }

  private static FactStore applyEntry(byte[] payload) {
    FactStore store = new FactStore(new EvidenceTable(), new TestNoticeLog());
    ShardEntry.apply(payload, TERM, store);
    return store;
  }

  private static byte[] writeSnapshot(FactStore store) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (StateMachine.Snapshot snapshot = store.captureSnapshot()) {
      snapshot.writeTo(output);
    }
    return output.toByteArray();
  }

  private static FactStore readSnapshot(byte[] snapshot) throws IOException {
    return FactStore.readSnapshot(
        new ByteArrayInputStream(snapshot), new EvidenceTable(), new TestNoticeLog());
  }
}
