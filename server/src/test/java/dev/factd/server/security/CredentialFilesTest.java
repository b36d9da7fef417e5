package dev.factd.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.bouncycastle.asn1.x509.GeneralName;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

final class CredentialFilesTest {
  private final StringWriter output = new StringWriter();
  private Path directory;

  @BeforeEach
  void generateFirstNode(@TempDir Path parent) {
    directory = parent.resolve("credentials");
    assertThat(runCommand("0=node-0.example:1:2")).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "., rwx------",
    "ca.pem, rw-r--r--",
    "ca.key, rw-------",
    "admin.token, rw-------",
    "node-0, rwx------",
    "node-0/node.pem, rw-------",
    "node-0/token-hashes, rw-------"
  })
  void setsFileModes(String name, String expectedMode) throws IOException {
    assertThat(
            PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
        .isEqualTo(expectedMode);
  }

  @Test
  void keepsTokensAndTheAuthoritysKeyFromNodesAndOutput() throws IOException {
    assertThat(directory.resolve("node-0").toFile().list())
        .containsExactlyInAnyOrder("ca.pem", "node.pem", "token-hashes");
    assertThat(readFile("node-0/token-hashes") + output)
        .doesNotContain(readFile("admin.token").strip());
  }

  @Test
  void addingANodeChangesNoExistingFile() throws Exception {
    String previous = readFile("ca.pem") + readFile("admin.token") + readFile("node-0/node.pem");
    assertThat(runCommand("1=[::1]:1:2")).isZero();
    assertThat(readFile("ca.pem") + readFile("admin.token") + readFile("node-0/node.pem"))
        .isEqualTo(previous);
    assertThat(readFile("node-1/token-hashes")).isEqualTo(readFile("node-0/token-hashes"));
    assertThat(
            Pem.parseCertificates(readFile("node-1/node.pem"))
                .getFirst()
                .getSubjectAlternativeNames())
        .extracting(name -> name.getLast().toString())
        .containsExactly("0:0:0:0:0:0:0:1", "localhost", "127.0.0.1");
  }

  @Test
  void acceptsOnlyHostNamesAndAddressesAsExtraHosts() throws Exception {
    assertThat(runCommand("1=localhost:1:2", "--extra-hosts=fd00::1,*.example")).isZero();
    assertThat(
            Pem.parseCertificates(readFile("node-1/node.pem"))
                .getFirst()
                .getSubjectAlternativeNames())
        .contains(
            List.of(GeneralName.iPAddress, "fd00:0:0:0:0:0:0:1"),
            List.of(GeneralName.dNSName, "*.example"));
    assertThat(runCommand("1=localhost:1:2", "--extra-hosts=proxy.example:443")).isEqualTo(2);
    assertThat(output.toString()).contains("'proxy.example:443', which is not");
  }

  @Test
  void refusesACopiedToken() throws IOException {
    String previous = readFile("node-0/token-hashes");
    Files.copy(directory.resolve("reader.token"), directory.resolve("writer-copy.token"));
    assertThat(runCommand("1=localhost:1:2")).isEqualTo(1);
    assertThat(output.toString()).contains("writer-copy.token hold the same token");
    assertThat(readFile("node-0/token-hashes")).isEqualTo(previous);
  }

  @Test
  void neverReplacesAnAuthorityWhoseKeyIsMissing() throws IOException {
    String previous = readFile("ca.pem");
    Files.delete(directory.resolve("ca.key"));
    assertThat(runCommand("1=localhost:1:2")).isEqualTo(1);
    assertThat(output.toString()).contains("NoSuchFileException");
    assertThat(readFile("ca.pem")).isEqualTo(previous);
  }

  @ParameterizedTest
  @CsvSource({"reader-a.token, at least 32", "root.token, is not named ROLE.token"})
  void refusesAnInvalidTokenFile(String name, String expectedMessage) throws IOException {
    Files.writeString(directory.resolve(name), "password");
    assertThat(runCommand("1=localhost:1:2")).isEqualTo(1);
    assertThat(output.toString()).contains(expectedMessage).doesNotContain("password");
  }

  @Test
  void aNodeRefusesAnotherNodesOrAuthoritysCertificate() throws Exception {
    Path nodeDirectory = directory.resolve("node-0");
    assertThatThrownBy(() -> new NodeCredentials(nodeDirectory, 1))
        .hasMessageContaining("expected CN=factd-node-1");
    Files.writeString(
        nodeDirectory.resolve("node.pem"),
        CertificateAuthority.create()
            .issueNodeIdentity(0, List.of("localhost"), Duration.ofDays(1)));
    assertThatThrownBy(() -> new NodeCredentials(nodeDirectory, 0))
        .hasMessageContaining("trust anchors");
  }

  @Test
  void aNodeRefusesACertificateWithAnotherKey() throws Exception {
    assertThat(runCommand("1=node-1.example:1:2")).isZero();
    Files.writeString(
        directory.resolve("node-0/node.pem"),
        Pem.formatCertificate(Pem.parseCertificates(readFile("node-0/node.pem")).getFirst())
            + Pem.formatPrivateKey(Pem.parsePrivateKey(readFile("node-1/node.pem"))));

    assertThatThrownBy(() -> new NodeCredentials(directory.resolve("node-0"), 0))
        .hasMessageContaining("does not belong to the certificate");
  }

  @Test
  void theNodesOwnClientsKeepTheLastValidAuthorities(@TempDir Path scratchDirectory)
      throws Exception {
    NodeCredentials credentials = new NodeCredentials(directory.resolve("node-0"), 0);
    credentials.startCopyingCaFile(scratchDirectory);
    String authority = readFile("ca.pem");

    Files.writeString(directory.resolve("node-0/ca.pem"), authority.substring(0, 100));
    assertThat(credentials.getCaFile()).hasContent(authority);

    Files.writeString(directory.resolve("node-0/ca.pem"), authority + authority);
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(credentials.getCaFile()).hasContent(authority + authority));
  }

  @Test
  void aNodeLoadsAnAuthorityThatArrivesWithItsCertificate(@TempDir Path scratchDirectory)
      throws Exception {
    Path nodeDirectory = directory.resolve("node-0");
    NodeCredentials credentials = new NodeCredentials(nodeDirectory, 0);
    credentials.startCopyingCaFile(scratchDirectory);
    directory = directory.resolveSibling("replacement");
    assertThat(runCommand("0=node-0.example:1:2")).isZero();

    Files.writeString(nodeDirectory.resolve("ca.pem"), readFile("ca.pem"));
    Files.writeString(nodeDirectory.resolve("node.pem"), readFile("node-0/node.pem"));

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(credentials.getCaFile()).hasContent(readFile("ca.pem")));
  }

  @Test
  void aDamagedFileLoadsOrFailsWithoutQuotingIt() throws IOException {
    Random random = new Random(1);
    String identity = readFile("node-0/node.pem");
    String hashes = readFile("node-0/token-hashes");
    int failureCount = 0;
    for (int round = 0; round < 2_000; round++) {
      try {
        Pem.parsePrivateKey(damageText(identity, random));
        new TokenTable().loadHashes(damageText(hashes, random));
      } catch (IOException e) {
        assertThat(e.getMessage()).doesNotContainPattern("[A-Za-z0-9+/]{32}");
        failureCount++;
      }
    }
    assertThat(failureCount).isPositive();
  }

  private static String damageText(String text, Random random) {
    StringBuilder damaged = new StringBuilder(text);
    damaged.setCharAt(random.nextInt(text.length()), (char) random.nextInt(128));
    return damaged.toString();
  }

  private String readFile(String name) throws IOException {
    return Files.readString(directory.resolve(name));
  }

  private int runCommand(String nodes, String... options) {
    PrintWriter writer = new PrintWriter(output, true);
    return new CommandLine(new GenerateCredentialsCommand())
        .setOut(writer)
        .setErr(writer)
        .execute(
            ObjectArrays.concat(
                new String[] {"--directory", directory.toString(), "--nodes", nodes},
                options,
                String.class));
  }
}
