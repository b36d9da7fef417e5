package dev.factd.source;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The fields of a row in PostgreSQL's text format. */
final class Row {
  private final @Nullable String[] texts;
  // PostgreSQL omits a TOAST value that an update has not changed.
  private final BitSet omittedIndexes = new BitSet(0);

  Row(int fieldCount) {
    texts = new String[fieldCount];
  }

  /** Returns null for NULL, and for an omitted field. */
  @Nullable String getText(int index) {
    return texts[index];
  }

  void setText(int index, @Nullable String text) {
    texts[index] = text;
  }

  boolean isOmitted(int index) {
    return omittedIndexes.get(index);
  }

  boolean hasOmittedField() {
    return !omittedIndexes.isEmpty();
  }

  void markOmitted(int index) {
    omittedIndexes.set(index);
  }

  /** Returns the fields at {@code indexes}. It takes omitted ones from {@code oldRow} if it can. */
  Row selectFields(int[] indexes, @Nullable Row oldRow) {
    Row selection = new Row(indexes.length);
    for (int position = 0; position < indexes.length; position++) {
      int index = indexes[position];
      String text = isOmitted(index) && oldRow != null ? oldRow.getText(index) : getText(index);
      selection.setText(position, text);
      if (text == null && isOmitted(index)) {
        selection.markOmitted(position);
      }
    }
    return selection;
  }
}
