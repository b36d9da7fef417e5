package dev.factd.consensus.raft;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.rejoin.Membership;

/**
 * A durable snapshot. The core only passes {@code fileBytes} and {@code checksum} to a follower.
 */
public record SnapshotInfo(
    LogPosition position, Membership membership, long fileBytes, long checksum) {}
