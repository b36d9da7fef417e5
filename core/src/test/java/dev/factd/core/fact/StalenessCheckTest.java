package dev.factd.core.fact;

import static dev.factd.core.root.TestEvidence.changeKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.TestEvidence;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Definition;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** The checks that skip entries of a closure agree with a check of every entry. */
class StalenessCheckTest {
  private static final int[] KINDS = {KeyHash.EVIDENCE, KeyHash.FACT, KeyHash.FUNCTION};
  private static final long FACT_HASH = KeyHash.of(KeyHash.FACT, "quote");

  @Property(tries = 2000, seed = "1")
  void recordAndRecentChangesFindExactlyTheChangedClosures(@ForAll long seed) {
    Random random = new Random(seed);
    EvidenceTable evidence = new EvidenceTable();
    List<Long> hashes = new ArrayList<>(List.of(FACT_HASH));
    List<Long> usedHashes = new ArrayList<>(hashes);
    List<InputRef> inputs = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      int kind = KINDS[index % KINDS.length];
      InputRef key = InputRef.of(kind, ("key/" + index).getBytes(StandardCharsets.UTF_8));
      hashes.add(key.getHash());
      if (random.nextBoolean()) {
        changeKey(evidence, key.getHash());
      }
      if (random.nextInt(4) == 0) {
        usedHashes.add(key.getHash());
        if (kind != KeyHash.FUNCTION && random.nextBoolean()) {
          inputs.add(key);
        }
      }
    }
    long changeCount = evidence.getChangeCount();
    Closure closure = readClosure(evidence, usedHashes);
    RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, _ -> {});
    Definition definition = Definition.newBuilder().setKey("quote").setFunction("price").build();
    FactRecord record =
        TestCommit.encode(
            encoder,
            encoder.create(FACT_HASH, definition, 0),
            new TestCommit(
                1, 1, 1, evidence.getRevision(), 1, 1, ByteString.EMPTY, closure, inputs));
    FactRecord remoteCopy = new RecordEncoder(Dictionary.EMPTY, null).copyResult(record);
    FactStore store = new FactStore(evidence, new DiscardingNoticeLog());

    boolean isCurrent = true;
    for (int count = 0; count < 8; count++) {
      long changedHash = hashes.get(random.nextInt(hashes.size()));
      changeKey(evidence, changedHash);
      isCurrent &= !usedHashes.contains(changedHash);

      assertThat(store.isCurrent(record)).isEqualTo(isCurrent);
      assertThat(store.isCurrent(record, changedHash)).isEqualTo(isCurrent);
      assertThat(store.isCurrent(remoteCopy)).isEqualTo(isCurrent);
      assertThat(store.getSegments().isCurrent(closure, changeCount)).isEqualTo(isCurrent);
    }
  }

  /** The closure is wide enough for the check to read recent changes that the writer overwrites. */
  @Example
  void changeIsFoundWhileAnotherThreadOverwritesTheRecentChanges() {
    int ringSize = EvidenceTable.RECENT_CHANGE_COUNT;
    List<Long> hashes =
        LongStream.range(0, 4L * ringSize)
            .mapToObj(index -> KeyHash.of(KeyHash.EVIDENCE, "rate/" + index))
            .toList();
    long unusedHash = KeyHash.of(KeyHash.EVIDENCE, "unused");
    EvidenceTable evidence = new EvidenceTable();
    SegmentStore segments = new SegmentStore(evidence, 0);
    for (int round = 0; round < 20; round++) {
      long changeCount = evidence.getChangeCount();
      Closure closure = readClosure(evidence, hashes);
      changeKey(evidence, hashes.get(round));
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> LongStream.range(0, ringSize).forEach(_ -> changeKey(evidence, unusedHash)),
              Thread.ofPlatform().daemon()::start);
      while (!writer.isDone()) {
        assertThat(segments.isCurrent(closure, changeCount)).isFalse();
      }
      writer.join();
      assertThat(segments.isCurrent(closure, changeCount)).isFalse();
    }
  }

  @Example
  void epochOfAShardThatLacksASweepLeavesNoFactCurrent() {
    EvidenceTable evidence = new EvidenceTable();
    RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, null);
    Definition definition = Definition.newBuilder().setKey("quote").setFunction("price").build();
    Closure closure = readClosure(evidence, List.of(KeyHash.of(KeyHash.EVIDENCE, "rate")));
    byte[] record =
        TestCommit.encode(
                encoder,
                encoder.create(FACT_HASH, definition, 0),
                new TestCommit(1, 1, 1, 1, 1, 1, ByteString.EMPTY, closure, List.of()))
            .getBytes();
    FactStore store = new FactStore(evidence, new DiscardingNoticeLog());
    store.putFact(FACT_HASH, record, 0, record.length);
    byte[] key = "quote".getBytes(StandardCharsets.UTF_8);
    assertThat(store.findCurrent(FACT_HASH, key)).isNotNull();
    TestEvidence.dropTombstones(evidence, 5);

    store.startEpoch(1_000_000);

    assertThat(store.findCurrent(FACT_HASH, key)).isNull();
  }

  /** Release 0.3.0 issued the revisions of lost root entries again. */
  @Test
  void invalidationWithAReusedRevisionMakesTheFactStale() {
    EvidenceTable evidence = new EvidenceTable();
    RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, null);
    Definition definition = Definition.newBuilder().setKey("quote").setFunction("price").build();
    Closure closure = readClosure(evidence, List.of(FACT_HASH));
    long lostRevision = 200;
    byte[] bytes =
        TestCommit.encode(
                encoder,
                encoder.create(FACT_HASH, definition, 0),
                new TestCommit(1, 1, 1, lostRevision, 1, 1, ByteString.EMPTY, closure, List.of()))
            .getBytes();
    // The commits of that release lack the flag.
    bytes[0] &= ~RecordView.UNIQUE_REVISION_FLAG;
    FactRecord record = new FactRecord(FACT_HASH, bytes, Dictionary.EMPTY);
    FactRecord copy = encoder.copyResult(record);
    FactStore store = new FactStore(evidence, new DiscardingNoticeLog());
    assertThat(store.isCurrent(record)).isTrue();

    changeKey(evidence, FACT_HASH);

    assertThat(store.isCurrent(record)).isFalse();
    assertThat(store.isCurrent(copy)).isFalse();
  }

  private static Closure readClosure(EvidenceTable evidence, List<Long> hashes) {
    ClosureBuilder builder = new ClosureBuilder();
    hashes.forEach(hash -> builder.addEntry(hash, evidence.getVersion(hash)));
    return builder.takeClosure();
  }
}
