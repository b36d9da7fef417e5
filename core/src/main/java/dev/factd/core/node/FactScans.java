package dev.factd.core.node;

import dev.factd.core.api.Requests;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.LongTable;
import dev.factd.core.table.Pages;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.ScanFactsResponse;
import dev.factd.protocol.ScannedFact;
import dev.factd.protocol.ShardMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Scans a founding shard together with the shards that have split from it. A cursor is a position
 * in the order of key hashes, which means the same in every shard, so a scan survives splits.
 */
final class FactScans {
  private static final int FIRST_STEP_SHARD_COUNT = 4;

  private FactScans() {}

  /** Call on the node loop, after a barrier. */
  static CompletableFuture<ScanFactsResponse> scanPage(
      ShardCalls calls, ShardMap map, ScanFactsRequest request) {
    Requests.checkLimit("shard", Integer.toUnsignedLong(request.getShard()), map.shardCount() - 1);
    if (request.getShard() >= map.foundingCount()) {
      return CompletableFuture.completedFuture(ScanFactsResponse.getDefaultInstance());
    }
    return addShards(calls, map, request, ScanFactsResponse.getDefaultInstance(), 0);
  }

  /**
   * Merges the remaining shards into {@code page}, which covers the first {@code mergedShardCount}.
   * Each step doubles that number, and asks only for the hashes of the page so far. Its replies
   * then have about one page in all.
   */
  private static CompletableFuture<ScanFactsResponse> addShards(
      ShardCalls calls,
      ShardMap map,
      ScanFactsRequest request,
      ScanFactsResponse page,
      int mergedShardCount) {
    int shardCount = Math.ceilDiv(map.shardCount() - request.getShard(), map.foundingCount());
    if (mergedShardCount == shardCount) {
      return CompletableFuture.completedFuture(page);
    }
    int endIndex = Math.min(shardCount, Math.max(FIRST_STEP_SHARD_COUNT, 2 * mergedShardCount));
    List<CompletableFuture<ScanFactsResponse>> pages = new ArrayList<>();
    for (int index = mergedShardCount; index < endIndex; index++) {
      int shard = request.getShard() + index * map.foundingCount();
      ShardRequest.Builder part =
          ShardRequest.newBuilder().setScan(request).setScanEndCursor(page.getNextCursor());
      pages.add(calls.call(shard, part, map.shardCount()).thenApply(ShardReply::getScan));
    }
    if (shardCount == 1) {
      return pages.getFirst();
    }
    pages.add(CompletableFuture.completedFuture(page));
    return ClusterCalls.awaitAll(pages)
        .thenCompose(parts -> addShards(calls, map, request, mergePages(parts), endIndex));
  }

  /** The merged page ends where the shortest page does, or earlier if it is too large. */
  private static ScanFactsResponse mergePages(List<ScanFactsResponse> pages) {
    long endTag =
        pages.stream()
            .mapToLong(ScanFactsResponse::getNextCursor)
            .filter(cursor -> cursor != 0)
            .min()
            .orElse(LongTable.TAG_LIMIT);
    Map<Long, List<ScannedFact>> factsByHash =
        pages.stream()
            .flatMap(page -> page.getFactsList().stream())
            .collect(
                Collectors.groupingBy(
                    fact -> KeyHash.of(KeyHash.FACT, fact.getDefinition().getKey())));
    factsByHash.keySet().removeIf(hash -> hash >>> 32 >= endTag);
    ScanFactsResponse.Builder merged = ScanFactsResponse.newBuilder();
    long nextCursor =
        Pages.visitPage(
            new LongArrayList(factsByHash.keySet()),
            endTag % LongTable.TAG_LIMIT,
            hash -> {
              List<ScannedFact> facts = factsByHash.getOrDefault(hash, List.of());
              merged.addAllFacts(facts);
              return facts.stream().mapToInt(ScannedFact::getSerializedSize).sum();
            });
    return merged.setNextCursor(nextCursor).build();
  }
}
