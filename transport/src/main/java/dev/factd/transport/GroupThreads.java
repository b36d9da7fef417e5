package dev.factd.transport;

import io.netty.channel.EventLoop;
import java.util.Collection;
import java.util.Map;

/** The NIO threads that run a node's groups. The caller shuts them down. Thread-safe. */
public interface GroupThreads {
  /** Bounds the connections to one peer. */
  int MAX_COUNT = 64;

  /** {@code index} may exceed this node's thread count, because a peer may have more cores. */
  EventLoop getThread(int index);

  Collection<? extends EventLoop> listStartedThreads();

  /** Returns the index by group id, where it is not 0. It is the same object until a change. */
  Map<Integer, Integer> getThreadIndexes();
}
