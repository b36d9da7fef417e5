package dev.factd.simulation.oracle;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.factd.protocol.Change;
import dev.factd.protocol.StagedChanges;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import java.util.HashMap;
import java.util.Map;

/** Lets the oracle check a staged write as one ordinary write that has all of its changes. */
final class StageParts {
  private final Map<String, ByteString> partsByKey = new HashMap<>();

  /** Returns {@code request} with its staged changes, and without the puts of parts. */
  WriteRequest expandWrite(WriteRequest request) {
    WriteRequest.Builder expanded = request.toBuilder().clearChanges();
    ByteString bytes = ByteString.EMPTY;
    for (int index = 0; index < request.getStage().getPartCount(); index++) {
      ByteString part = partsByKey.get(SystemKeys.getStageKey(request.getStage().getId(), index));
      if (part == null) {
        return request;
      }
      bytes = bytes.concat(part);
    }
    try {
      expanded.addAllChanges(StagedChanges.parseFrom(bytes).getChangesList());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("undecodable stage of " + request, e);
    }
    for (Change change : request.getChangesList()) {
      if (change.getPut().getKey().startsWith(SystemKeys.STAGE_PREFIX)) {
        partsByKey.put(change.getPut().getKey(), change.getPut().getValue());
      } else {
        expanded.addChanges(change);
      }
    }
    return expanded.build();
  }
}
