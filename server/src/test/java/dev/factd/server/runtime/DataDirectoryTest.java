package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DataDirectoryTest {
  @TempDir Path directory;

  @Test
  void clearsOnlyScratchFilesAtTheNextStart() throws IOException {
    try (DataDirectory first = DataDirectory.open(directory, 1, "prices")) {
      Files.createFile(first.getScratchDirectory().resolve("notices"));
      Files.createFile(first.getPath().resolve("log"));
    }
    try (DataDirectory second = DataDirectory.open(directory, 1, "prices")) {
      assertThat(second.getScratchDirectory()).isEmptyDirectory();
      assertThat(second.getPath().resolve("log")).exists();
    }
  }

  @Test
  void makesAnExistingDirectoryPrivate() throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    DataDirectory.open(directory, 1, "prices").close();
    assertThat(Files.getPosixFilePermissions(directory))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void refusesAnotherNodeClusterOrFormat() throws IOException {
    DataDirectory.open(directory, 1, "prices").close();
    assertThatThrownBy(() -> DataDirectory.open(directory, 2, "prices"))
        .hasMessageEndingWith("has node-id 1, but this node has 2");
    assertThatThrownBy(() -> DataDirectory.open(directory, 1, "risk"))
        .hasMessageEndingWith("has cluster-id prices, but this node has risk");
    Files.writeString(directory.resolve("node.properties"), "format-version=99");
    assertThatThrownBy(() -> DataDirectory.open(directory, 1, "prices"))
        .hasMessageContaining("has format-version 99");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void raisesAnOlderFormatVersionSoThatOlderReleasesRefuseTheDirectory(int version)
      throws IOException {
    Path file = directory.resolve("node.properties");
    Files.writeString(file, "format-version=" + version + "\ncluster-id=prices\nnode-id=1\n");
    assertThatThrownBy(() -> DataDirectory.open(directory, 2, "prices"))
        .isInstanceOf(IOException.class);
    assertThat(file).content().contains("format-version=" + version);
    DataDirectory.open(directory, 1, "prices").close();
    assertThat(file).content().contains("format-version=4");
  }

  @Test
  void namesAnUndecodableIdentityFile() throws IOException {
    Path file = Files.write(directory.resolve("node.properties"), new byte[] {(byte) 0xff});
    assertThatThrownBy(() -> DataDirectory.open(directory, 1, "prices"))
        .hasMessageStartingWith(file + " is damaged");
  }

  @Test
  void leavesAnUnrelatedDirectoryUnchanged() throws IOException {
    Files.createFile(directory.resolve("report.txt"));
    assertThatThrownBy(() -> DataDirectory.open(directory, 1, "prices"))
        .hasMessageContaining("contains report.txt");
    assertThat(directory.toFile().list()).containsExactly("report.txt");
  }
}
