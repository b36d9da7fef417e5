package dev.factd.raft.storage;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import java.net.URI;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Presents a {@link SnapshotDownload} to SOFAJRaft. */
final class SnapshotFileCopier extends SnapshotCopier {
  private final Disk disk;
  private final SnapshotDirectory directory;
  private final SnapshotDownload.Offer offer;
  private final SnapshotDownload download;
  private @Nullable SnapshotReader reader;

  SnapshotFileCopier(
      Disk disk,
      SnapshotDirectory directory,
      SnapshotDownload.ChunkSource source,
      SnapshotThrottle throttle,
      String uri) {
    this.disk = disk;
    this.directory = directory;
    String[] parts = URI.create(uri).getSchemeSpecificPart().split("/", -1);
    offer =
        new SnapshotDownload.Offer(
            Integer.parseInt(parts[0]),
            Long.parseLong(parts[1]),
            Long.parseLong(parts[2]),
            Integer.parseInt(parts[3]));
    download =
        new SnapshotDownload(disk, directory, source, throttle::throttledByThroughput, offer);
  }

  static String formatUri(int nodeId, SnapshotFile file) {
    return String.format(
        Locale.ROOT,
        "snapshot:%d/%d/%d/%d",
        nodeId,
        file.getIndex(),
        file.fileBytes(),
        file.checksum());
  }

  @Override
  public void start() {}

  @Override
  public void join() throws InterruptedException {
    SnapshotFile file = download.fetchFile();
    if (file != null && disk.runOrReport(() -> directory.publishSnapshot(file))) {
      reader = SnapshotFileReader.openCurrent(directory, offer.nodeId());
    }
    if (reader == null) {
      setError(RaftError.EAGAIN, "The download of snapshot %d is incomplete", offer.index());
    }
  }

  @Override
  public @Nullable SnapshotReader getReader() {
    return reader;
  }

  @Override
  public void cancel() {
    download.cancel();
  }

  @Override
  public void close() {
    cancel();
  }
}
