package dev.factd.core.inspect;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.RequestException;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.SegmentStore;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.FunctionHistory;
import dev.factd.core.root.RootRecord;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.FactAnnotations;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.Limits;
import dev.factd.protocol.StaleCause;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.VersionedKey;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adds the transitive evidence and the stale causes of one commit to its explanation. The shard
 * loop creates it, and any one thread may then use it.
 */
final class ClosureExplainer {
  // Leaves capacity for the peer message around it.
  private static final int MAX_RESPONSE_BYTES = Limits.MAX_MESSAGE_BYTES - (1 << 20);
  private static final int MAX_SMALL_ENTRY_COUNT = 4096;
  private static final int CANCELLATION_CHECK_INTERVAL = 4096;

  // The heap for an entry of the merged closure, and for a message beside its encoded size.
  private static final int ENTRY_HEAP_BYTES = 48;
  private static final int MESSAGE_HEAP_BYTES = 88;

  private final EvidenceTable evidence;
  private final SegmentStore segments;
  private final ExplainResponse.Builder response;
  private final Cancellation cancellation;
  private final long maxHeapBytes;
  private final Closure closure;
  private final FactAnnotations annotations;
  private final boolean hasStaleMark;
  private final Long2ObjectOpenHashMap<String> names = new Long2ObjectOpenHashMap<>();
  private final List<VersionedKey> evidenceKeys = new ArrayList<>();
  // Several buckets of a function may have had the same change.
  private final Set<StaleCause> causes = new LinkedHashSet<>();
  private long visitedEntryCount;
  private long distinctEntryCount;
  private long evidenceCount;
  private long messageBytes;

  ClosureExplainer(
      EvidenceTable evidence,
      SegmentStore segments,
      FactRecord record,
      ExplainResponse.Builder response,
      Cancellation cancellation,
      long maxHeapBytes) {
    this.evidence = evidence;
    this.segments = segments;
    this.response = response;
    this.cancellation = cancellation;
    this.maxHeapBytes = maxHeapBytes;
    closure = new ClosureBuilder().expandClosure(record);
    annotations = record.getAnnotations();
    hasStaleMark = record.hasStaleMark();
    names.put(record.getHash(), record.getKeyText());
    for (InputRef input : record.getInputs()) {
      names.put(input.getHash(), input.getKeyText());
      response.addDirectInputs(input.toVersionedKey());
      if (input.isAbsent()) {
        // See SourceAbsence.
        for (var owner : evidence.getSystemRecords().listOwners(input.getKeyText())) {
          String guardKey = SystemKeys.getGuardKey(owner.getKey());
          names.put(KeyHash.of(KeyHash.EVIDENCE, guardKey), guardKey);
        }
      }
    }
  }

  /** Whether {@link #buildResponse} is short enough for the shard loop. */
  boolean isSmall() {
    LongSet visitedIds = new LongOpenHashSet();
    long[] entryCount = {closure.getEntryCount()};
    segments.visitSegments(
        closure,
        id -> entryCount[0] <= MAX_SMALL_ENTRY_COUNT && visitedIds.add(id),
        (_, encoding) -> entryCount[0] += 1 + new Closure(encoding, 0).getEntryCount());
    return entryCount[0] <= MAX_SMALL_ENTRY_COUNT;
  }

  /**
   * Throws FAILED_PRECONDITION if the response is too large. Throws UNAVAILABLE if a later commit
   * has dropped a segment, the node is loading a snapshot of the evidence, or the call is
   * cancelled.
   */
  ExplainResponse buildResponse() {
    Closure merged = mergeSegments();
    ByteReader versions = merged.readVersions();
    for (int index = 0; index < merged.getEntryCount(); index++) {
      if (index % CANCELLATION_CHECK_INTERVAL == 0) {
        checkLimits();
      }
      addEntry(merged.getHash(index), versions.readVarint());
    }
    evidenceKeys.sort(Comparator.comparing(VersionedKey::getKey));
    ExplainResponse built =
        response.addAllTransitiveEvidence(evidenceKeys).addAllStaleCauses(causes).build();
    messageBytes = built.getSerializedSize();
    checkLimits();
    return built;
  }

