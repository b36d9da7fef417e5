package dev.factd.cli.transfer;

import static dev.factd.cli.common.Text.formatCount;

import com.google.common.collect.ImmutableMap;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ConnectionOptions;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.OutputCommand;
import dev.factd.cli.common.ShutdownAction;
import dev.factd.cli.common.Text;
import dev.factd.client.FactdClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = {
      "Load evidence or definitions from CSV or JSON Lines.",
      "Evidence has the columns key and value; a definition has key, function and parameters."
          + " Nothing is written unless every row is valid. To resume, repeat the command."
    })
public final class ImportCommand extends OutputCommand {
  @Parameters(paramLabel = "FILE", description = "The input file; - is standard input.")
  private Path file = Path.of("-");

  @Mixin private final InputOptions options = new InputOptions();
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--redefine", description = "Replace definitions that differ from the file's.")
  private boolean isRedefining;

  @Option(names = "--dry-run", description = "Only check the file. Needs no cluster.")
  private boolean isDryRun;

  private long skippedLineCount;

  @Override
  public Integer call() throws IOException {
    FileFormat format =
        Optional.ofNullable(options.format)
            .or(() -> FileFormat.findByExtension(file))
            .orElseThrow(
                () ->
                    CommandException.createInvalidInput(
                        file
                            + " is not named *.csv or *.jsonl. Give --format csv or --format jsonl."));
    if (Files.isDirectory(file)) {
      throw CommandException.createInvalidInput(file + " is a directory");
    }
    boolean isStandardInput = file.toString().equals("-");
    if (!isStandardInput && Files.isRegularFile(file)) {
      importFile(new InputFile(file, file.toString(), format, options));
      return ExitStatus.OK;
    }
    // A pipe can be read only once, but validation and writing each read the input.
    Path copy = Files.createTempFile("factd-import-", ".tmp");
    try (ShutdownAction _ = new ShutdownAction(() -> FileUtils.deleteQuietly(copy.toFile()))) {
      try (InputStream input = isStandardInput ? System.in : Files.newInputStream(file);
          OutputStream output = Files.newOutputStream(copy)) {
        input.transferTo(output);
      }
      importFile(new InputFile(copy, file.toString(), format, options));
    }
    return ExitStatus.OK;
  }

  private void importFile(InputFile input) throws IOException {
    Progress progress = new Progress(this::printDiagnostic);
    long recordCount =
        input.validate(
            count -> progress.report(() -> "checked " + formatCount(count) + " records"),
            this::reportSkippedLine);
    if (isDryRun) {
      printResult(
          formatCount(recordCount) + " valid records" + formatSkippedCount(),
          () ->
              ImmutableMap.of("record_count", recordCount, "skipped_line_count", skippedLineCount));
      return;
    }
    try (FactdClient client = connection.connect()) {
      writeRecords(input, recordCount, new BatchWriter(client, isRedefining), progress);
    }
  }

  private void reportSkippedLine(long lineNumber, String cause) {
    skippedLineCount++;
    printDiagnostic("skipping line " + lineNumber + ": " + Text.escapeControls(cause));
  }

  private String formatSkippedCount() {
    return skippedLineCount == 0 ? "" : "; lines skipped: " + formatCount(skippedLineCount);
  }

  private void writeRecords(
      InputFile input, long recordCount, BatchWriter writer, Progress progress) throws IOException {
    String total = formatCount(recordCount);
    try (BatchPipeline pipeline = new BatchPipeline(writer::writeBatch)) {
      input.readRecords(
          record -> {
            pipeline.addRecord(record);
            progress.report(
                () -> "imported " + formatCount(writer.getProcessedCount()) + " of " + total);
          });
      pipeline.flush();
    } finally {
      if (writer.getWrittenCount() > 0 && writer.getProcessedCount() < recordCount) {
        printDiagnostic("The import is incomplete. Repeating it skips the stored records.");
      }
    }
    long writtenCount = writer.getWrittenCount();
    printResult(
        "imported %s records in %s: %s written, %s unchanged%s"
            .formatted(
                total,
                Text.formatSeconds(progress.getElapsedMillis()),
                formatCount(writtenCount),
                formatCount(recordCount - writtenCount),
                formatSkippedCount()),
        () ->
            ImmutableMap.of(
                "record_count",
                recordCount,
                "written_count",
                writtenCount,
                "skipped_line_count",
                skippedLineCount));
  }
}
