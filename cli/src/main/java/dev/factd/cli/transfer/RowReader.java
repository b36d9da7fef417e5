package dev.factd.cli.transfer;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

interface RowReader {
  /** Returns the next row that is not empty, or null at the end of the input. */
  @Nullable Row readRow() throws IOException, BadRowException;

  /** Checks that the row that was read last, which is to be imported, matches the header. */
  default void checkShape(Row row) throws BadRowException, IOException {}

  /** Whether {@code row}, the last one read, is the line below the header of a Markdown table. */
  default boolean isMarkdownRuler(Row row) {
    return false;
  }
}
