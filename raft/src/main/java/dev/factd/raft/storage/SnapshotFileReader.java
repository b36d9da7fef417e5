package dev.factd.raft.storage;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.protobuf.Message;
import dev.factd.raft.rpc.Peers;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** SOFAJRaft's handle on a {@link SnapshotFile}. One thread uses it at a time. */
public final class SnapshotFileReader extends SnapshotReader {
  private final SnapshotDirectory directory;
  private final SnapshotFile file;
  private final int nodeId;
  private boolean isPinned;

  private SnapshotFileReader(SnapshotDirectory directory, SnapshotFile file, int nodeId) {
    this.directory = directory;
    this.file = file;
    this.nodeId = nodeId;
  }

  /** Opens the current snapshot, if there is one, as a copy of the file on {@code nodeId}. */
  static @Nullable SnapshotFileReader openCurrent(SnapshotDirectory directory, int nodeId) {
    SnapshotFile file = directory.getCurrent();
    return file == null ? null : new SnapshotFileReader(directory, file, nodeId);
  }

  public SnapshotFile getFile() {
    return file;
  }

  @Override
  public SnapshotMeta load() {
    return Peers.convertMeta(file.meta(), SnapshotMeta.parser());
  }

  @Override
  public String generateURIForCopy() {
    if (!isPinned) {
      isPinned = true;
      directory.pinFile(file);
    }
    return SnapshotFileCopier.formatUri(nodeId, file);
  }

  @Override
  public void close() {
    if (isPinned) {
      isPinned = false;
      directory.unpinFile(file);
    }
  }

  @Override
  public boolean init(Void options) {
    return true;
  }

  @Override
  public void shutdown() {
    close();
  }

  @Override
  public String getPath() {
    return file.path().toString();
  }

  @Override
  public Set<String> listFiles() {
    throw new UnsupportedOperationException("A snapshot is one file");
  }

  @Override
  public Message getFileMeta(String fileName) {
    throw new UnsupportedOperationException("A snapshot is one file");
  }
}
