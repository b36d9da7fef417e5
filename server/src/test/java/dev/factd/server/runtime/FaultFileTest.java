package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.server.runtime.FaultFile.Faults;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class FaultFileTest {
  @Test
  void injectsTheFileAtOnceAndNothingAfterItsDeletion(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("faults");
    Files.writeString(
        file,
        "drop_to=1, 2\ndelay_to=3\ndelay_ms=1\nclient_delay_ms=2\nsync_delay_ms=3\ndisk_full=true\nrelay_disabled=true\n");
    BlockingQueue<Faults> injected = new LinkedBlockingQueue<>();
    try (FaultFile _ = new FaultFile(file, injected::add)) {
      assertThat(injected.poll())
          .isEqualTo(
              new Faults(Set.of(1, 2), Set.of(3), 1_000_000, 2_000_000, 3_000_000, true, true));
      Files.delete(file);
      assertThat(injected.take()).isEqualTo(new Faults(Set.of(), Set.of(), 0, 0, 0, false, false));
    }
  }
}
