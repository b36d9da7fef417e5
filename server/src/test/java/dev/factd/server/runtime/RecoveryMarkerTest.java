package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RecoveryMarkerTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"--trust-disk", "--force-members 0,3"})
  void refusesTheFlagOfThePreviousStartUntilTheFileIsDeleted(String flag) throws IOException {
    Path file = directory.resolve("recovery-flag");
    startWithFlag(flag);
    assertThatThrownBy(() -> startWithFlag(flag)).hasMessageContainingAll(flag, file.toString());
    Files.delete(file);
    startWithFlag(flag);
    assertThat(file).hasContent(flag);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "--trust-disk", "--force-members 0,3"})
  void acceptsAFlagAgainAfterADifferentStart(String otherFlag) throws IOException {
    startWithFlag("--force-members 0");
    startWithFlag(otherFlag);
    startWithFlag("--force-members 0");
    assertThat(directory.resolve("recovery-flag")).hasContent("--force-members 0");
  }

  private void startWithFlag(String flag) throws IOException {
    RecoveryMarker marker = new RecoveryMarker(directory, flag);
    marker.checkIsNotRepeated();
    marker.recordStart();
  }
}
