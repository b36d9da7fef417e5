package dev.factd.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowTableTest {
  private final RowTable table = new RowTable(16);

  @Test
  void releasesPagesWhileOtherRowsAreInUse() {
    int[] rows = allocateRows(10_000);
    long fullBytes = table.getMemoryBytes();

    IntStream.range(0, 9_000).forEach(index -> table.freeRow(rows[index]));

    assertThat(table.getMemoryBytes()).isLessThan(fullBytes / 4);
    assertThat(allocateRows(9_000)).doesNotHaveDuplicates().doesNotContain(RowTable.NO_ROW);
    assertThat(table.getMemoryBytes()).isEqualTo(fullBytes);
    for (int index = 9_000; index < rows.length; index++) {
      assertThat(table.getLong(rows[index], RowTable.FIRST_OFFSET)).isEqualTo(index);
    }
  }

  private int[] allocateRows(int count) {
    int[] rows = new int[count];
    for (int index = 0; index < count; index++) {
      rows[index] = table.allocateRow();
      table.setLong(rows[index], RowTable.FIRST_OFFSET, index);
    }
    return rows;
  }
}
