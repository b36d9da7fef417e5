package dev.factd.core.fact;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.FactAnnotations;
import dev.factd.protocol.Definition;
import dev.factd.protocol.Notice;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;

class FactRecordTest {
  private static final long HASH = KeyHash.of(KeyHash.FACT, "quote/1");

  private final RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, _ -> {});

  @Property(tries = 200, seed = "1")
  void annotationsAndWithdrawalAreIndependent(@ForAll List<Long> keyHashes) {
    FactAnnotations.Builder builder = FactAnnotations.newBuilder().setSweptKeyHash(3);
    builder.getRunKeysBuilder().addAllHashes(keyHashes);
    FactAnnotations annotations = builder.build();
    FactRecord plain = encoder.create(HASH, Definition.newBuilder().setKey("quote/1").build(), 6);

    FactRecord record = plain.withAnnotations(annotations).withWithdrawal(8).withWithdrawal(9);

    assertThat(record.getAnnotations()).isEqualTo(annotations);
    assertThat(record.getVersion()).isEqualTo(9);
    assertThat(plain.withWithdrawal(9).withAnnotations(annotations).getBytes())
        .isEqualTo(record.getBytes());
    assertThat(record.withAnnotations(FactAnnotations.getDefaultInstance()).getBytes())
        .isEqualTo(plain.withWithdrawal(9).getBytes());
  }

  @Property(tries = 5000, seed = "1")
  void commitSurvivesEncodingAndRedefinition(
      @ForAll @Chars({'a', 'é', '/', ':', '0', '1', '9'}) @StringLength(max = 24) String key,
      @ForAll byte[] value,
      @ForAll @LongRange(min = 1, max = 1L << 60) long version,
      @ForAll boolean isAbsent) {
    Definition definition = Definition.newBuilder().setKey(key).setFunction("price").build();
    List<InputRef> inputs =
        List.of(
            createInput(KeyHash.EVIDENCE, key).withVersion(version, isAbsent),
            createInput(KeyHash.FACT, "cost/" + version).withVersion(8, false),
            createInput(KeyHash.FACT, "in a segment").withVersion(9, false));
    ClosureBuilder builder = new ClosureBuilder();
    builder.addEvidence(inputs.getFirst());
    builder.addEntry(inputs.get(1).getHash(), version);
    builder.addEntry(HASH, 0);
    builder.addEntry(KeyHash.of(KeyHash.FACT, "indirect input"), 10);
    builder.addEntry(KeyHash.of(KeyHash.FUNCTION, "price"), 11);
    builder.addEntry(KeyHash.of(KeyHash.FUNCTION, "cost"), 0);
    builder.addSegment(KeyHash.of(KeyHash.SEGMENT, "wide"));
    byte[] closure = builder.takeBytes();
    TestCommit commit =
        new TestCommit(
            version, 1, 2, 3, 4, 5, ByteString.copyFrom(value), new Closure(closure, 0), inputs);
    Definition redefinition = definition.toBuilder().setFunction("discount").build();

    FactRecord record =
        encoder.redefine(
            TestCommit.encode(encoder, encoder.create(HASH, definition, 6), commit),
            redefinition,
            7);

    assertThat(record.getDefinition()).isEqualTo(redefinition);
    assertThat(record.hasStaleMark()).isTrue();
    assertThat(record.getValue().toByteArray()).isEqualTo(value);
    assertThat(
            new long[] {
              record.getVersion(),
              record.getValueVersion(),
              record.getDepth(),
              record.getValidatedRevision(),
              record.getTokenTerm(),
              record.getTokenCounter(),
              record.getDefinitionRevision()
            })
        .containsExactly(version, 1, 2, 3, 4, 5, 7);
    assertThat(record.getInputs()).usingRecursiveComparison().isEqualTo(inputs);
    assertThat(record.getListedClosure().getEntryCount()).isEqualTo(2);
    record.addClosureTo(builder);
    assertThat(builder.takeBytes()).isEqualTo(closure);
    byte[] copy = new RecordEncoder(Dictionary.EMPTY, null).copyResult(record).getBytes();
    new FactRecord(HASH, copy, Dictionary.EMPTY).addClosureTo(builder);
    assertThat(builder.takeBytes()).isEqualTo(closure);
  }

  @Example
  void commitOfRelease050IsRead() {
    byte[] bytes =
        HexFormat.of()
            .parseHex(
                "08000771756f74652f310005707269636500060900020c0235340b0100d494241189ccf2f40e0405"
                    + "0008724ace231e7b0baa0b01020004726174651c0006636f73742f322104");
    ClosureBuilder builder = new ClosureBuilder();
    builder.addEntry(KeyHash.of(KeyHash.EVIDENCE, "rate"), 7);
    builder.addEntry(KeyHash.of(KeyHash.FACT, "cost/2"), 3);
    builder.addEntry(HASH, 0);
    builder.addEntry(KeyHash.of(KeyHash.FUNCTION, "price"), 11);
    ByteString expectedClosure = builder.takeClosure().toByteString();

    FactRecord record = new FactRecord(HASH, bytes, Dictionary.EMPTY);

    assertThat(builder.expandClosure(record).toByteString()).isEqualTo(expectedClosure);
    assertThat(record.getInputs()).map(InputRef::getKeyText).containsExactly("rate", "cost/2");
    assertThat(record.getTokenCounter()).isEqualTo(5);
    assertThat(record.getCommitTimeMillis()).isZero();
    assertThat(record.getFunctionVersion()).isZero();
  }

  @Example
  void noticeHasTheFieldsOfTheCommit() {
    FactRecord stored = encoder.create(HASH, Definition.newBuilder().setKey("quote/1").build(), 6);
    CommitHeader header = new CommitHeader(9, 8, 1, 12, 4, 5, 1_800_000_000_000L, 3);
    InputRef input = createInput(KeyHash.FACT, "cost/2").withVersion(7, false);
    ByteString value = ByteString.copyFromUtf8("v".repeat(200));

    RecordView record =
        encoder.encodeCommit(
            stored, header, value, new ClosureBuilder(), InputList.of(List.of(input)));

    Notice expected =
        Notice.newBuilder()
            .setKey("quote/1")
            .setVersion(9)
            .setRevision(12)
            .setIsUnchanged(true)
            .setCommitTimeMs(1_800_000_000_000L)
            .setFunctionVersion(3)
            .build();
    assertThat(Notices.describeCommit(record, false)).isEqualTo(expected);
    assertThat(Notices.describeCommit(record, true))
        .isEqualTo(expected.toBuilder().setValue(value).addInputs(input.toVersionedKey()).build());
  }

  @Example
  void bucketsOfAFunctionShareOneWord() {
    FactRecord stored = encoder.create(HASH, Definition.newBuilder().setKey("quote/1").build(), 6);
    ClosureBuilder builder = new ClosureBuilder();
    Set<Integer> wordCounts = new HashSet<>();
    for (long bucket = 0; bucket <= 1024; bucket++) {
      long entryHash = KeyHash.of(KeyHash.FUNCTION, "price") ^ (bucket << 2);
      builder.addEntry(entryHash, 1L << 60);
      RecordView record =
          encoder.encodeCommit(
              stored,
              new CommitHeader(1, 1, 1, 1, 1, 1, 1, 1),
              ByteString.EMPTY,
              builder,
              new InputList());

      Closure closure = builder.expandClosure(record);
      assertThat(closure.getHash(0)).isEqualTo(entryHash);
      assertThat(Closure.decodeVersion(closure.readVersions().readVarint())).isEqualTo(1L << 60);
      wordCounts.add(record.getDictionary().getSize());
    }

    assertThat(wordCounts).hasSize(1);
  }

  @Example
  void functionsAndTheirBucketsAreDependencies() {
    long price = KeyHash.of(KeyHash.FUNCTION, "price");
    FactRecord record = commitWithEntry(price, 1);

    assertThat(record.hasSameDependencies(commitWithEntry(price, 300))).isTrue();
    assertThat(record.hasSameDependencies(commitWithEntry(price ^ 4, 1))).isFalse();
    assertThat(record.hasSameDependencies(commitWithEntry(price ^ (1L << 40), 1))).isFalse();
  }

  private FactRecord commitWithEntry(long entryHash, long version) {
    ClosureBuilder builder = new ClosureBuilder();
    builder.addEntry(entryHash, version);
    return TestCommit.encode(
        encoder,
        encoder.create(HASH, Definition.getDefaultInstance(), 0),
        new TestCommit(1, 1, 1, 1, 1, 1, ByteString.EMPTY, builder.takeClosure(), List.of()));
  }

  @Property(tries = 5000, seed = "4")
  void recordHasOnlyItsOwnKey(
      @ForAll @Chars({'a', '/', '0', '1'}) @StringLength(max = 4) String key,
      @ForAll @Chars({'a', '/', '0', '1'}) @StringLength(max = 4) String otherKey) {
    FactRecord record = encoder.create(HASH, Definition.newBuilder().setKey(key).build(), 0);

    assertThat(record.hasKey(key.getBytes(StandardCharsets.UTF_8))).isTrue();
    assertThat(record.hasKey(otherKey.getBytes(StandardCharsets.UTF_8)))
        .isEqualTo(key.equals(otherKey));
  }

  @Example
  void releasedEncoderKeepsNoLargeCommit() {
    RecordView commit =
        encoder.encodeCommit(
            encoder.create(HASH, Definition.getDefaultInstance(), 0),
            new CommitHeader(1, 1, 1, 1, 1, 1, 1, 1),
            ByteString.copyFrom(new byte[1 << 20]),
            new ClosureBuilder(),
            InputList.of(List.of(createInput(KeyHash.FACT, "cost"))));
    assertThat(commit.getFirstInputFactHash()).isNotZero();
    WeakReference<byte[]> encoding = new WeakReference<>(commit.bytes);

    encoder.release();
    System.gc();

    assertThat(encoding.get()).isNull();
  }

  @Example
  void keysSurviveAFullDictionary() {
    List<byte[]> words = new ArrayList<>();
    RecordEncoder loggingEncoder = new RecordEncoder(Dictionary.EMPTY, words::add);
    Map<String, byte[]> encodings = new HashMap<>();
    for (int index = 0; index < 5000; index++) {
      String key = Character.toString(0x4E00 + index) + "/" + "9".repeat(index % 22);
      Definition definition = Definition.newBuilder().setKey(key).setFunction("price").build();
      encodings.put(key, loggingEncoder.create(HASH, definition, 0).getBytes());
    }
    loggingEncoder.create(HASH, Definition.newBuilder().setKey("a").setFunction("late").build(), 0);
    Dictionary dictionary =
        words.stream().reduce(Dictionary.EMPTY, Dictionary::withWord, (a, _) -> a);

    assertThat(dictionary.getSize()).isEqualTo(3073);
    assertThat(words.getLast()).asString().isEqualTo("late");
    encodings.forEach(
        (key, bytes) ->
            assertThat(new FactRecord(HASH, bytes, dictionary).getKeyText()).isEqualTo(key));
  }

  private static InputRef createInput(int kind, String key) {
    return InputRef.of(kind, key.getBytes(StandardCharsets.UTF_8));
  }

  @Property(seed = "2")
  void closureKeepsTheOldestVersionOfEachKey(
      @ForAll @Size(max = 400) List<@IntRange(min = 0, max = 100_000) Integer> reads) {
    ClosureBuilder builder = new ClosureBuilder();
    Map<Long, Long> expected = new HashMap<>();
    for (int read : reads) {
      long hash = KeyHash.of(KeyHash.EVIDENCE, "rate/" + read % 150);
      builder.addEntry(hash, read);
      expected.merge(hash, (long) read, Math::min);
    }

    Closure closure = new Closure(builder.takeBytes(), 0);

    Map<Long, Long> actual = new HashMap<>();
    ByteReader versions = closure.readVersions();
    for (int index = 0; index < closure.getEntryCount(); index++) {
      assertThat(closure.findEntry(closure.getHash(index))).isEqualTo(index);
      actual.put(closure.getHash(index), Closure.decodeVersion(versions.readVarint()));
    }
    assertThat(actual).isEqualTo(expected);
  }

  @Property(tries = 20_000, seed = "3")
  void arbitraryBytesDecodeOrAreOutOfBounds(@ForAll @Size(max = 60) byte[] bytes) {
    Throwable error =
        catchThrowable(() -> new FactRecord(HASH, bytes, Dictionary.EMPTY).getInputs());

    assertThat(error == null || error instanceof IndexOutOfBoundsException)
        .as("%s", error)
        .isTrue();
  }
}
