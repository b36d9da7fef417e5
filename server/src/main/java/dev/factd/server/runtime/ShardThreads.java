package dev.factd.server.runtime;

import dev.factd.core.api.EventLoop;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.transport.GroupThreads;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** The I/O threads of the shard loops. Each starts when the load first needs it. Thread-safe. */
final class ShardThreads implements GroupThreads {
  static final long POLL_INTERVAL_NANOS = 1_000_000;

  /** The balancer visits every loop, so its period grows with their number. */
  private static final long PERIOD_NANOS_PER_LOOP = 100_000;

  /** The root group runs on the node loop, whose thread has this index. */
  private static final int NODE_THREAD_INDEX = MAX_COUNT - 1;

  private static final Map<Integer, Integer> ROOT_INDEX =
      Map.of(LeaderDirectory.ROOT_GROUP, NODE_THREAD_INDEX);

  private final int threadCount;
  private final WakeupDelay wakeupDelay;
  private final LoopBalancer balancer;
  private final Lock balancerLock = new ReentrantLock();
  private final ThreadFactory threadFactory = new DefaultThreadFactory("shard");
  private final Map<Integer, LoopThread> threads = new ConcurrentHashMap<>();
  private final Map<Integer, EventLoop> loopsByShard = new ConcurrentHashMap<>();
  private final Map<Integer, LoopBalancer.Assignment> assignmentsByGroup =
      new ConcurrentHashMap<>();
  private volatile Map<Integer, Integer> threadIndexes = ROOT_INDEX;
  private volatile long periodNanos = LoopBalancer.PERIOD_NANOS;
  private volatile long balancedNanos = System.nanoTime();

  ShardThreads(int coreCount, LoopThread nodeThread, WakeupDelay wakeupDelay) {
    this.wakeupDelay = wakeupDelay;
    threadCount = Math.min(coreCount, NODE_THREAD_INDEX);
    threads.put(NODE_THREAD_INDEX, nodeThread);
    balancer = new LoopBalancer(threadCount);
  }

  EventLoop getShardLoop(int shard) {
    return loopsByShard.computeIfAbsent(shard, this::createLoop);
  }

  @Override
  public LoopThread getThread(int index) {
    int localIndex = index == NODE_THREAD_INDEX ? index : index % threadCount;
    LoopThread thread = threads.get(localIndex);
    return thread != null
        ? thread
        : threads.computeIfAbsent(
            localIndex,
            _ -> new LoopThread(threadFactory, POLL_INTERVAL_NANOS, wakeupDelay::addSample));
  }

  @Override
  public Collection<LoopThread> listStartedThreads() {
    return threads.values();
  }

  @Override
  public Map<Integer, Integer> getThreadIndexes() {
    return threadIndexes;
  }

  /** Every slice calls it, so an idle node needs no timer. */
  void balanceIfDue(long nowNanos) {
    if (nowNanos - balancedNanos < periodNanos || !balancerLock.tryLock()) {
      return;
    }
    try {
      long elapsedNanos = nowNanos - balancedNanos;
      if (elapsedNanos >= periodNanos) {
        balancedNanos = nowNanos;
        periodNanos =
            Math.max(
                LoopBalancer.computePeriodNanos(wakeupDelay.getMeanNanos()),
                assignmentsByGroup.size() * PERIOD_NANOS_PER_LOOP);
        if (balancer.balanceLoops(assignmentsByGroup.values(), elapsedNanos)) {
          publishThreadIndexes();
        }
      }
    } finally {
      balancerLock.unlock();
    }
  }

  private void publishThreadIndexes() {
    Map<Integer, Integer> indexes = new HashMap<>(ROOT_INDEX);
    assignmentsByGroup.forEach(
        (groupId, assignment) -> {
          if (assignment.getThreadIndex() != 0) {
            indexes.put(groupId, assignment.getThreadIndex());
          }
        });
    threadIndexes = indexes;
  }

  private EventLoop createLoop(int shard) {
    LoopBalancer.Assignment assignment = new LoopBalancer.Assignment();
    assignmentsByGroup.put(LeaderDirectory.getGroupId(shard), assignment);
    return new ShardLoop(this, assignment);
  }
}
