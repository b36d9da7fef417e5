package dev.factd.raft;

import dev.factd.transport.ThreadPriority;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads for the blocking disk calls of a node. Their number does not depend on its groups.
 */
final class DiskThreads implements AutoCloseable {
  /** The syncs in flight. A slow disk overlaps them; see journal/raft-log-store.md. */
  private static final int WRITER_COUNT = 16;

  /** The downloads that share the window of {@link HostContext#getDownloadWindowBytes}. */
  private static final int DOWNLOADER_COUNT = 3;

  private final ThreadPoolExecutor rootWriter = createPool("log-root-", 1);
  private final ThreadPoolExecutor shardWriters = createPool("log-", WRITER_COUNT);
  private final ThreadPoolExecutor rootDownloader = createPool("download-root-", 1);
  private final ThreadPoolExecutor shardDownloaders = createPool("download-", DOWNLOADER_COUNT);

  /** Reads entries and snapshot chunks. No task waits for anything but the disk. */
  final ThreadPoolExecutor readers = createPool("disk-read-", 4);

  /** Opens and deletes groups, and writes, verifies and loads snapshots. */
  final ThreadPoolExecutor background = createPool("disk-task-", 8);

  /** Leaves two cores to the start of the root group, for which the shards wait. */
  final ThreadPoolExecutor preloaders =
      createPool("preload-", Math.clamp(Runtime.getRuntime().availableProcessors() - 2L, 1, 8));

  DiskThreads() {
    rootWriter.setThreadFactory(ThreadPriority.wrapFactory(rootWriter.getThreadFactory()));
  }

  /** Every barrier depends on the root group, so it never queues behind shards. */
  ThreadPoolExecutor getWriters(int groupId) {
    return groupId == 0 ? rootWriter : shardWriters;
  }

  Executor getDownloaders(int groupId) {
    return groupId == 0 ? rootDownloader : shardDownloaders;
  }

  private static ThreadPoolExecutor createPool(String namePrefix, int threadCount) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name(namePrefix, 0).factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Drops later tasks, and does not wait for earlier ones. */
  @Override
  public void close() {
    List.of(
            rootWriter,
            shardWriters,
            rootDownloader,
            shardDownloaders,
            readers,
            background,
            preloaders)
        .forEach(ThreadPoolExecutor::shutdown);
  }
}
