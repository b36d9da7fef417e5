package dev.factd.core.repair.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.fact.Dictionary;
import dev.factd.core.fact.InputCursor;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.RecordBuffer;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Definition;
import org.junit.jupiter.api.Test;

class InputCopiesTest {
  private final InputCopies copies = new InputCopies(new HeapBudgets());
  private final RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, null);
  private final RecordBuffer buffer = new RecordBuffer();

  @Test
  void keepsTheRecentAndTheUsedCopiesOfAnySize() {
    addCopy("used", 10, 7);
    for (int index = 0; index < 50_000; index++) {
      addCopy("fact/" + index, getSize(index), index);
      assertThat(readCopy("used")).isEqualTo(7);
    }

    assertThat(readCopy("fact/0")).isEqualTo(InputCopies.ABSENT);
    for (int index = 48_000; index < 50_000; index++) {
      assertThat(readCopy("fact/" + index)).isEqualTo(index);
      assertThat(buffer.getKeyText()).isEqualTo("fact/" + index);
      assertThat(buffer.getParametersLength()).isEqualTo(getSize(index));
    }
  }

  @Test
  void newestCopyReplacesAnOlderOneAndMayExceedTheLimit() {
    addCopy("fact", 10, 1);
    addCopy("fact", 3 << 20, 2);

    assertThat(readCopy("fact")).isEqualTo(2);
    assertThat(buffer.getParametersLength()).isEqualTo(3 << 20);
  }

  @Test
  void fetchedCopyReplacesOnlyOneOfAnEarlierRevision() {
    InputRef input = InputRef.of(KeyHash.FACT, "fact".getBytes(UTF_8));
    addCopy("fact", 10, 5);

    copies.addCopyIfNewer(input.getHash(), input.getKey(), encodeRecord(input, 20), 4);
    assertThat(readCopy("fact")).isEqualTo(5);
    assertThat(buffer.getParametersLength()).isEqualTo(10);

    copies.addCopyIfNewer(input.getHash(), input.getKey(), encodeRecord(input, 30), 6);
    assertThat(readCopy("fact")).isEqualTo(6);
    assertThat(buffer.getParametersLength()).isEqualTo(30);
  }

  private static int getSize(int index) {
    return index % 50 == 0 ? 20_000 : index % 300;
  }

  private void addCopy(String key, int parametersLength, long revision) {
    InputRef input = InputRef.of(KeyHash.FACT, key.getBytes(UTF_8));
    copies.addCopy(
        input.getHash(), input.getKey(), encodeRecord(input, parametersLength), revision);
  }

  private byte[] encodeRecord(InputRef input, int parametersLength) {
    Definition definition =
        Definition.newBuilder()
            .setKey(input.getKeyText())
            .setParameters(ByteString.copyFrom(new byte[parametersLength]))
            .build();
    return encoder.create(input.getHash(), definition, 0).getBytes();
  }

  private long readCopy(String key) {
    InputRef input = InputRef.of(KeyHash.FACT, key.getBytes(UTF_8));
    return copies.readCopy(new InputCursor().moveTo(input), buffer);
  }
}