  private Closure mergeSegments() {
    checkLimits();
    ClosureBuilder builder = new ClosureBuilder();
    builder.addClosure(closure);
    boolean hasAllSegments =
        segments.visitSegments(
            closure,
            new LongOpenHashSet()::add,
            (_, encoding) -> {
              Closure segment = new Closure(encoding, 0);
              builder.addClosure(segment);
              visitedEntryCount += segment.getEntryCount();
              // Segments may overlap, and counting removes the duplicates.
              if (visitedEntryCount > Math.max(MAX_SMALL_ENTRY_COUNT, distinctEntryCount)) {
                visitedEntryCount = 0;
                countEntries(builder);
                checkLimits();
              }
            });
    if (!hasAllSegments) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_UNAVAILABLE, "the fact has changed during its explanation");
    }
    countEntries(builder);
    return builder.takeClosure();
  }

  private void countEntries(ClosureBuilder builder) {
    distinctEntryCount = builder.getEntryCount();
    evidenceCount = builder.countEvidenceAndSegments() - (long) builder.getSegmentCount();
  }

  private void checkLimits() {
    if (cancellation.isCancelled()) {
      throw new RequestException(ErrorCode.ERROR_CODE_UNAVAILABLE, "the explanation was cancelled");
    }
    long heapBytes =
        distinctEntryCount * ENTRY_HEAP_BYTES
            + (long) (evidenceKeys.size() + causes.size()) * MESSAGE_HEAP_BYTES
            + messageBytes;
    if (messageBytes > MAX_RESPONSE_BYTES || heapBytes > maxHeapBytes) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          "the explanation has at least "
              + evidenceCount
              + " evidence records; the limit is "
              + (messageBytes > MAX_RESPONSE_BYTES
                  ? MAX_RESPONSE_BYTES + " bytes"
                  : maxHeapBytes + " bytes of the node's heap")
              + ". Explain the fact's inputs");
    }
  }

  private void addEntry(long hash, long encodedVersion) {
    long usedVersion = Closure.decodeVersion(encodedVersion);
    long publicVersion = Closure.isAbsent(encodedVersion) ? 0 : usedVersion;
    RootRecord row = evidence.getRecord(hash);
    int kind = KeyHash.getKind(hash);
    String name =
        row != null
            ? row.key().toStringUtf8()
            : names.getOrDefault(hash, "#" + Long.toHexString(hash));
    if (kind == KeyHash.EVIDENCE) {
      evidenceKeys.add(VersionedKey.newBuilder().setKey(name).setVersion(publicVersion).build());
      messageBytes += evidenceKeys.getLast().getSerializedSize();
    }
    if (response.getStatus() == FactStatus.FACT_STATUS_VALID) {
      return; // Any newer version follows the status.
    }
    long sweptVersion =
        hash == annotations.getSweptKeyHash() ? annotations.getSweptKeyVersion() : 0;
    long currentVersion = row == null ? sweptVersion : row.version();
    boolean wasDropped =
        kind == KeyHash.EVIDENCE && row == null && publicVersion > 0 && hasStaleMark;
    if (kind == KeyHash.FUNCTION) {
      addFunctionCause(name, row, hash, usedVersion);
    } else if (currentVersion > usedVersion || wasDropped) {
      addCause(kind, name, publicVersion, currentVersion);
    }
  }

  private void addFunctionCause(
      String name, @Nullable RootRecord row, long entryHash, long usedRevision) {
    long revision =
        evidence.getDeployment(entryHash).getRevision(evidence.getEntryBucket(entryHash));
    if (row != null && revision > usedRevision) {
      addCause(
          KeyHash.FUNCTION,
          name,
          FunctionHistory.getVersionAt(row, usedRevision),
          FunctionHistory.getVersionAt(row, revision));
    }
  }

  private void addCause(int kind, String name, long usedVersion, long currentVersion) {
    StaleCause cause =
        StaleCause.newBuilder()
            .setKindValue(kind)
            .setKey(name)
            .setUsedVersion(usedVersion)
            .setCurrentVersion(currentVersion)
            .build();
    messageBytes += causes.add(cause) ? cause.getSerializedSize() : 0;
  }
}
