package dev.factd.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

final class TestGroupThreads implements GroupThreads, AutoCloseable {
  volatile Map<Integer, Integer> indexes = Map.of();

  private final EventLoopGroup group;
  private final List<EventLoop> threads;

  TestGroupThreads(int threadCount) {
    group = new MultiThreadIoEventLoopGroup(threadCount, NioIoHandler.newFactory());
    threads = Stream.generate(group::next).limit(threadCount).toList();
  }

  /** Returns -1 on any other thread. */
  int findCurrentIndex() {
    return threads.stream().map(EventLoop::inEventLoop).toList().indexOf(true);
  }

  @Override
  public EventLoop getThread(int index) {
    return threads.get(index % threads.size());
  }

  @Override
  public List<EventLoop> listStartedThreads() {
    return threads;
  }

  @Override
  public Map<Integer, Integer> getThreadIndexes() {
    return indexes;
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
