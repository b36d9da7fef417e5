package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.ClusterLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LayoutFileTest {
  @Test
  void layoutIsReadBackUnlessDamaged(@TempDir Path directory) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    Path file = directory.resolve("layout");
    for (int attempt = 0; attempt < 50; attempt++) {
      ClusterLayout layout = ClusterLayout.newBuilder().setClusterUid(random.nextLong()).build();
      new LayoutFile(directory).writeLayout(layout);
      assertThat(new LayoutFile(directory).getLoadedLayout()).isEqualTo(layout);

      byte[] bytes = Files.readAllBytes(file);
      int index = random.nextInt(bytes.length);
      bytes[index] ^= (byte) random.nextInt(1, 256);
      Files.write(file, Arrays.copyOf(bytes, random.nextBoolean() ? index : bytes.length));
      assertThat(new LayoutFile(directory).getLoadedLayout())
          .isEqualTo(ClusterLayout.getDefaultInstance());
      Files.delete(file);
    }
  }
}
