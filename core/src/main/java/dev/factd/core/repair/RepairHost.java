package dev.factd.core.repair;

import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.notice.LeadershipCheck;
import dev.factd.core.repair.input.ShardRouter;
import dev.factd.core.wire.RepairReport;

/** What the repairs of a shard need from the rest of their node. Runs on the shard loop. */
public interface RepairHost extends ShardRouter, LeadershipCheck {
  int getShardCount();

  long getSweepIntervalMillis();

  /** Returns how often the fact was looked up recently. */
  int getReadCount(long factHash);

  /** Whether unacknowledged notices have reached the quota, which stops all repairs. */
  boolean isOutboxFull();

  void sendRepairReport(RepairReport report);

  MemoryAdmission getMemoryAdmission();
}
