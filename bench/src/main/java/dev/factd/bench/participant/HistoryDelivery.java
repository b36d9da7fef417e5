package dev.factd.bench.participant;

import com.google.common.io.MoreFiles;
import dev.factd.bench.control.Connection;
import dev.factd.bench.control.Message;
import dev.factd.bench.partition.PartitionClients;
import dev.factd.bench.partition.PartitionServer;
import dev.factd.checker.history.History;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Handles the requests that follow {@link Message.Stop}, on the participant's request thread. */
final class HistoryDelivery implements RoleHandler {
  private static final int UPLOAD_CHUNK_BYTES = 1 << 20;

  private final RoleContext context;
  private final Connection connection;
  private final Path partitionDirectory;
  private @Nullable PartitionServer partition;

  /** {@code partitionDirectory} must be outside the context's directory. */
  HistoryDelivery(RoleContext context, Path partitionDirectory) {
    this.context = context;
    this.partitionDirectory = partitionDirectory;
    connection = context.connection();
  }

  @Override
  public long handleRequest(Message.Request request) throws IOException {
    switch (request) {
      case Message.Stop _ -> {}
      case Message.UploadFiles upload -> uploadFiles(upload.includesHistory());
      case Message.OpenPartition _ -> {
        partition = new PartitionServer(connection.getLocalAddress(), partitionDirectory);
        connection.sendMessage(partition.getAddress());
      }
      case Message.SendHistory send ->
          PartitionClients.sendHistory(context.directory(), send.addresses(), context.graph());
      case Message.CheckPartition check ->
          connection.sendMessage(
              new Message.PartitionResult(
                  Objects.requireNonNull(partition)
                      .checkPartition(context.getIndex(), check.addresses(), context.graph())));
      default -> throw new IOException("unexpected request after Stop: " + request);
    }
    return 0;
  }

  @Override
  public void close() throws IOException {
    if (partition != null) {
      partition.close();
    }
  }

  private void uploadFiles(boolean includesHistory) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.list(context.directory())) {
      files =
          paths
              .filter(file -> includesHistory || !file.toString().endsWith(History.FILE_SUFFIX))
              .toList();
    }
    for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
      Path file = files.get(fileIndex);
      try (InputStream input = Files.newInputStream(file)) {
        for (long offset = 0; offset < Files.size(file); offset += UPLOAD_CHUNK_BYTES) {
          byte[] content = input.readNBytes(UPLOAD_CHUNK_BYTES);
          connection.sendMessage(
              new Message.FileChunk(fileIndex, MoreFiles.getFileExtension(file), content));
        }
      }
    }
  }
}
