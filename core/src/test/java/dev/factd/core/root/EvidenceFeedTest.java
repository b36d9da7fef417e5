package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.testing.GcFinalization;
import com.google.protobuf.ByteString;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.memory.MemoryReports;
import dev.factd.core.wire.FeedEntry;
import dev.factd.core.wire.MemoryLimit;
import dev.factd.core.wire.MemoryReport;
import dev.factd.core.wire.RootEntry;
import dev.factd.core.wire.Sync;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EvidenceFeedTest {
  private static final int ENTRY_COUNT = 20;

  @Test
  void retainsOnlyThePayloadsOfAppliedEntries() {
    List<WeakReference<DecodedEntry>> appliedEntries = new ArrayList<>();
    EvidenceFeed feed =
        new EvidenceFeed(
            0,
            new RootState(new EvidenceTable()),
            new StoppedLoop(),
            new HeapBudgets(),
            (revision, entry) -> {
              assertThat(RootEntries.encodeEntry(entry.header(), entry.writes()))
                  .isEqualTo(createEntry(revision).toByteArray());
              appliedEntries.add(new WeakReference<>(entry));
            });

    for (long revision = 1; revision <= ENTRY_COUNT; revision++) {
      feed.receiveEntry(
          FeedEntry.newBuilder()
              .setRevision(revision)
              .setPayload(createEntry(revision).toByteString())
              .build());
    }
    feed.updateVoters(ENTRY_COUNT, List.of(0));
    feed.applyStableEntries();

    assertThat(appliedEntries).hasSize(ENTRY_COUNT);
    appliedEntries.forEach(GcFinalization::awaitClear);
    Sync.Builder sync = Sync.newBuilder();
    feed.fillSync(1, sync, false);
    assertThat(sync.getEntriesCount()).isEqualTo(ENTRY_COUNT);
  }

  /** The 12 MiB of entries are 1/32 of 384 MiB. */
  @ParameterizedTest
  @CsvSource({"256, false", "512, true"})
  void retainedEntriesTakeAShareOfTheHeap(long heapMib, boolean retainsFirstEntry) {
    MemoryReport.Builder report = MemoryReport.newBuilder();
    report.addLimitsBuilder().setKind(MemoryLimit.Kind.KIND_HEAP).setLimitBytes(heapMib << 20);
    MemoryReports reports = new MemoryReports();
    reports.recordReport(0, report.build(), true);
    MemoryAdmission admission = new MemoryAdmission();
    admission.update(reports, 1);
    StoppedLoop loop = new StoppedLoop();
    EvidenceFeed feed =
        new EvidenceFeed(
            0, new RootState(new EvidenceTable()), loop, admission.getBudgets(), (_, _) -> {});
    RootEntry.Builder entry = RootEntry.newBuilder();
    entry
        .addWritesBuilder()
        .getRequestBuilder()
        .addChangesBuilder()
        .getPutBuilder()
        .setValue(ByteString.copyFrom(new byte[4096]));
    ByteString payload = entry.build().toByteString();

    for (long revision = 1; revision <= 3072; revision++) {
      feed.receiveEntry(FeedEntry.newBuilder().setRevision(revision).setPayload(payload).build());
    }

    // During a burst, the entries are left to the log.
    Sync.Builder sync = Sync.newBuilder();
    feed.fillSync(1, sync, false);
    assertThat(sync.getEntriesCount()).isZero();

    loop.timeNanos += TimeUnit.MILLISECONDS.toNanos(11);
    feed.fillSync(1, sync, false);
    assertThat(sync.getEntriesCount() > 0).isEqualTo(retainsFirstEntry);
  }

  @Test
  void epochOfAnotherNodeMakesNoEntryStable() {
    List<Long> appliedRevisions = new ArrayList<>();
    EvidenceFeed feed = createFeed(3, appliedRevisions);
    feed.receiveEntry(
        FeedEntry.newBuilder().setRevision(1).setPayload(createEntry(1).toByteString()).build());
    feed.updateVoters(1, List.of(0, 1, 2));

    feed.learnStableRevision(1_000_000);
    for (int voterId : List.of(0, 1)) {
      feed.receiveSync(voterId, Sync.newBuilder().setReceivedRevision(1_000_000).build());
    }
    feed.applyStableEntries();
    assertThat(appliedRevisions).isEmpty();

    feed.learnStableRevision(2);
    feed.applyStableEntries();
    assertThat(appliedRevisions).containsExactly(1L);
  }

  @Test
  void entryFromAPeerNeedsAMajorityOfTheVotersThatCameWithIt() {
    List<Long> appliedRevisions = new ArrayList<>();
    EvidenceFeed feed = createFeed(2, appliedRevisions);
    Sync.Builder sync = Sync.newBuilder().setReceivedRevision(9);
    sync.addAllCommittedVoters(List.of(0, 1)).addEntriesBuilder().setRevision(9);

    feed.receiveSync(0, sync.build());
    feed.updateVoters(3, List.of(0, 1, 2));
    feed.applyStableEntries();
    assertThat(appliedRevisions).isEmpty();

    feed.receiveSync(1, Sync.newBuilder().setReceivedRevision(9).build());
    feed.applyStableEntries();
    assertThat(appliedRevisions).containsExactly(9L);
  }

  /** One copy of 7 MiB takes 6 s at 10 Mbit/s, so no acknowledgement can arrive earlier. */
  @Test
  void largeEntryIsNotSentWhileTheLogCarriesItOnASlowLink() {
    StoppedLoop loop = new StoppedLoop();
    EvidenceFeed feed =
        new EvidenceFeed(
            0, new RootState(new EvidenceTable()), loop, new HeapBudgets(), (_, _) -> {});
    RootEntry.Builder entry = RootEntry.newBuilder();
    entry
        .addWritesBuilder()
        .getRequestBuilder()
        .addChangesBuilder()
        .getPutBuilder()
        .setValue(ByteString.copyFrom(new byte[7 << 20]));
    feed.receiveEntry(
        FeedEntry.newBuilder().setRevision(1).setPayload(entry.build().toByteString()).build());

    Sync.Builder sync = Sync.newBuilder();
    for (; loop.timeNanos < 6_000_000_000L; loop.timeNanos += 100_000_000) {
      feed.fillSync(1, sync, true);
    }

    assertThat(sync.getEntriesList()).isEmpty();
  }

  private static EvidenceFeed createFeed(int nodeId, List<Long> appliedRevisions) {
    return new EvidenceFeed(
        nodeId,
        new RootState(new EvidenceTable()),
        new StoppedLoop(),
        new HeapBudgets(),
        (revision, _) -> appliedRevisions.add(revision));
  }

  private static RootEntry createEntry(long revision) {
    RootEntry.Builder entry = RootEntry.newBuilder();
    entry.addWritesBuilder().getRequestBuilder().addChangesBuilder().setDeleteFact("" + revision);
    return entry.build();
  }
}
