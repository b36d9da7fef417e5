package dev.factd.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.server.runtime.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManifestTest {
  @Test
  void damagedManifestIsRejectedOrKeepsItsDigests(@TempDir Path directory) throws IOException {
    Path dataFile = Files.writeString(directory.resolve("root"), "contents");
    Manifest manifest =
        new Manifest(
            DataDirectory.FORMAT_VERSION,
            1234,
            true,
            Map.of("root", Manifest.FileDigest.computeDigest(dataFile)));
    manifest.writeManifest(directory);
    assertThat(Manifest.readManifest(directory)).isEqualTo(manifest);

    Path file = directory.resolve("manifest.json");
    byte[] original = Files.readAllBytes(file);
    SplittableRandom random = new SplittableRandom(1);
    for (int attempt = 0; attempt < 3000; attempt++) {
      byte[] bytes = original.clone();
      int index = random.nextInt(bytes.length);
      bytes[index] =
          random.nextBoolean() ? (byte) random.nextInt() : bytes[random.nextInt(bytes.length)];
      Files.write(file, Arrays.copyOf(bytes, random.nextInt(8) == 0 ? index : bytes.length));
      try {
        Manifest damaged = Manifest.readManifest(directory);
        damaged.verifyFile(dataFile);
        assertThat(damaged.files()).isEqualTo(manifest.files());
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("manifest.json");
      }
    }
  }
}
