package dev.factd.cli.transfer;

import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.Text;
import dev.factd.cli.transfer.ImportRecord.DefinitionRow;
import dev.factd.cli.transfer.ImportRecord.EvidenceRow;
import dev.factd.client.FactdClient;
import dev.factd.client.PermanentException;
import dev.factd.client.UnknownOutcomeException;
import dev.factd.protocol.Change;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/**
 * Stores batches of records, and skips those that the cluster already has. So repeating an
 * interrupted import needs no checkpoint, and makes no fact stale. Thread-safe.
 */
final class BatchWriter {
  private final FactdClient client;
  private final boolean isRedefining;
  private final LongAdder writtenCount = new LongAdder();
  private final LongAdder processedCount = new LongAdder();
  private volatile boolean hasUnknownOutcome;

  BatchWriter(FactdClient client, boolean isRedefining) {
    this.client = client;
    this.isRedefining = isRedefining;
  }

  long getWrittenCount() {
    return writtenCount.sum();
  }

  boolean mayHaveWritten() {
    return hasUnknownOutcome || getWrittenCount() > 0;
  }

  long getProcessedCount() {
    return processedCount.sum();
  }

  void writeBatch(List<ImportRecord> batch) {
    List<EvidenceRow> evidence = new ArrayList<>();
    List<DefinitionRow> definitions = new ArrayList<>();
    for (ImportRecord record : batch) {
      switch (record) {
        case EvidenceRow row -> evidence.add(row);
        case DefinitionRow row -> definitions.add(row);
      }
    }
    try {
      if (!evidence.isEmpty()) {
        writeEvidence(evidence);
      }
      if (!definitions.isEmpty()) {
        writeDefinitions(definitions);
      }
    } catch (UnknownOutcomeException e) {
      hasUnknownOutcome = true;
      throw e;
    }
    processedCount.add(batch.size());
  }

  private void writeEvidence(List<EvidenceRow> rows) {
    List<EvidenceRecord> stored;
    try {
      stored = client.getAll(rows.stream().map(EvidenceRow::getKey).toList()).getRecordsList();
    } catch (PermanentException e) {
      if (rows.size() == 1) {
        throw e;
      }
      // The stored values may together exceed the size limit of a response.
      writeEvidence(rows.subList(0, rows.size() / 2));
      writeEvidence(rows.subList(rows.size() / 2, rows.size()));
      return;
    }
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < rows.size(); i++) {
      EvidenceRecord record = stored.get(i);
      if (record.getVersion() == 0
          || record.hasTtlRemainingMs()
          || !record.getValue().equals(rows.get(i).put().getValue())) {
        changes.add(Change.newBuilder().setPut(rows.get(i).put()).build());
      }
    }
    writeChanges(changes);
  }

  private void writeDefinitions(List<DefinitionRow> rows) {
    DefineResponse response =
        client.defineAll(rows.stream().map(DefinitionRow::definition).toList());
    writtenCount.add(response.getCreatedCount());
    Set<String> conflictingKeys = Set.copyOf(response.getConflictingKeysList());
    List<Change> changes = new ArrayList<>();
    for (DefinitionRow row : rows) {
      if (!conflictingKeys.contains(row.getKey())) {
        continue;
      }
      if (!isRedefining) {
        throw new CommandException(
            ExitStatus.CONFLICT,
            "line %s: %s has another function or other parameters. --redefine replaces them."
                .formatted(row.lineNumber(), Text.escapeControls(row.getKey())));
      }
      changes.add(Change.newBuilder().setRedefineFact(row.definition()).build());
    }
    writeChanges(changes);
  }

  private void writeChanges(List<Change> changes) {
    if (!changes.isEmpty()) {
      client.write(WriteRequest.newBuilder().addAllChanges(changes).setMaxHoldMs(0).build());
      writtenCount.add(changes.size());
    }
  }
}
