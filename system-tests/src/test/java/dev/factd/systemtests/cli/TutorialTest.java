package dev.factd.systemtests.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Set;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TutorialTest {
  @Test
  void tutorialWorksInAnUnbuiltCheckout(@TempDir Path directory) throws Exception {
    try (Shell shell = new Shell(directory)) {
      Tutorial.assertOutputs(shell, copySources(directory.resolve("clone")));
    }
  }

  private static Path copySources(Path target) throws IOException {
    Set<String> excludedNames = Set.of("target", "node_modules", ".git");
    FileUtils.copyDirectory(
        Shell.CHECKOUT.toFile(),
        target.toFile(),
        file -> !excludedNames.contains(file.getName()) && !file.getName().startsWith(".factd"),
        true,
        StandardCopyOption.COPY_ATTRIBUTES);
    return target;
  }
}
