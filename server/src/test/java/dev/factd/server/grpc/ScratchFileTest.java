package dev.factd.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchFileTest {
  @Test
  void writeFailsBeforeTheDiskIsFull(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("backup-root");
    try (ScratchFile file = new ScratchFile(path, () -> 1_000 - path.toFile().length());
        OutputStream output = file.openOutput(() -> false)) {
      output.write(new byte[500]);

      assertThatThrownBy(() -> output.write(new byte[100]))
          .hasMessageContaining("less than 600 bytes of free disk space");
    }
    assertThat(path).doesNotExist();
  }
}
