package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.ClusterLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LayoutFileTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void layoutIsReadBackUnlessBothFilesAreDamaged(@TempDir Path directory) throws IOException {
    for (int attempt = 0; attempt < 50; attempt++) {
      ClusterLayout layout = ClusterLayout.newBuilder().setClusterUid(random.nextLong()).build();
      new LayoutFile(directory).writeLayout(layout);

      List<String> names = List.of("layout", "layout.copy");
      for (String name : random.nextBoolean() ? names : names.reversed()) {
        assertThat(new LayoutFile(directory).getLoadedLayout()).isEqualTo(layout);
        damageFile(directory.resolve(name));
      }
      assertThat(new LayoutFile(directory).getLoadedLayout())
          .isEqualTo(ClusterLayout.getDefaultInstance());
    }
  }

  /** A read of a directory fails as one of a bad sector does. */
  @Test
  void copyIsUsedIfTheFirstFileIsUnreadable(@TempDir Path directory) throws IOException {
    ClusterLayout layout = ClusterLayout.newBuilder().setClusterUid(1).build();
    new LayoutFile(directory).writeLayout(layout);
    Files.delete(directory.resolve("layout"));
    Files.createDirectories(directory.resolve("layout/entry"));

    assertThat(new LayoutFile(directory).getLoadedLayout()).isEqualTo(layout);
  }

  private void damageFile(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int index = random.nextInt(bytes.length);
    bytes[index] ^= (byte) random.nextInt(1, 256);
    switch (random.nextInt(3)) {
      case 0 -> Files.write(file, bytes);
      case 1 -> Files.write(file, Arrays.copyOf(bytes, index));
      default -> Files.delete(file);
    }
  }
}
