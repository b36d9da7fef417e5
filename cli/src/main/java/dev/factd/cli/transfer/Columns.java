package dev.factd.cli.transfer;

import com.google.common.base.CharMatcher;
import dev.factd.server.http.ProtoJson;
import java.util.List;
import java.util.Locale;

/** The names of CSV columns and JSON fields. */
final class Columns {
  static final String KEY = "key";
  static final String VALUE = "value";
  static final String FUNCTION = "function";
  static final String PARAMETERS = "parameters";
  static final String EVIDENCE_HINTS = "evidence_hints";
  static final String FACT_HINTS = "fact_hints";

  /** A column with this suffix holds the bytes of the column without it, in Base64. */
  static final String BASE64_SUFFIX = ProtoJson.BASE64_SUFFIX;

  /** May precede Base64 text, which a spreadsheet would evaluate if it started with "+". */
  static final String BASE64_PREFIX = "base64:";

  static final List<String> EVIDENCE =
      List.of(KEY, VALUE, KEY + BASE64_SUFFIX, VALUE + BASE64_SUFFIX);
  static final List<String> DEFINITION =
      List.of(
          KEY,
          FUNCTION,
          PARAMETERS,
          EVIDENCE_HINTS,
          FACT_HINTS,
          KEY + BASE64_SUFFIX,
          FUNCTION + BASE64_SUFFIX,
          PARAMETERS + BASE64_SUFFIX);

  // In concatenated files, a byte order mark precedes each header.
  private static final CharMatcher WORD_SEPARATOR =
      CharMatcher.whitespace().or(CharMatcher.anyOf("-_\uFEFF"));

  private Columns() {}

  /** Maps "Evidence Hints" to "evidence_hints". */
  static String normalizeName(String name) {
    return WORD_SEPARATOR.trimAndCollapseFrom(name, '_').toLowerCase(Locale.ROOT);
  }
}
