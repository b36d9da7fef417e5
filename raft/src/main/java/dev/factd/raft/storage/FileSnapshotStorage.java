package dev.factd.raft.storage;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.Message;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Presents a {@link SnapshotDirectory} to SOFAJRaft, which never calls the methods that throw. */
public final class FileSnapshotStorage implements SnapshotStorage {
  private final int nodeId;
  private final Disk disk;
  private final SnapshotDirectory directory;
  private final SnapshotDownload.ChunkSource source;
  private final SnapshotThrottle throttle;

  public FileSnapshotStorage(
      int nodeId,
      Disk disk,
      SnapshotDirectory directory,
      SnapshotDownload.ChunkSource source,
      SnapshotThrottle throttle) {
    this.nodeId = nodeId;
    this.disk = disk;
    this.directory = directory;
    this.source = source;
    this.throttle = throttle;
  }

  @Override
  public boolean init(Void options) {
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public SnapshotWriter create() {
    return new MetaCarrier();
  }

  @Override
  public @Nullable SnapshotReader open() {
    return SnapshotFileReader.openCurrent(directory, nodeId);
  }

  @Override
  public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    return new SnapshotFileCopier(disk, directory, source, throttle, uri);
  }

  @Override
  public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean setFilterBeforeCopyRemote() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setSnapshotThrottle(SnapshotThrottle replacement) {
    throw new UnsupportedOperationException();
  }

  /** Only carries the metadata to the state machine, which saves through the directory. */
  private static final class MetaCarrier extends SnapshotWriter {
    @Override
    public boolean init(Void options) {
      return true;
    }

    @Override
    public boolean saveMeta(SnapshotMeta meta) {
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public void close() {}

    @Override
    public void close(boolean keepDataOnError) {}

    @Override
    public boolean addFile(String fileName, Message fileMeta) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean removeFile(String fileName) {
      throw new UnsupportedOperationException();
    }

    @Override
    public String getPath() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Set<String> listFiles() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Message getFileMeta(String fileName) {
      throw new UnsupportedOperationException();
    }
  }
}
