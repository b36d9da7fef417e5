package dev.factd.core.node;

import dev.factd.core.api.EventLoop;
import dev.factd.core.api.MemoryUsage;
import dev.factd.core.api.RequestException;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.RootRecord;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.MemoryShortage;
import dev.factd.protocol.Change;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Put;
import dev.factd.protocol.WriteRequest;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;

/**
 * Refuses requests that add data while any node reports a memory shortage. A replica must apply
 * whatever is logged, so only the node that receives a request can refuse it. Thread-safe.
 */
final class MemoryLimits {
  // Covers a restart, during which the node is as full as before.
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);
  private static final int MAX_CRITICAL_TOMBSTONE_COUNT = 4 * Limits.MAX_BATCH_COUNT;

  private record Report(MemoryShortage shortage, long receivedNanos) {}

  private final EventLoop loop;
  private final EvidenceTable evidence;
  private final Map<Integer, Report> reports = new ConcurrentSkipListMap<>();

  MemoryLimits(EventLoop loop, EvidenceTable evidence) {
    this.loop = loop;
    this.evidence = evidence;
  }

  /** {@code shortage} is the default instance if the node has none. Runs on the node loop. */
  void recordShortage(int nodeId, MemoryShortage shortage) {
    long now = loop.getNanoTime();
    reports.values().removeIf(report -> now - report.receivedNanos() > REPORT_TIMEOUT_NANOS);
    if (shortage.getDescription().isEmpty()) {
      reports.remove(nodeId);
    } else {
      reports.put(nodeId, new Report(shortage, now));
    }
  }

  MemoryShortage getShortage(int nodeId) {
    Report report = reports.get(nodeId);
    return report == null ? MemoryShortage.getDefaultInstance() : report.shortage();
  }

  /** Throws OVERLOADED if any node has a shortage. */
  void checkGrowth() {
    checkNodes(false, "delete data, add nodes or raise that limit before adding data");
  }

  /** Throws OVERLOADED if the write needs memory that a node lacks. */
  void checkWrite(WriteRequest request) {
    if (reports.isEmpty()) {
      return;
    }
    for (Change change : request.getChangesList()) {
      if (change.hasRedefineFact() || (change.hasPut() && isGrowing(change.getPut()))) {
        checkGrowth();
      } else if ((change.hasDeleteFact() || change.hasInvalidateFact())
          && evidence.getRowCount(KeyHash.FACT) >= MAX_CRITICAL_TOMBSTONE_COUNT) {
        checkNodes(true, "further changes of facts must wait for the next sweep of tombstones");
      }
    }
  }

  private boolean isGrowing(Put put) {
    RootRecord row = evidence.getRecord(KeyHash.of(KeyHash.EVIDENCE, put.getKey()));
    return row == null
        || row.isDeleted()
        || MemoryUsage.isGrowth(row.value().size(), put.getValue().size());
  }

  /** Returns the most severe shortage of any node, or the default instance. */
  MemoryShortage findWorstShortage() {
    return reports.isEmpty()
        ? MemoryShortage.getDefaultInstance()
        : reports.values().stream()
            .map(Report::shortage)
            .max(Comparator.comparing(MemoryShortage::getIsCritical))
            .orElse(MemoryShortage.getDefaultInstance());
  }

  private void checkNodes(boolean isCriticalOnly, String remedy) {
    reports.forEach(
        (nodeId, report) -> {
          if (!isCriticalOnly || report.shortage().getIsCritical()) {
            throw new RequestException(
                ErrorCode.ERROR_CODE_OVERLOADED,
                "node %s is short of memory: it %s; %s"
                    .formatted(nodeId, report.shortage().getDescription(), remedy));
          }
        });
  }
}
