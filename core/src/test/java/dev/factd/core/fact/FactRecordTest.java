package dev.factd.core.fact;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Definition;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.AlphaChars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;

class FactRecordTest {
  private final ByteWriter writer = new ByteWriter();

  @Property(seed = "1")
  void commitSurvivesEncodingAndRedefinition(
      @ForAll @AlphaChars String key,
      @ForAll byte[] value,
      @ForAll @LongRange(min = 1, max = 1L << 60) long version,
      @ForAll boolean isAbsent) {
    Definition definition = Definition.newBuilder().setKey(key).setFunction("price").build();
    InputRef input =
        InputRef.of(KeyHash.EVIDENCE, "rate".getBytes(StandardCharsets.UTF_8))
            .withVersion(version, isAbsent);
    ClosureBuilder closure = new ClosureBuilder();
    closure.addEntry(input.getHash(), version);
    FactRecord.Commit commit =
        new FactRecord.Commit(
            version,
            1,
            2,
            3,
            4,
            5,
            ByteString.copyFrom(value),
            closure.takeBytes(),
            List.of(input));
    Definition redefinition = definition.toBuilder().setFunction("discount").build();

    FactRecord record =
        FactRecord.create(definition, 6, writer)
            .withCommit(commit, writer)
            .withDefinition(redefinition, 7, writer);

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
    assertThat(record.getInputs()).usingRecursiveComparison().isEqualTo(List.of(input));
    assertThat(record.getClosure().findEntry(input.getHash())).isZero();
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
    Throwable error = catchThrowable(() -> new FactRecord(bytes).getInputs());

    assertThat(error == null || error instanceof IndexOutOfBoundsException)
        .as("%s", error)
        .isTrue();
  }
}
