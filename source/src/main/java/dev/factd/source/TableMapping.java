package dev.factd.source;

import java.util.List;
import java.util.stream.Stream;

/**
 * How the rows of a table become evidence.
 *
 * @param table the name as SQL writes it, such as {@code public.costs}
 * @param isJson whether the value is a JSON object, or else the text of its one column
 */
record TableMapping(String table, KeyTemplate key, List<String> valueColumns, boolean isJson) {
  /** Returns the key's columns, and then the value's. A row has its fields in this order. */
  List<String> listColumns() {
    return Stream.concat(key.columns().stream(), valueColumns.stream()).toList();
  }
}
