package dev.factd.source;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Change;
import dev.factd.protocol.Condition;
import dev.factd.protocol.Put;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renews the heartbeat record, so that it exists only while factd has what PostgreSQL had committed
 * one time to live ago. A source that runs but lags lets it expire too.
 *
 * <p>A time to live starts when its write applies, which an outage may delay. So the write with the
 * rows puts a short lease, and a second write renews the heartbeat only while that lease exists.
 */
final class Heartbeat {
  private static final Logger LOGGER = LoggerFactory.getLogger(Heartbeat.class);
  private static final ByteString VALUE = ByteString.copyFromUtf8("alive");
  private static final Duration MAX_RENEWAL_INTERVAL = Duration.ofSeconds(1);
  private static final int RENEWALS_PER_TTL = 5;
  private static final int LEASES_PER_TTL = 3;
  private static final CompletableFuture<?> NO_RENEWAL = CompletableFuture.completedFuture(null);

  private final FactdClient client;
  private final SourceConfig config;
  private final String leaseKey;
  private final Duration leaseTtl;
  private final long intervalNanos;
  private final HoldBudget budget;
  private long coveredNanos;
  private boolean hasUnusedLease;

  Heartbeat(FactdClient client, SourceConfig config) {
    this.config = config;
    this.leaseKey = SourceKeys.getSourceLeaseKey(config.name);
    this.leaseTtl = config.heartbeatTtl.dividedBy(LEASES_PER_TTL);
    this.client = client.withTimeout(leaseTtl);
    this.intervalNanos =
        Comparators.min(config.heartbeatTtl.dividedBy(RENEWALS_PER_TTL), MAX_RENEWAL_INTERVAL)
            .toNanos();
    this.coveredNanos = System.nanoTime() - intervalNanos;
    this.budget = new HoldBudget(config, coveredNanos);
  }

  HoldBudget getHoldBudget() {
    return budget;
  }

  /** Deletes the heartbeat, and voids a renewal that is in flight. */
  static void addDeletes(ChangeSet changes, String source) {
    changes.setValue(SystemKeys.getSourceHeartbeatKey(source), null);
    changes.setValue(SourceKeys.getSourceLeaseKey(source), null);
  }

  /**
   * Adds a lease to {@code changes}, if a renewal is due. With them, factd has every transaction
   * that had committed at {@code nanos}.
   */
  void addLease(ChangeSet changes, long nanos) {
    if (nanos - coveredNanos >= intervalNanos && getRemainingMillis(nanos) > 0) {
      coveredNanos = nanos;
      hasUnusedLease = true;
      changes.addChange(leaseKey, createPut(leaseKey, leaseTtl.toMillis()));
      changes.setValue(SystemKeys.getSourceErrorKey(config.name), null);
    }
  }

  /**
   * Starts the renewal, if the write that was acknowledged with {@code revision} had a lease. The
   * result never fails: the next lease brings another attempt.
   */
  CompletableFuture<?> sendRenewal(long revision) {
    long ttlMillis = hasUnusedLease ? getRemainingMillis(coveredNanos) : 0;
    hasUnusedLease = false;
    if (ttlMillis <= 0) {
      return NO_RENEWAL;
    }
    budget.recordRenewal(ttlMillis, System.nanoTime());
    WriteRequest request =
        WriteRequest.newBuilder()
            .addChanges(createPut(SystemKeys.getSourceHeartbeatKey(config.name), ttlMillis))
            // Its expiry would end the hold of the rows that come with the next lease.
            .addChanges(Change.newBuilder().setDeleteEvidence(leaseKey))
            .addConditions(Condition.newBuilder().setKey(leaseKey).setVersion(revision))
            .setKeepsUnchangedVersions(true)
            .setMaxHoldMs(0)
            .build();
    return client
        .async()
        .write(request)
        .exceptionally(
            error -> {
              LOGGER.warn("Cannot renew the heartbeat: {}", error.getMessage());
              return null;
            });
  }

  private long getRemainingMillis(long nanos) {
    long now = System.nanoTime();
    return budget.getHeartbeatTtl(now).minusNanos(now - nanos).toMillis();
  }

  private static Change createPut(String key, long ttlMillis) {
    return Change.newBuilder()
        .setPut(Put.newBuilder().setKey(key).setValue(VALUE).setTtlMs((int) ttlMillis))
        .build();
  }
}
