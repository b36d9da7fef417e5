package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.transport.incarnation.Announcement;
import dev.factd.transport.incarnation.Incarnation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class IncarnationFileTest {
  @Test
  void restartLoadsTheFencesUnlessTheFileIsDamaged(@TempDir Path directory) throws IOException {
    Map<Integer, Incarnation> incarnations = Map.of(1, new Incarnation(5, new UUID(-7, 1)));
    new IncarnationFile(directory)
        .writeState(new Announcement(new Incarnation(1, new UUID(1, 1)), incarnations, Set.of(1)));
    assertThat(new IncarnationFile(directory).getLoadedIncarnations()).isEqualTo(incarnations);

    byte[] contents = Files.readAllBytes(directory.resolve("incarnations"));
    contents[contents.length / 2] ^= 1;
    Files.write(directory.resolve("incarnations"), contents);
    assertThat(new IncarnationFile(directory).getLoadedIncarnations()).isEmpty();
  }
}
