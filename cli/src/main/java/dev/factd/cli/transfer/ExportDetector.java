package dev.factd.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.IOUtils;

/** Recognizes a CSV export that no spreadsheet has saved again. Each of its rows is a record. */
final class ExportDetector {
  private ExportDetector() {}

  /** Whether writing the file's records as an export does gives the file's exact text. */
  static boolean isUneditedExport(Path file) throws IOException {
    for (FileFormat format : List.of(FileFormat.CSV, FileFormat.TSV)) {
      for (List<String> columns : List.of(Columns.EVIDENCE, Columns.DEFINITION)) {
        if (matchesExport(file, RowWriter.createCsvFormat(format), columns)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean matchesExport(Path file, CSVFormat format, List<String> columns)
      throws IOException {
    try (TextInput input = TextInput.open(file, UTF_8);
        TextInput copy = TextInput.open(file, UTF_8)) {
      BufferedReader text = new BufferedReader(copy);
      String header = String.join(format.getDelimiterString(), columns);
      if (!consumeLine(text, header)) {
        return false;
      }
      for (CSVRecord record : format.parse(input)) {
        input.startRow(record.getRecordNumber());
        copy.startRow(record.getRecordNumber());
        if (record.getRecordNumber() > 1
            && (record.size() != columns.size()
                || !consumeLine(text, format.format((Object[]) record.values())))) {
          return false;
        }
      }
      return true;
    } catch (UncheckedIOException | SyntaxException _) {
      // The import reports the cause, with its line.
      return false;
    }
  }

  private static boolean consumeLine(BufferedReader text, String line) throws IOException {
    char[] actual = new char[line.length() + 2];
    return IOUtils.read(text, actual) == actual.length && new String(actual).equals(line + "\r\n");
  }
}
