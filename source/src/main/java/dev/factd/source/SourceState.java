package dev.factd.source;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.ByteString;
import dev.factd.protocol.EvidenceRecord;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The source's record in factd that names the instance that may write, and what its LSN refers to.
 *
 * @param generation increases with each instance. It is a revision, which a restore of factd does
 *     not lower.
 * @param timeline the system identifier, timeline and database of the server
 * @param schema as of the last snapshot
 */
record SourceState(String instance, long generation, String timeline, Schema schema) {
  private static final JsonMapper MAPPER = new JsonMapper();

  static SourceState decodeRecord(EvidenceRecord record) {
    if (record.getVersion() == 0) {
      return new SourceState("", 0, "", Schema.NONE);
    }
    try {
      return MAPPER.readValue(record.getValue().newInput(), SourceState.class);
    } catch (IOException _) {
      throw new SourceException(
          "record "
              + record.getKey()
              + " is not the state of a source. Delete it, and start the source with --snapshot");
    }
  }

  ByteString encode() {
    try {
      return ByteString.copyFrom(MAPPER.writeValueAsBytes(this));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  SourceState withOrigin(String newTimeline, Schema newSchema) {
    return new SourceState(instance, generation, newTimeline, newSchema);
  }
}
