package dev.factd.server.runtime;

import dev.factd.core.api.EventLoop;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.transport.GroupThreads;
import io.netty.channel.IoEventLoop;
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
  private final int threadCount;
  private final LoopTimer timer;
  private final LoopBalancer balancer;
  private final Lock balancerLock = new ReentrantLock();
  private final ThreadFactory threadFactory = new DefaultThreadFactory("shard");
  private final Map<Integer, IoEventLoop> threads = new ConcurrentHashMap<>();
  private final Map<Integer, EventLoop> loopsByShard = new ConcurrentHashMap<>();
  private final Map<Integer, LoopBalancer.Assignment> assignmentsByGroup =
      new ConcurrentHashMap<>();
  private volatile Map<Integer, Integer> threadIndexes = Map.of();
  private volatile long balancedNanos = System.nanoTime();

  ShardThreads(int threadCount, LoopTimer timer) {
    this.threadCount = threadCount;
    this.timer = timer;
    balancer = new LoopBalancer(threadCount);
  }

  EventLoop getShardLoop(int shard) {
    return loopsByShard.computeIfAbsent(shard, this::createLoop);
  }

  @Override
  public IoEventLoop getThread(int index) {
    IoEventLoop thread = threads.get(index % threadCount);
    return thread != null
        ? thread
        : threads.computeIfAbsent(index % threadCount, _ -> new FairIoLoop(threadFactory));
  }

  @Override
  public Collection<IoEventLoop> listStartedThreads() {
    return threads.values();
  }

  @Override
  public Map<Integer, Integer> getThreadIndexes() {
    return threadIndexes;
  }

  /** Every slice calls it, so an idle node needs no timer. */
  void balanceIfDue(long nowNanos) {
    if (nowNanos - balancedNanos < LoopBalancer.PERIOD_NANOS || !balancerLock.tryLock()) {
      return;
    }
    try {
      long elapsedNanos = nowNanos - balancedNanos;
      if (elapsedNanos >= LoopBalancer.PERIOD_NANOS) {
        balancedNanos = nowNanos;
        if (balancer.balanceLoops(assignmentsByGroup.values(), elapsedNanos)) {
          publishThreadIndexes();
        }
      }
    } finally {
      balancerLock.unlock();
    }
  }

  private void publishThreadIndexes() {
    Map<Integer, Integer> indexes = new HashMap<>();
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
    return new ShardLoop(this, timer, assignment);
  }
}
