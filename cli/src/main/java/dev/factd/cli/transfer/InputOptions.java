package dev.factd.cli.transfer;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to read an input file. A picocli mixin. */
final class InputOptions {
  /** What a quotation mark at the start of a CSV cell means. */
  enum Quotes {
    /** It quotes the cell, unless that would merge lines that may be rows. */
    CHECKED,
    STRICT,
    NONE
  }

  @Option(
      names = "--format",
      paramLabel = "csv|tsv|jsonl",
      description = "Default: from the file name's extension.")
  @Nullable FileFormat format;

  @Option(
      names = "--encoding",
      paramLabel = "CHARSET",
      description = "The character set of a file without a byte order mark. Default: UTF-8.")
  Charset charset = StandardCharsets.UTF_8;

  @Option(names = "--key-column", paramLabel = "NAME", description = "Default: key.")
  String keyColumn = Columns.KEY;

  @Option(names = "--value-column", paramLabel = "NAME", description = "Default: value.")
  String valueColumn = Columns.VALUE;

  @Option(names = "--key-prefix", paramLabel = "PREFIX", description = "Prepend this to each key.")
  String keyPrefix = "";

  @Option(names = "--ignore-other-columns", description = "Skip unknown columns and fields.")
  boolean ignoreOtherColumns;

  @Option(
      names = "--header-line",
      paramLabel = "NUMBER",
      description =
          "The line of the CSV header. Every line above it is skipped. Default: detected.")
  @Nullable Integer headerLineNumber;

  @Option(
      names = "--quotes",
      paramLabel = "checked|strict|none",
      description =
          "none reads quotation marks as text. checked, the default, refuses a quoted cell that contains both a line break and the delimiter.")
  Quotes quotes = Quotes.CHECKED;

  @Option(
      names = "--allow-uneven-rows",
      description =
          "Accept CSV rows with fewer cells than the header, or with further empty cells. Implies --allow-delimiters-in-keys.")
  boolean allowUnevenRows;

  @Option(
      names = "--allow-delimiters-in-keys",
      description = "Accept an unquoted CSV key that contains a comma, semicolon or vertical bar.")
  boolean allowDelimitersInKeys;

  @Option(
      names = "--allow-header-names",
      description =
          "Import a CSV row that has column names in its cells, unless it equals the header.")
  boolean allowHeaderNames;

  @Option(
      names = "--unusual-keys",
      paramLabel = "refuse|skip|store",
      description =
          "What to do with a key that has an invisible character, is not in Unicode form NFC, or is a rounded number such as 4.00638E+12. Default: refuse.")
  SpreadsheetRowFilter.Action unusualKeys = SpreadsheetRowFilter.Action.REFUSE;

  @Option(
      names = "--total-rows",
      paramLabel = "refuse|skip|store",
      description =
          "What to do with a CSV row whose key is a label such as Total, or with a ruler such as ---,---. Default: refuse.")
  SpreadsheetRowFilter.Action totalRows = SpreadsheetRowFilter.Action.REFUSE;

  @Option(
      names = "--missing-values",
      paramLabel = "refuse|skip|store",
      description =
          "What to do with a CSV value that is blank, a section heading, or a cell with an error such as #N/A. Default: refuse.")
  SpreadsheetRowFilter.Action missingValues = SpreadsheetRowFilter.Action.REFUSE;
}
