package dev.factd.source;

import static dev.factd.source.SourceException.require;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Condition;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;

/**
 * Makes the source the owner of its tables' prefixes. The nodes then refuse other writes to them,
 * and the claim of a prefix that overlaps one.
 */
public final class PrefixClaims {
  private static final JsonMapper MAPPER = new JsonMapper();

  /** No record has it. */
  private static final long UNMATCHABLE_VERSION = 1;

  private final FactdClient client;
  private final SourceConfig config;
  private final FencedWriter writer;
  private boolean mayReplaceRecords;

  /** Without {@code mayReplaceRecords}, a prefix that is new to the source must be empty. */
  PrefixClaims(
      FactdClient client, SourceConfig config, FencedWriter writer, boolean mayReplaceRecords) {
    this.client = client;
    this.config = config;
    this.writer = writer;
    this.mayReplaceRecords = mayReplaceRecords;
  }

  /** Returns the prefixes that {@code source} owns. */
  public static List<String> readPrefixes(FactdClient client, String source) throws IOException {
    EvidenceRecord record = client.get(SourceKeys.getSourcePrefixesKey(source));
    return record.getVersion() == 0
        ? List.of()
        : List.of(MAPPER.readValue(record.getValue().newInput(), String[].class));
  }

  /** Claims the source and its prefixes in one write, so a refused instance fences no other. */
  void claimSource(Database database, List<SourceTable> tables) throws IOException, SQLException {
    List<String> stored = readPrefixes(client, config.name);
    List<String> prefixes = config.listPrefixes();
    ChangeSet claims = createChanges(stored, prefixes);
    EvidenceRecord state = client.get(SystemKeys.getSourceStateKey(config.name));
    // A source without a state owns nothing. The removal by release 0.6.0 leaves its list behind.
    List<String> owned = state.getVersion() == 0 ? List.of() : stored;
    List<String> mirrored = owned;
    if (owned.isEmpty()) {
      Schema schema = SourceState.decodeRecord(state).schema();
      mirrored = LegacyPrefixes.findPrefixes(database, config, tables, schema);
    }
    if (mayReplaceRecords || mirrored.containsAll(prefixes)) {
      writer.claimSource(claims);
    } else {
      checkOtherOwners(claims);
      checkOtherRecords(mirrored);
      writer.claimSource(claims);
      try {
        // A client may have written during the first scan.
        checkOtherRecords(mirrored);
      } catch (SourceException e) {
        writer.claimSource(createChanges(prefixes, owned));
        throw e;
      }
    }
    mayReplaceRecords = true;
  }

  private ChangeSet createChanges(List<String> oldPrefixes, List<String> newPrefixes)
      throws IOException {
    ChangeSet changes = new ChangeSet();
    oldPrefixes.forEach(prefix -> changes.setValue(SourceKeys.getOwnerKey(prefix), null));
    ByteString owner = ByteString.copyFromUtf8(config.name);
    newPrefixes.forEach(prefix -> changes.setValue(SourceKeys.getOwnerKey(prefix), owner));
    changes.setValue(
        SourceKeys.getSourcePrefixesKey(config.name),
        ByteString.copyFrom(MAPPER.writeValueAsBytes(newPrefixes)));
    return changes;
  }

  /**
   * A node refuses an overlap before it tests the condition, which keeps the write from applying.
   */
  private void checkOtherOwners(ChangeSet claims) {
    client.write(
        WriteRequest.newBuilder()
            .addAllChanges(claims.getChanges())
            .addConditions(
                Condition.newBuilder()
                    .setKey(SystemKeys.getSourceStateKey(config.name))
                    .setVersion(UNMATCHABLE_VERSION))
            .build());
  }

  private void checkOtherRecords(List<String> ownedPrefixes) {
    List<String> prefixes = config.listPrefixes();
    for (Iterator<EvidenceRecord> records = PrefixReload.scanPrefixes(client, prefixes);
        records.hasNext(); ) {
      String key = records.next().getKey();
      String prefix = PrefixReload.findPrefix(prefixes, key);
      require(
          prefix == null || PrefixReload.findPrefix(ownedPrefixes, key) != null,
          "the prefix '%s' has records that source %s does not own, such as '%s'. Choose another"
              + " prefix, or start the source once with --snapshot, which replaces them all",
          prefix,
          config.name,
          key);
    }
  }
}
