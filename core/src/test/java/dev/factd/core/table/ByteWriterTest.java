package dev.factd.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ByteWriterTest {
  private final ByteWriter writer = new ByteWriter();

  @Test
  void releasesTheCapacityOfALargeValue() {
    writer.writeBytes(new byte[1 << 20]).writeVarint(7);
    assertThat(writer.getCapacity()).isLessThan(2 << 20);

    assertThat(writer.takeBytes()).hasSize((1 << 20) + 4).endsWith(7);

    assertThat(writer.getCapacity()).isLessThan(1024);
    assertThat(writer.writeVarint(5).takeBytes()).containsExactly(5);
  }

  @Test
  void keepsTheCapacityOfManySmallValues() {
    while (writer.getLength() < 1 << 20) {
      writer.writeBytes(new byte[1000]);
    }

    int length = writer.takeBytes().length;

    assertThat(writer.getCapacity()).isGreaterThanOrEqualTo(length);
  }
}
