package dev.factd.core.repair.input;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.InputRef;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.SystemKeys;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the read of an absent key depends on if a source owns it: the key, and the guard record of
 * each owned prefix. A snapshot makes the readers of its rows stale by rewriting these, but it
 * cannot list the absent keys that were read.
 *
 * @param newestRevision the highest version in {@code closure}
 */
record SourceAbsence(Closure closure, long newestRevision) {
  /**
   * Returns null unless a source owns {@code input}. Check for a guard after this call, since the
   * closure may have the version of one.
   */
  static @Nullable SourceAbsence readGuards(EvidenceTable evidence, InputRef input) {
    List<Map.Entry<String, String>> owners =
        evidence.getSystemRecords().listOwners(input.getKeyText());
    if (owners.isEmpty()) {
      return null;
    }
    ClosureBuilder builder = new ClosureBuilder();
    builder.addEvidence(input);
    long newestRevision = input.getVersion();
    long absentVersion = evidence.getAbsentVersion();
    for (Map.Entry<String, String> owner : owners) {
      long hash = KeyHash.of(KeyHash.EVIDENCE, SystemKeys.getGuardKey(owner.getKey()));
      long version = Math.max(absentVersion, evidence.getVersion(hash));
      builder.addAbsentEntry(hash, version);
      newestRevision = Math.max(newestRevision, version);
    }
    return new SourceAbsence(builder.takeClosure(), newestRevision);
  }
}
