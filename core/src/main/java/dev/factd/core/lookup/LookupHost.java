package dev.factd.core.lookup;

import dev.factd.core.fact.FactStore;
import dev.factd.core.root.Barrier;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.wire.PeerMessage;
import dev.factd.protocol.ShardMap;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What lookups need from the node that receives them. Thread-safe.
 *
 * @param storeFinder returns the node's replica of a shard, if it has one that has caught up
 * @param leaderSender sends a message to the leader of a group, if one is known
 */
public record LookupHost(
    int nodeId,
    EvidenceTable evidence,
    Barrier barrier,
    LeaderDirectory directory,
    Supplier<ShardMap> shardMap,
    IntFunction<@Nullable FactStore> storeFinder,
    BiConsumer<Integer, PeerMessage> leaderSender) {}
