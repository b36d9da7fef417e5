package dev.factd.core.inspect;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.InputRef;
import dev.factd.core.log.LeaderLog;
import dev.factd.core.log.LogReservation;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.Pages;
import dev.factd.protocol.FactGroup;
import dev.factd.protocol.FactGroups;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListFactsResponse;
import dev.factd.protocol.ListedFact;
import dev.factd.protocol.RepairState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Answers one page of a listing from one shard. Cursors are hash tags. Runs on the shard loop. */
final class FactLister {
  private static final int CANDIDATE_COUNT = 4096;
  private static final int MAX_WAITS_FOR_COUNT = 8;

  // Counts toward a page's size for each record that is read, which bounds the time of a page.
  private static final int RECORD_COST_BYTES = 2048;

  private static final int SEARCHED_ENTRY_COST_BYTES = 32;

  // A listing of a key with this many candidates scans the table instead of sorting them.
  private static final int MAX_SORTED_TAG_COUNT = 1 << 17;

  private static final Pattern INHERITED_FAILURE_PREFIX = Pattern.compile("^input .+? failed: ");

  private final EvidenceTable evidence;
  private final FactStore store;
  private final LeaderLog log;
  private final RepairView repairs;

  // The candidates for the dependents of a key, as ascending unsigned tags. They serve a listing
  // only if they were collected after it began, so each first page discards them. They are null if
  // they are too many.
  private long dependencyHash;
  private long @Nullable [] dependentTags;

  FactLister(EvidenceTable evidence, FactStore store, LeaderLog log, RepairView repairs) {
    this.evidence = evidence;
    this.store = store;
    this.log = log;
    this.repairs = repairs;
  }

  ListFactsResponse listPage(ListFactsRequest request) {
    LongArrayList hashes = new LongArrayList();
    long keyHash = request.hasDependsOn() ? InputRef.of(request.getDependsOn()).getHash() : 0;
    if (request.getCursor() == 0 && keyHash == dependencyHash) {
      dependencyHash = 0;
    }
    // While the leader builds its reverse index, every record is a candidate.
    long[] tags =
        keyHash != 0 && repairs.hasProcessedRevision(0) && !repairs.hasUnloggedRuns()
            ? findDependentTags(keyHash)
            : null;
    long pageEnd =
        tags != null
            ? collectDependents(tags, request.getCursor(), hashes)
            : store.getTable().collectPage(request.getCursor(), CANDIDATE_COUNT, hashes);
    if (!matchesStatus(request, FactStatus.FACT_STATUS_VALID)
        && repairs.hasProcessedRevision(evidence.getRevision())) {
      if (repairs.getRepairCount() == 0 && log.getPendingCount() == 0) {
        return ListFactsResponse.getDefaultInstance();
      }
      // A repair ends when its commit is written, but the fact is STALE until that has applied.
      hashes.removeIf((long hash) -> repairs.findRepair(hash) == null && !log.isPending(hash));
    }
    StepBudget budget = StepBudget.createUnlimited();
    DependencyMatcher matcher =
        new DependencyMatcher(
            store.getSegments(),
            repairs,
            hash -> hash == keyHash,
            (hash, _) -> hash == keyHash,
            new long[] {keyHash},
            budget);
    Function<FactRecord, Dependence> filter =
        record -> {
          if (!matchesNames(request, record) || record.getHash() == keyHash) {
            return Dependence.INDEPENDENT;
          }
          return keyHash == 0 ? Dependence.DEPENDENT : matchDependent(matcher, record);
        };
    ListFactsResponse.Builder page = ListFactsResponse.newBuilder();
    page.setNextCursor(
        Pages.visitPage(
            hashes,
            pageEnd,
            hash -> {
              budget.startStep();
              int byteCount = RECORD_COST_BYTES + addFact(hash, filter, request, page);
              return Ints.saturatedCast(
                  byteCount + SEARCHED_ENTRY_COST_BYTES * budget.getSpentCount());
            }));
    FactGroups groups = new FactGroups();
    page.getFactsList().forEach(fact -> groups.addGroup(createGroup(fact)));
    return (request.getOmitFacts() ? page.clearFacts() : page)
        .addAllGroups(groups.getGroups())
        .build();
  }

  private static boolean matchesNames(ListFactsRequest request, FactRecord record) {
    return record.getKeyText().startsWith(request.getPrefix())
        && (request.getFunction().isEmpty() || request.getFunction().equals(record.getFunction()));
  }

