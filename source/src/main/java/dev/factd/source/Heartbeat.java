package dev.factd.source;

import com.google.protobuf.ByteString;
import dev.factd.protocol.Change;
import dev.factd.protocol.Put;
import dev.factd.protocol.SystemKeys;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Renews the heartbeat record, so that it exists only while factd has what PostgreSQL had committed
 * one time to live ago. A source that runs but lags lets it expire too.
 */
final class Heartbeat {
  private static final ByteString VALUE = ByteString.copyFromUtf8("alive");

  /** PostgreSQL had committed nothing after {@code lsn} at {@code nanos}. */
  private record Probe(long lsn, long nanos) {}

  private final SourceConfig config;
  private final ArrayDeque<Probe> probes = new ArrayDeque<>();

  Heartbeat(SourceConfig config) {
    this.config = config;
  }

  /** {@code nanos} is a time before PostgreSQL has reported {@code lsn}. */
  void addProbe(long lsn, long nanos) {
    probes.removeIf(probe -> getRemainingMillis(probe, nanos) <= 0);
    probes.add(new Probe(lsn, nanos));
  }

  boolean isDue(long lsn) {
    return !probes.isEmpty() && probes.getFirst().lsn() <= lsn;
  }

  /** Adds a renewal to a write that takes the source to {@code lsn}, if one is due. */
  void addRenewal(ChangeSet changes, long lsn, long nowNanos) {
    long ttlMillis = 0;
    while (isDue(lsn)) {
      ttlMillis = getRemainingMillis(probes.removeFirst(), nowNanos);
    }
    if (ttlMillis > 0) {
      String key = SystemKeys.getSourceHeartbeatKey(config.name);
      Put.Builder put = Put.newBuilder().setKey(key).setValue(VALUE).setTtlMs((int) ttlMillis);
      changes.addChange(key, Change.newBuilder().setPut(put).build());
      changes.setValue(SystemKeys.getSourceErrorKey(config.name), null);
    }
  }

  private long getRemainingMillis(Probe probe, long nowNanos) {
    return config.heartbeatTtl.minus(Duration.ofNanos(nowNanos - probe.nanos())).toMillis();
  }
}
