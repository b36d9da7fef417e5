package dev.factd.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.factd.transport.PeerTls;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.AdvancedTlsX509TrustManager;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertPathValidator;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.security.spec.MGF1ParameterSpec;
import java.security.spec.PSSParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The contents of a node's security directory. Its own thread reloads each file that changes; a
 * file that is invalid leaves its previous contents in effect. Thread-safe.
 */
public final class NodeCredentials {
  static final String CA_FILE = "ca.pem";

  /** One file holds the certificate chain and the key, so that they change together. */
  static final String IDENTITY_FILE = "node.pem";

  static final String TOKEN_HASH_FILE = "token-hashes";

  private static final Logger LOG = LoggerFactory.getLogger(NodeCredentials.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final String PEER_PROTOCOL = "TLSv1.3";

  private interface Loader {
    void loadText(String text) throws IOException, GeneralSecurityException;
  }

  private final Path directory;
  private final int nodeId;
  private final TokenTable tokens = new TokenTable();
  private final AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
  private final AdvancedTlsX509TrustManager trustManager;

  private final Map<String, String> loadedTexts = new HashMap<>();
  private final Map<String, String> loggedErrors = new HashMap<>();
  private List<X509Certificate> authorities = List.of();
  private List<X509Certificate> chainInUse = List.of();
  private @Nullable Path caFileCopy;
  private volatile Instant expiry = Instant.EPOCH;

  /** Fails unless all files are valid. */
  public NodeCredentials(Path directory, int nodeId) throws IOException, GeneralSecurityException {
    this.directory = directory;
    this.nodeId = nodeId;
    // PeerTls checks the node id in place of the host name.
    trustManager =
        AdvancedTlsX509TrustManager.newBuilder()
            .setVerification(AdvancedTlsX509TrustManager.Verification.CERTIFICATE_ONLY_VERIFICATION)
            .build();
    loadIfChanged(CA_FILE, this::loadAuthorities);
    loadIfChanged(IDENTITY_FILE, this::loadIdentity);
    loadIfChanged(TOKEN_HASH_FILE, tokens::loadHashes);
    Thread.ofPlatform().name("credentials").daemon().start(this::pollFiles);
  }

  public Authorizer getAuthorizer() {
    return tokens;
  }

  /** Returns a copy of the last valid CA file. Call {@link #startCopyingCaFile} first. */
  public synchronized Path getCaFile() {
    return Objects.requireNonNull(caFileCopy);
  }

  /** The node's own clients read their authorities from a file, which must always be valid. */
  public synchronized void startCopyingCaFile(Path scratchDirectory) throws IOException {
    caFileCopy = scratchDirectory.resolve(CA_FILE);
    copyAuthorities(authorities);
  }

  private void copyAuthorities(List<X509Certificate> certificates) throws IOException {
    if (caFileCopy != null) {
      StringBuilder text = new StringBuilder();
      for (X509Certificate certificate : certificates) {
        text.append(Pem.formatCertificate(certificate));
      }
      Path partialFile = Files.writeString(caFileCopy.resolveSibling(CA_FILE + ".partial"), text);
      Files.move(partialFile, caFileCopy, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /** Returns when the certificate in use expires. */
  public Instant getExpiry() {
    return expiry;
  }

  public PeerTls createPeerTls() throws IOException {
    return new PeerTls(
        SslContextBuilder.forServer(keyManager)
            .sslProvider(SslProvider.JDK)
            .protocols(PEER_PROTOCOL)
            .trustManager(trustManager)
            .clientAuth(ClientAuth.REQUIRE)
            .build(),
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .protocols(PEER_PROTOCOL)
            .keyManager(keyManager)
            .trustManager(trustManager)
            .endpointIdentificationAlgorithm(null)
            .build());
  }

  public SslContext createGrpcContext() throws IOException {
    return GrpcSslContexts.configure(SslContextBuilder.forServer(keyManager), SslProvider.JDK)
        .build();
  }

  public SSLContext createHttpContext() throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(new KeyManager[] {keyManager}, null, null);
    return context;
  }

  private void pollFiles() {
    while (true) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      reloadFile(CA_FILE, this::loadAuthorities);
      reloadFile(IDENTITY_FILE, this::loadIdentity);
      reloadFile(TOKEN_HASH_FILE, tokens::loadHashes);
    }
  }

  private void reloadFile(String name, Loader loader) {
    try {
      loadIfChanged(name, loader);
      loggedErrors.remove(name);
    } catch (IOException e) {
      if (!e.toString().equals(loggedErrors.put(name, e.toString()))) {
        LOG.error("Keeping the previous credentials: {}", e.getMessage());
      }
    }
  }

  private void loadIfChanged(String name, Loader loader) throws IOException {
    Path file = directory.resolve(name);
    try {
      String text = new String(Files.readAllBytes(file), UTF_8);
      // A file is empty for a moment while it is copied in place.
      if (text.isEmpty()) {
        throw new IOException("the file is empty");
      }
      if (!text.equals(loadedTexts.get(name))) {
        loader.loadText(text);
        loadedTexts.put(name, text);
        LOG.info("Loaded {}", file);
      }
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      throw new IOException("cannot load " + file + ": " + e, e);
    }
  }

  private synchronized void loadAuthorities(String text)
      throws IOException, GeneralSecurityException {
    List<X509Certificate> certificates = Pem.parseCertificates(text);
    if (!chainInUse.isEmpty()) {
      try {
        validateChain(chainInUse, certificates);
      } catch (CertPathValidatorException _) {
        // Both files may have been replaced together.
        parseIdentity(Files.readString(directory.resolve(IDENTITY_FILE)), certificates);
      }
    }
    copyAuthorities(certificates);
    authorities = certificates;
    trustManager.updateTrustCredentials(authorities.toArray(X509Certificate[]::new));
  }

  private record Identity(List<X509Certificate> chain, PrivateKey key) {}

  private void loadIdentity(String text) throws IOException, GeneralSecurityException {
    Identity identity = parseIdentity(text, authorities);
    chainInUse = identity.chain();
    keyManager.updateIdentityCredentials(
        chainInUse.toArray(X509Certificate[]::new), identity.key());
    expiry = chainInUse.getFirst().getNotAfter().toInstant();
  }

  private Identity parseIdentity(String text, List<X509Certificate> authorities)
      throws IOException, GeneralSecurityException {
    List<X509Certificate> chain = Pem.parseCertificates(text);
    PeerTls.verifySubject(chain.getFirst(), nodeId);
    validateChain(chain, authorities);
    PrivateKey key = Pem.parsePrivateKey(text);
    checkKeyPair(key, chain.getFirst().getPublicKey());
    return new Identity(chain, key);
  }

  private static void validateChain(List<X509Certificate> chain, List<X509Certificate> authorities)
      throws GeneralSecurityException {
    PKIXParameters parameters =
        new PKIXParameters(
            authorities.stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(toSet()));
    parameters.setRevocationEnabled(false);
    CertPathValidator.getInstance("PKIX")
        .validate(CertificateFactory.getInstance("X.509").generateCertPath(chain), parameters);
  }

  private static void checkKeyPair(PrivateKey privateKey, PublicKey publicKey)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (publicKey.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> publicKey.getAlgorithm();
            });
    if (publicKey.getAlgorithm().equals("RSASSA-PSS")) {
      signature.setParameter(
          Objects.requireNonNullElse(
              publicKey.getParams(),
              new PSSParameterSpec("SHA-256", "MGF1", MGF1ParameterSpec.SHA256, 32, 1)));
    }
    signature.initSign(privateKey);
    byte[] emptyMessageSignature = signature.sign();
    signature.initVerify(publicKey);
    if (!signature.verify(emptyMessageSignature)) {
      throw new InvalidKeyException("the private key does not belong to the certificate");
    }
  }
}
