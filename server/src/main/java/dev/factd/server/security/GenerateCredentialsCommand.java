package dev.factd.server.security;

import static dev.factd.raft.storage.DurableFiles.PRIVATE_MODE;

import dev.factd.protocol.NodeInfo;
import dev.factd.server.config.NodeInfoConverter;
import dev.factd.server.runtime.DataDirectory;
import dev.factd.transport.Addresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code factd credentials generate}. */
@Command(
    name = "generate",
    description = {
      "Creates a cluster's certificate authority, node certificates and tokens.",
      "An existing authority and existing tokens are kept, so run it again to add a node, renew a"
          + " certificate, or publish added and deleted token files."
    })
@SuppressWarnings({"NullAway.Init", "FieldCanBeFinal"}) // picocli sets the fields.
public final class GenerateCredentialsCommand implements Callable<Integer> {
  private static final String CA_KEY_FILE = "ca.key";
  private static final String PUBLIC_MODE = "rw-r--r--";

  @Spec private CommandSpec spec;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIR",
      description = "The output directory.")
  private Path directory;

  @Option(
      names = "--nodes",
      split = ",",
      paramLabel = "NODE",
      converter = NodeInfoConverter.class,
      description = "The nodes that get a new certificate, as " + NodeInfoConverter.SYNTAX + ".")
  private List<NodeInfo> nodes = new ArrayList<>();

  @Option(
      names = "--extra-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "More names or addresses for these certificates, such as a load balancer's.")
  private List<String> extraHosts = new ArrayList<>();

  @Option(
      names = "--validity-days",
      defaultValue = "730",
      paramLabel = "N",
      description = "The lifetime of node certificates. Default: ${DEFAULT-VALUE}.")
  private int validityDays;

  @Override
  public Integer call() {
    if (validityDays < 1) {
      throw new ParameterException(
          spec.commandLine(), "--validity-days must be at least 1, but is " + validityDays);
    }
    for (String host : extraHosts) {
      if (!CertificateAuthority.isValidHost(host)) {
        throw new ParameterException(
            spec.commandLine(),
            "--extra-hosts has '%s', which is not an ASCII host name or an IP address"
                .formatted(host));
      }
    }
    if (nodes.isEmpty() && !extraHosts.isEmpty()) {
      throw new ParameterException(
          spec.commandLine(), "--extra-hosts requires --nodes, whose certificates get the names");
    }
    if (nodes.isEmpty() && !Files.exists(directory.resolve(NodeCredentials.CA_FILE))) {
      throw new ParameterException(
          spec.commandLine(), "--nodes is required, because " + directory + " has no credentials");
    }
    try {
      generateCredentials();
      return 0;
    } catch (IOException | GeneralSecurityException e) {
      spec.commandLine().getErr().println("Cannot generate credentials in " + directory + ": " + e);
      return 1;
    }
  }

  private void generateCredentials() throws IOException, GeneralSecurityException {
    createMissingDirectory(directory);
    if (!nodes.isEmpty()) {
      CertificateAuthority authority = loadOrCreateAuthority();
      for (NodeInfo node : nodes) {
        writeNodeIdentity(authority, node);
      }
    }
    new TokenFiles(getFiles()).publishTokens();
    String trustedCertificates = Files.readString(directory.resolve(NodeCredentials.CA_FILE));
    for (Path nodeDirectory : getFiles().listNodeDirectories()) {
      getFiles()
          .writeFile(
              nodeDirectory.resolve(NodeCredentials.CA_FILE), trustedCertificates, PUBLIC_MODE);
    }
  }

  private CertificateAuthority loadOrCreateAuthority()
      throws IOException, GeneralSecurityException {
    Path certificateFile = directory.resolve(NodeCredentials.CA_FILE);
    Path keyFile = directory.resolve(CA_KEY_FILE);
    if (Files.exists(certificateFile) || Files.exists(keyFile)) {
      return new CertificateAuthority(
          Pem.parseCertificates(Files.readString(certificateFile)).getFirst(),
          Pem.parsePrivateKey(Files.readString(keyFile)));
    }
    CertificateAuthority authority = CertificateAuthority.create();
    getFiles().writeFile(keyFile, Pem.formatPrivateKey(authority.key()), PRIVATE_MODE);
    getFiles()
        .writeFile(certificateFile, Pem.formatCertificate(authority.certificate()), PUBLIC_MODE);
    return authority;
  }

  private void writeNodeIdentity(CertificateAuthority authority, NodeInfo node)
      throws IOException, GeneralSecurityException {
    Set<String> hosts = new LinkedHashSet<>();
    hosts.add(Addresses.parseAddress(node.getClientAddress()).getHostString());
    hosts.addAll(extraHosts);
    hosts.addAll(List.of("localhost", "127.0.0.1"));
    Path nodeDirectory = directory.resolve("node-" + node.getId());
    createMissingDirectory(nodeDirectory);
    getFiles()
        .writeFile(
            nodeDirectory.resolve(NodeCredentials.IDENTITY_FILE),
            authority.issueNodeIdentity(node.getId(), hosts, Duration.ofDays(validityDays)),
            PRIVATE_MODE);
  }

  /** An existing directory keeps its mode. */
  private static void createMissingDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      DataDirectory.createPrivateDirectory(path);
    }
  }

  private CredentialsDirectory getFiles() {
    return new CredentialsDirectory(directory, spec.commandLine().getOut());
  }
}
