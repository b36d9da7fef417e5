package dev.factd.server.backup;

import java.time.Instant;
import java.util.Set;

/**
 * Describes a verified backup.
 *
 * @param danglingCount the facts that a restore makes stale, since an input version is missing
 */
public record BackupSummary(
    Instant creationTime,
    long revision,
    int shardCount,
    long evidenceCount,
    long factCount,
    long danglingCount,
    Set<String> subscriptionNames,
    long byteCount) {}
