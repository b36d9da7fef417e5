package dev.factd.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.ShutdownAction;
import dev.factd.cli.common.Text;
import dev.factd.client.FactdClient;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.SystemKeys;
import dev.factd.raft.storage.DurableFiles;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write evidence or definitions in the format of import.")
public final class ExportCommand extends ClientCommand {
  private static final Pattern SPREADSHEET_NAME = Pattern.compile("(?i)\\.(xls[xmb]?|ods)$");

  enum Kind {
    EVIDENCE,
    DEFINITIONS
  }

  private interface RecordWriter<T> {
    void writeRecord(T record) throws IOException;
  }

  @Parameters(paramLabel = "evidence|definitions", description = "What to export.")
  private Kind kind = Kind.EVIDENCE;

  @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only keys with this prefix.")
  private String prefix = "";

  @Option(names = "--output", paramLabel = "FILE", description = "Default: standard output.")
  private @Nullable Path outputFile;

  @Option(
      names = "--format",
      paramLabel = "csv|tsv|jsonl",
      description = "Default: from the extension of --output, or jsonl.")
  private @Nullable FileFormat requestedFormat;

  private long expiringCount;

  @Override
  protected int execute(FactdClient client) throws IOException {
    if (outputFile == null) {
      Writer output =
          new BufferedWriter(
              new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), UTF_8));
      exportRecords(client, output);
      output.flush();
      return ExitStatus.OK;
    }
    if (requestedFormat == null && SPREADSHEET_NAME.matcher(outputFile.toString()).find()) {
      throw CommandException.createInvalidInput(
          "--output " + outputFile + " names a spreadsheet; use the extension csv, tsv or jsonl");
    }
    long recordCount = exportToFile(client, outputFile);
    printResult(
        "exported " + Text.formatCount(recordCount) + " records",
        () -> Map.of("record_count", recordCount));
    return ExitStatus.OK;
  }

  /** A failed export leaves an existing regular file unchanged. The new file has mode 600. */
  private long exportToFile(FactdClient client, Path file) throws IOException {
    Path target = Files.isRegularFile(file) ? file.toRealPath() : file;
    if (Files.exists(target) && !Files.isRegularFile(target)) {
      return writeFile(client, target);
    }
    Path partialFile =
        Files.createTempFile(
            Objects.requireNonNull(target.toAbsolutePath().getParent()).toRealPath(),
            target.getFileName() + ".",
            ".partial");
    try (ShutdownAction _ =
        new ShutdownAction(() -> FileUtils.deleteQuietly(partialFile.toFile()))) {
      long recordCount = writeFile(client, partialFile);
      DurableFiles.renameFile(partialFile, target);
      return recordCount;
    }
  }

  private long writeFile(FactdClient client, Path file) throws IOException {
    try (Writer output = Files.newBufferedWriter(file)) {
      return exportRecords(client, output);
    }
  }

  private long exportRecords(FactdClient client, Writer output) throws IOException {
    FileFormat format =
        Optional.ofNullable(requestedFormat)
            .or(() -> Optional.ofNullable(outputFile).flatMap(FileFormat::findByExtension))
            .orElse(FileFormat.JSONL);
    if (kind == Kind.EVIDENCE) {
      RowWriter rows = new RowWriter(output, format, Columns.EVIDENCE);
      long recordCount =
          copyRecords(
              Iterators.filter(
                  client.scanEvidence(prefix),
                  record -> !isSourceState(record) && isPermanent(record)),
              rows::writeEvidence);
      if (expiringCount > 0) {
        printDiagnostic(
            "records that were omitted because they have a time to live: "
                + Text.formatCount(expiringCount));
      }
      return recordCount;
    }
    RowWriter rows = new RowWriter(output, format, Columns.DEFINITION);
    return copyRecords(client.scanDefinitions(prefix), rows::writeDefinition);
  }

  /** An export is no snapshot, so an imported position might be ahead of the imported rows. */
  private static boolean isSourceState(EvidenceRecord record) {
    return record.getKey().startsWith(SystemKeys.SOURCE_PREFIX)
        || record.getKey().startsWith(SourceKeys.OWNER_PREFIX);
  }

  /** An import would make an expiring record permanent, and its dependents VALID without a feed. */
  private boolean isPermanent(EvidenceRecord record) {
    expiringCount += record.hasTtlRemainingMs() ? 1 : 0;
    return !record.hasTtlRemainingMs();
  }

  private <T> long copyRecords(Iterator<T> records, RecordWriter<T> writer) throws IOException {
    Progress progress = new Progress(this::printDiagnostic);
    long recordCount = 0;
    while (records.hasNext()) {
      writer.writeRecord(records.next());
      long count = ++recordCount;
      progress.report(() -> "exported " + Text.formatCount(count) + " records");
    }
    return recordCount;
  }
}
