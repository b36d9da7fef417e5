package dev.factd.client;

import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.Lsns;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.SystemKeys;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;

/**
 * Waits until a source has written a position. An LSN alone proves nothing: it recurs after a
 * failover, and may precede an asynchronous commit. So the source must also have caught up with its
 * server as of a time after the call.
 */
final class SourcePoller {
  private static final long MAX_POLL_INTERVAL_MILLIS = 50;

  private SourcePoller() {}

  static long waitForLsn(FactdClient client, String source, String lsn, Duration timeout)
      throws InterruptedException, TimeoutException {
    long expectedLsn = Lsns.parseLsn(lsn);
    long startNanos = System.nanoTime();
    long startRevision = client.get(SystemKeys.getSourcePositionKey(source)).getVersion();
    List<String> keys =
        List.of(SystemKeys.getSourceLsnKey(source), SourceKeys.getSourceBarrierKey(source));
    for (long intervalMillis = 1; ; intervalMillis++) {
      GetResponse response = client.getAll(keys);
      EvidenceRecord record = response.getRecords(0);
      EvidenceRecord barrier = response.getRecords(1);
      String position = record.getValue().toStringUtf8();
      String problem;
      if (record.getVersion() == 0) {
        problem = "no source named '" + source + "' has started";
      } else if (Long.compareUnsigned(Lsns.parseLsn(position), expectedLsn) < 0) {
        problem = "source %s is at %s, and has not reached %s".formatted(source, position, lsn);
      } else if (barrier.getVersion() == 0) {
        problem =
            "source " + source + " has written no barrier; upgrade it if it has release 0.6.0";
      } else if (Long.parseLong(barrier.getValue().toStringUtf8()) <= startRevision) {
        problem = "source " + source + " has not caught up with PostgreSQL since the wait began";
      } else {
        return Math.max(record.getVersion(), barrier.getVersion());
      }
      if (System.nanoTime() - startNanos >= timeout.toNanos()) {
        throw new TimeoutException(problem);
      }
      Thread.sleep(Math.min(intervalMillis, MAX_POLL_INTERVAL_MILLIS));
    }
  }
}
