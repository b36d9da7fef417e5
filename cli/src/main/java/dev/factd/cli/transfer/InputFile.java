package dev.factd.cli.transfer;

import com.google.common.hash.Hashing;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.Text;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Streams the records of a file. It can be read several times. */
final class InputFile {
  private static final int MAX_REPORTED_ERROR_COUNT = 20;

  private final Path file;
  private final String displayName;
  private final FileFormat format;
  private final InputOptions options;
  private final RowParser parser;
  private final boolean isExport;

  interface RecordHandler {
    void handleRecord(ImportRecord record) throws BadRowException;
  }

  InputFile(Path file, String displayName, FileFormat format, InputOptions options)
      throws IOException {
    this.file = file;
    this.displayName = displayName;
    this.format = format;
    this.options = options;
    this.parser = new RowParser(options);
    this.isExport = ExportDetector.isUneditedExport(file);
  }

  /**
   * Checks every row, and that no key repeats. Passes the count so far to {@code progress}.
   *
   * @return the record count
   * @throws CommandException with the line and cause of each of the first bad rows
   */
  long validate(LongConsumer progress, SkipListener skipListener) throws IOException {
    Long2LongOpenHashMap lineNumbersByKeyHash = new Long2LongOpenHashMap();
    readRecords(
        skipListener,
        record -> {
          long firstLineNumber =
              lineNumbersByKeyHash.putIfAbsent(hashKey(record), record.lineNumber());
          if (firstLineNumber != 0) {
            throw new BadRowException(
                record.lineNumber(),
                "the key '" + record.getKey() + "' is also on line " + firstLineNumber);
          }
          progress.accept(lineNumbersByKeyHash.size());
        });
    return lineNumbersByKeyHash.size();
  }

  /** Passes each valid record to {@code handler}, then fails if there were bad rows. */
  void readRecords(RecordHandler handler) throws IOException {
    readRecords((_, _) -> {}, handler);
  }

  private void readRecords(SkipListener skipListener, RecordHandler handler) throws IOException {
    boolean mayBeFromSpreadsheet = format != FileFormat.JSONL && !isExport;
    SpreadsheetRowFilter filter =
        new SpreadsheetRowFilter(options, mayBeFromSpreadsheet, skipListener);
    List<String> errors = new ArrayList<>();
    try (TextInput input = TextInput.open(file, options.charset);
        TextInput inputCopy = TextInput.open(file, options.charset)) {
      RowReader rows =
          switch (format) {
            case CSV, TSV ->
                new CsvRowReader(input, inputCopy, options, parser, isExport, skipListener);
            case JSONL -> new JsonRowReader(input);
          };
      while (errors.size() < MAX_REPORTED_ERROR_COUNT) {
        try {
          Row row = rows.readRow();
          if (row == null) {
            break;
          }
          if (filter.shouldImport(row, rows.isMarkdownRuler(row))) {
            ImportRecord record = parser.parseRow(row);
            rows.checkShape(row);
            handler.handleRecord(record);
          }
        } catch (BadRowException e) {
          errors.add(e.getMessage());
        }
      }
    } catch (SyntaxException e) {
      errors.add(e.getMessage());
    }
    if (errors.size() >= MAX_REPORTED_ERROR_COUNT) {
      errors.add("stopped after " + errors.size() + " bad rows");
    }
    if (!errors.isEmpty()) {
      throw CommandException.createInvalidInput(
          "Cannot import "
              + displayName
              + ":\n  "
              + String.join("\n  ", errors.stream().map(Text::escapeControls).toList()));
    }
  }

  /** Evidence and facts are separate namespaces. */
  private static long hashKey(ImportRecord record) {
    long hash =
        Hashing.farmHashFingerprint64()
            .hashString(record.getKey(), StandardCharsets.UTF_8)
            .asLong();
    return record instanceof ImportRecord.EvidenceRow ? hash : ~hash;
  }
}
