package dev.factd.core.root;

import dev.factd.core.wire.RootEntry;
import java.util.List;

/** A root entry. {@code header} has all its fields except the writes. */
record DecodedEntry(RootEntry header, List<FlatWrite> writes) {
  static DecodedEntry of(RootEntry entry) {
    return new DecodedEntry(
        entry.toBuilder().clearWrites().build(),
        entry.getWritesList().stream().map(FlatWrite::of).toList());
  }
}
