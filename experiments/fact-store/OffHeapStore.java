package dev.factd.experiments.factstore;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import dev.factd.core.table.RecordTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** The product's table, saved as one zstd stream at level 1. */
final class OffHeapStore implements Store {
  private static final int BUFFER_BYTES = 128 << 10;

  private final Path file;
  private final RecordTable table;

  OffHeapStore(Path directory, int recordCount) throws IOException {
    file = directory.resolve("snapshot");
    table = new RecordTable(recordCount);
    if (Files.exists(file)) {
      try (var input =
          new DataInputStream(
              new BufferedInputStream(
                  new ZstdInputStreamNoFinalizer(Files.newInputStream(file)), BUFFER_BYTES))) {
        RecordTable.readRecords(input, table::put);
      }
    }
  }

  @Override
  public byte[][] readBatch(long[] hashes) {
    table.prefetchAll(LongArrayList.wrap(hashes));
    byte[][] records = new byte[hashes.length][];
    for (int index = 0; index < hashes.length; index++) {
      records[index] = Objects.requireNonNull(table.get(hashes[index]));
    }
    return records;
  }

  @Override
  public void writeBatch(long[] hashes, byte[][] records) {
    for (int index = 0; index < hashes.length; index++) {
      table.put(hashes[index], records[index]);
    }
  }

  @Override
  public void warmUp() {}

  @Override
  public void waitForBackgroundWork() {}

  @Override
  public void saveAndClose() throws IOException {
    try (var fileOutput = new FileOutputStream(file.toFile());
        var output =
            new DataOutputStream(
                new BufferedOutputStream(
                    new ZstdOutputStreamNoFinalizer(fileOutput, 1), BUFFER_BYTES))) {
      table.captureSnapshot().writeTo(output);
      output.flush();
      fileOutput.getFD().sync();
    }
  }
}
