package dev.factd.client;

import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.Lsns;
import dev.factd.protocol.SystemKeys;
import java.time.Duration;
import java.util.concurrent.TimeoutException;

/** Waits until a source has written a position. */
final class SourcePoller {
  private static final long MAX_POLL_INTERVAL_MILLIS = 50;

  private SourcePoller() {}

  static long waitForLsn(FactdClient client, String source, String lsn, Duration timeout)
      throws InterruptedException, TimeoutException {
    long expectedLsn = Lsns.parseLsn(lsn);
    long startNanos = System.nanoTime();
    for (long intervalMillis = 1; ; intervalMillis++) {
      EvidenceRecord record = client.get(SystemKeys.getSourceLsnKey(source));
      String position = record.getValue().toStringUtf8();
      if (record.getVersion() != 0
          && Long.compareUnsigned(Lsns.parseLsn(position), expectedLsn) >= 0) {
        return record.getVersion();
      }
      if (System.nanoTime() - startNanos >= timeout.toNanos()) {
        throw new TimeoutException(
            record.getVersion() == 0
                ? "no source named '" + source + "' has started"
                : "source %s is at %s, and has not reached %s".formatted(source, position, lsn));
      }
      Thread.sleep(Math.min(intervalMillis, MAX_POLL_INTERVAL_MILLIS));
    }
  }
}
