package dev.factd.cli.common;

import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.server.http.ProtoJson;
import java.util.LinkedHashMap;
import java.util.Map;

/** Formats a lookup result. Only a VALID result has a value. */
public final class LookupFormat {
  private LookupFormat() {}

  public static String formatText(String key, LookupResult result) {
    StringBuilder line = new StringBuilder(Text.escapeControls(key));
    line.append("  ").append(ProtoJson.formatEnum(result.getStatus().getValueDescriptor()));
    if (result.getVersion() > 0) {
      line.append("  version ").append(result.getVersion());
    }
    if (result.getStatus() == FactStatus.FACT_STATUS_VALID) {
      line.append("  ").append(Text.formatBytes(result.getValue()));
    }
    if (result.hasStaleAgeMs()) {
      line.append("  outdated for ").append(Text.formatSeconds(result.getStaleAgeMs()));
    }
    if (result.hasStaleValue()) {
      line.append("  stale value: ").append(Text.formatBytes(result.getStaleValue()));
    }
    if (!result.getMessage().isEmpty()) {
      line.append("  (").append(Text.escapeControls(result.getMessage())).append(')');
    }
    return line.toString();
  }

  public static Map<String, Object> toJsonObject(String key, LookupResult result) {
    Map<String, Object> object = new LinkedHashMap<>();
    object.put("key", key);
    object.putAll(ProtoJson.toObject(result));
    return object;
  }
}
