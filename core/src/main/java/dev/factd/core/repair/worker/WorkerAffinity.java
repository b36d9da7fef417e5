package dev.factd.core.repair.worker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Leaves each small worker to few shards, so that its messages hold batches.
 *
 * <p>Every leader orders the workers with the same functions in the same way, and so gives each
 * shard an equal range of <em>home</em> workers. A shard uses those first. Under a backlog it
 * starts with all workers, and <em>yields</em> a foreign one that is busy with other shards. It
 * keeps probing some of those, and takes back a whole range if its probe was free. See
 * journal/fleet.md.
 */
final class WorkerAffinity {
  private static final int PROBES_PER_TICK = 8;

  /** A backlog has ended after this many ticks in which every lease found a worker. */
  private static final int BACKLOG_TICK_COUNT = 4;

  private static final Comparator<WorkerLink> RING_ORDER =
      Comparator.comparingLong((WorkerLink link) -> link.session.hello.getWorkerId())
          .thenComparing(link -> link.session.hello.getWorkerName());

  private final int shard;
  private final Collection<WorkerLink> links;
  private final Consumer<WorkerLink> onReclaimed;

  /** The workers with the same functions, in {@link #RING_ORDER}. */
  private List<List<WorkerLink>> rings = List.of();

  /** The shard count of {@code rings}, or 0 if the workers have changed since. */
  private int ringShardCount;

  private int backlogTickCount;
  private int probeCount;

  /** {@code links} is a view of the shard's workers. */
  WorkerAffinity(int shard, Collection<WorkerLink> links, Consumer<WorkerLink> onReclaimed) {
    this.shard = shard;
    this.links = links;
    this.onReclaimed = onReclaimed;
  }

  void onWorkersChange() {
    ringShardCount = 0;
  }

  /** Call when no worker has capacity for a lease. */
  void recordBacklog() {
    backlogTickCount = BACKLOG_TICK_COUNT;
  }

  /** Call once for a new message of the worker, before its results end their leases. */
  void recordMessage(WorkerLink link) {
    boolean isBusyElsewhere = link.session.getHeldLeaseCount() > link.leaseCount;
    link.isYielded = link.mayYield && backlogTickCount > 0 && isBusyElsewhere;
    if (link.isProbed && !isBusyElsewhere) {
      links.stream()
          .filter(other -> other.homeShard == link.homeShard)
          .forEach(this::reclaimWorker);
    }
    link.isProbed = false;
  }

  void tick(int shardCount) {
    if (ringShardCount != shardCount) {
      ringShardCount = shardCount;
      rings =
          new ArrayList<>(
              links.stream()
                  .sorted(RING_ORDER)
                  .collect(groupingBy(link -> link.session.functionsHash, TreeMap::new, toList()))
                  .values());
    }
    boolean needsWorkers = backlogTickCount == BACKLOG_TICK_COUNT;
    backlogTickCount = Math.max(0, backlogTickCount - 1);
    for (List<WorkerLink> ring : rings) {
      assignHomes(ring);
      if (needsWorkers) {
        probeWorkers(ring);
      }
    }
    probeCount = (probeCount + PROBES_PER_TICK) & 0xffffff;
  }

  private void assignHomes(List<WorkerLink> ring) {
    int startIndex = (int) ((long) shard * ring.size() / ringShardCount);
    int endIndex = (int) Math.ceilDiv((shard + 1L) * ring.size(), ringShardCount);
    // Without a home worker, the shard would wait until another shard's backlog had ended.
    boolean hasHome = ring.subList(startIndex, endIndex).stream().anyMatch(WorkerLink::isUsable);
    for (int index = 0; index < ring.size(); index++) {
      WorkerLink link = ring.get(index);
      link.homeShard = (int) ((long) index * ringShardCount / ring.size());
      boolean isSmall = link.session.getSlotCount() < ringShardCount;
      // The ranges, in units of 1 / ringShardCount of a worker.
      long overlap =
          Math.min((shard + 1L) * ring.size(), (index + 1L) * ringShardCount)
              - Math.max((long) shard * ring.size(), (long) index * ringShardCount);
      link.homeShare = isSmall ? Math.max(0, overlap) / (double) ringShardCount : 0;
      link.mayYield = hasHome && overlap <= 0 && isSmall;
      if (!link.mayYield || backlogTickCount == 0) {
        reclaimWorker(link);
      }
    }
  }

  /** Consecutive probes go to consecutive ranges, and each round to other workers in them. */
  private void probeWorkers(List<WorkerLink> ring) {
    for (int offset = 0; offset < Math.min(PROBES_PER_TICK, 1 + ring.size() / 8); offset++) {
      long step = (long) probeCount + offset;
      long index = step * ring.size() / ringShardCount + step / ringShardCount + shard;
      WorkerLink link = ring.get((int) (index % ring.size()));
      link.isProbed |= link.isYielded;
      reclaimWorker(link);
    }
  }

  private void reclaimWorker(WorkerLink link) {
    if (link.isYielded) {
      link.isYielded = false;
      onReclaimed.accept(link);
    }
  }
}
