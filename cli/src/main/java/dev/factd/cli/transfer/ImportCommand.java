package dev.factd.cli.transfer;

import static dev.factd.cli.common.Text.formatCount;

import com.google.common.collect.ImmutableMap;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ConnectionOptions;
import dev.factd.cli.common.ErrorReporter;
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
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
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
    // The check and the writes each read the input, which must be the same both times.
    Path copy = Files.createTempFile("factd-import-", ".tmp");
    try (ShutdownAction _ = new ShutdownAction(() -> FileUtils.deleteQuietly(copy.toFile()))) {
      copyInput(copy);
      importFile(new InputFile(copy, file.toString(), format, options));
    }
    return ExitStatus.OK;
  }

  private void copyInput(Path copy) throws IOException {
    boolean isStandardInput = file.toString().equals("-");
    boolean isRegularFile = !isStandardInput && Files.isRegularFile(file);
    List<Object> state = isRegularFile ? readFileState() : List.of();
    try (InputStream input = isStandardInput ? System.in : Files.newInputStream(file);
        OutputStream output = Files.newOutputStream(copy)) {
      input.transferTo(output);
    }
    if (isRegularFile && !readFileState().equals(state)) {
      throw CommandException.createInvalidInput(
          file + " changed while it was read. Repeat the command when the file is complete.");
    }
  }

  private List<Object> readFileState() throws IOException {
    return List.of(Files.size(file), Files.getLastModifiedTime(file));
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

  /** Only a conflict keeps its exit status, because the others say that nothing has changed. */
  private static RuntimeException describePartialImport(CompletionException exception) {
    CommandException failure = ErrorReporter.findFailure(exception);
    if (failure == null) {
      return exception;
    }
    return new CommandException(
        failure.getExitStatus() == ExitStatus.CONFLICT
            ? ExitStatus.CONFLICT
            : ExitStatus.OUTCOME_UNKNOWN,
        failure.getMessage()
            + "\nThe import is incomplete. Repeating it skips the stored records.");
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
    } catch (CompletionException e) {
      throw writer.mayHaveWritten() ? describePartialImport(e) : e;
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
