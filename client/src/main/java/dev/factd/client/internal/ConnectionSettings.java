package dev.factd.client.internal;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of the client's options that the connections need. */
public interface ConnectionSettings {
  List<String> endpoints();

  boolean isPinned();

  @Nullable Path caFile();

  @Nullable String token();

  int receiveBufferBytes();

  long minEpoch();

  String zone();
}