  /** A commit is the authority on the dependencies of a fact that has a value. */
  private Dependence matchDependent(DependencyMatcher matcher, FactRecord record) {
    Dependence dependence = matcher.matchFact(record);
    FactRecord latest = log.isPending(record.getHash()) ? log.getLatest(record.getHash()) : null;
    if (latest != null && !record.hasValue()) {
      // The pending write has ended the task, and with it the record of its runs.
      dependence = dependence.or(matcher.matchFact(latest));
    }
    return dependence == Dependence.UNLOGGED
            || (dependence == Dependence.UNKNOWN && record.hasValue())
        ? Dependence.INDEPENDENT
        : dependence;
  }

  private long @Nullable [] findDependentTags(long keyHash) {
    if (keyHash != dependencyHash) {
      dependencyHash = keyHash;
      IntArrayList tags = repairs.findDependentTags(keyHash, MAX_SORTED_TAG_COUNT);
      repairs.copyRunHashes().forEach(hash -> tags.add(KeyHash.getTag(hash)));
      dependentTags =
          tags.size() >= MAX_SORTED_TAG_COUNT
              ? null
              : tags.intStream().mapToLong(Integer::toUnsignedLong).sorted().toArray();
    }
    return dependentTags;
  }

  private long collectDependents(long[] dependentTags, long cursor, LongArrayList output) {
    int index = Arrays.binarySearch(dependentTags, cursor);
    index = index < 0 ? -index - 1 : index;
    for (long previousTag = -1;
        index < dependentTags.length;
        previousTag = dependentTags[index++]) {
      if (dependentTags[index] != previousTag) {
        if (output.size() >= Pages.PAGE_SIZE) {
          return dependentTags[index];
        }
        store.getTable().collectByTag((int) dependentTags[index], output);
      }
    }
    return 0;
  }

  private static boolean matchesStatus(ListFactsRequest request, FactStatus status) {
    return request.getStatusesCount() == 0 || request.getStatusesList().contains(status);
  }

  /** Returns the number of bytes that it added to {@code page}. */
  private int addFact(
      long hash,
      Function<FactRecord, Dependence> filter,
      ListFactsRequest request,
      ListFactsResponse.Builder page) {
    repairs.applyDefinitionChange(hash, log.reserveWithin(LogReservation.OtherLimit.ROOT_ROW));
    FactRecord record = store.get(hash);
    if (record == null || (log.isPending(hash) && log.getLatest(hash) == null)) {
      return 0;
    }
    Dependence dependence = filter.apply(record);
    if (dependence == Dependence.INDEPENDENT) {
      return 0;
    }
    ListedFact fact =
        describeFact(record).setIsDependenceUnknown(dependence == Dependence.UNKNOWN).build();
    if (!matchesStatus(request, fact.getStatus())) {
      return 0;
    }
    page.addFacts(fact);
    return fact.getSerializedSize();
  }

  private ListedFact.Builder describeFact(FactRecord record) {
    ListedFact.Builder fact =
        ListedFact.newBuilder()
            .setKeyBytes(record.getKey())
            .setFunction(record.getFunction())
            .setVersion(record.getVersion());
    if (store.isCurrent(record)) {
      return fact.setStatus(FactStatus.FACT_STATUS_VALID);
    }
    fact.setStatus(FactStatus.FACT_STATUS_STALE).setRepairState(RepairState.REPAIR_STATE_QUEUED);
    RepairView.Repair repair = repairs.findRepair(record.getHash());
    if (repair != null) {
      fact.setRepairState(repair.state())
          .addAllWaitsFor(Iterables.limit(repair.waitsFor(), MAX_WAITS_FOR_COUNT));
      // A fact is FAILED only once its withdrawal has applied, so that it has that version.
      if (repair.failure() != null && !record.hasValue()) {
        fact.setStatus(FactStatus.FACT_STATUS_FAILED).setFailureMessage(repair.failure());
      }
    }
    return fact;
  }

  private static FactGroup createGroup(ListedFact fact) {
    FactGroup.Builder group =
        FactGroup.newBuilder()
            .setFunction(fact.getFunction())
            .setStatus(fact.getStatus())
            .setCount(1)
            .setIsDependenceUnknown(fact.getIsDependenceUnknown())
            .setExampleKey(fact.getKey());
    if (fact.getStatus() == FactStatus.FACT_STATUS_FAILED) {
      return group
          .setCause(INHERITED_FAILURE_PREFIX.matcher(fact.getFailureMessage()).replaceFirst(""))
          .build();
    }
    return group
        .setRepairState(fact.getRepairState())
        .setCause(
            switch (fact.getRepairState()) {
              case REPAIR_STATE_NO_WORKER, REPAIR_STATE_INPUT_UNDEFINED, REPAIR_STATE_OUTBOX_FULL ->
                  String.join(", ", fact.getWaitsForList());
              default -> "";
            })
        .build();
  }
}
