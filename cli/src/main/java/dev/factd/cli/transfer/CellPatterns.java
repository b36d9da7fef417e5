package dev.factd.cli.transfer;

import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes cells that are probably not meant as data. An export writes such text in Base64. */
final class CellPatterns {
  private static final String TOTAL = "(sub-?|sous-|eind)?tota(l[seit]?|al|ux)";

  /** Matches "Total", "Grand total:", "Total (EUR)" and their common translations. */
  private static final Pattern TOTAL_LABEL =
      Pattern.compile(
          "(.*\\h)?(%s|sum|(gesamt|zwischen|end)?(summe|ergebnis)|gesamt):?|%s:?\\h.*"
              .formatted(TOTAL, TOTAL),
          Pattern.CASE_INSENSITIVE);

  /** Matches "-----", "==" and Markdown's ":---". */
  private static final Pattern RULER =
      Pattern.compile(":?([-=_*~\\u2013\\u2014\\u2500\\u2550])\\1++:?|:-:?|-:");

  private static final Pattern MARKDOWN_RULER = Pattern.compile(":?-+:?");

  /** The forms of a failed formula's result, whose words depend on the spreadsheet's language. */
  private static final Pattern FORMULA_ERROR =
      Pattern.compile(
          String.join(
              "|",
              // #DIV/0!, #NOM?, #Num!
              "#[\\u00a1\\u00bf]?\\p{L}[\\p{L}\\p{M}\\d/_. ]*[!?]",
              // #N/A, #NV, #GETTING_DATA, but no colour such as #FFF
              "#(?!\\p{XDigit}{3,8}$)[\\p{Lu}\\p{Lo}][\\p{Lu}\\p{Lo}/_.]+",
              "#N/A .*|#Error",
              // A column that is too narrow for its number
              "#{3,}",
              // Err:502
              "\\p{Lu}\\p{Ll}+ ?:5[0-4]\\d"));

  /** Matches 4.00638E+12, 4,00638E012 and 1e+05, also as a part of a key. */
  private static final Pattern SCIENTIFIC_NUMBER =
      Pattern.compile(
          "((?<!\\d)[1-9][.,]\\d++[Ee]\\+?|(?<![\\p{Alnum}.])[1-9][Ee]\\+)\\d{2,3}(?!\\p{Alnum})");

  // Spaces, controls, format characters, and the letters and symbols that have no glyph.
  private static final String INVISIBLE =
      "[\\p{Z}\\p{Cc}\\p{Cf}\\u034f\\u115f\\u1160\\u2800\\u3164\\uffa0]";
  // People type the two ordinary spaces, and scripts and emoji need the joiners and the tags.
  private static final String TYPED = "[ \\u3000\\u200c\\u200d\\x{E0020}-\\x{E007F}]";
  private static final Pattern INVISIBLE_CHARACTER =
      Pattern.compile("^%1$s|%1$s\\z|(?!%2$s)%1$s".formatted(INVISIBLE, TYPED));
  private static final CharMatcher PADDING = CharMatcher.whitespace();

  private CellPatterns() {}

  static boolean isTotalLabel(String text) {
    return TOTAL_LABEL.matcher(PADDING.trimFrom(text)).matches();
  }

  static boolean isRuler(String text) {
    return RULER.matcher(PADDING.trimFrom(text)).matches();
  }

  static boolean isMarkdownRuler(String text) {
    return MARKDOWN_RULER.matcher(text).matches();
  }

  static boolean isFormulaError(String text) {
    return FORMULA_ERROR.matcher(PADDING.trimFrom(text)).matches();
  }

  static boolean hasScientificNumber(String text) {
    return SCIENTIFIC_NUMBER.matcher(text).find();
  }

  /** Whether {@code text} is such a number, and nothing else. */
  static boolean isScientificNumber(String text) {
    return SCIENTIFIC_NUMBER.matcher(PADDING.trimFrom(text)).matches();
  }

  /** Returns why a key or function name differs from the same name as typed, or null. */
  static @Nullable String findNameDefect(String name) {
    return INVISIBLE_CHARACTER
        .matcher(name)
        .results()
        .findFirst()
        .map(
            match ->
                String.format(
                    Locale.ROOT,
                    "has the invisible character U+%04X",
                    name.codePointAt(match.start())))
        .orElse(
            Normalizer.isNormalized(name, Normalizer.Form.NFC)
                ? null
                : "is not in Unicode form NFC");
  }
}
