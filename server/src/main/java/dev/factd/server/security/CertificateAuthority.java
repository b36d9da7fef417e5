package dev.factd.server.security;

import com.google.common.net.InetAddresses;
import dev.factd.transport.PeerTls;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** The authority that signs the node certificates of one cluster, with ECDSA on P-256. */
record CertificateAuthority(X509Certificate certificate, PrivateKey key) {
  private static final Duration VALIDITY = Duration.ofDays(20 * 365);

  /** Certificates are backdated by this, for machines whose clocks are behind. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);

  static CertificateAuthority create() throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeyPair();
    X500Principal subject = new X500Principal("CN=factd-ca-" + UUID.randomUUID());
    X509v3CertificateBuilder builder =
        createBuilder(subject, subject, keys.getPublic(), VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new CertificateAuthority(signCertificate(builder, keys.getPrivate()), keys.getPrivate());
  }

  /** Returns a new certificate, valid for clients and peers, and its private key, in PEM. */
  String issueNodeIdentity(int nodeId, Collection<String> hosts, Duration validity)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeyPair();
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    GeneralName[] names =
        hosts.stream().map(CertificateAuthority::toGeneralName).toArray(GeneralName[]::new);
    X509v3CertificateBuilder builder =
        createBuilder(
                certificate.getSubjectX500Principal(),
                PeerTls.getSubject(nodeId),
                keys.getPublic(),
                validity)
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()))
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    X509Certificate issued = signCertificate(builder, key);
    // Detects a key that does not belong to the authority's certificate.
    issued.verify(certificate.getPublicKey());
    return Pem.formatCertificate(issued) + Pem.formatPrivateKey(keys.getPrivate());
  }

  /** Accepts an IP address, with or without brackets, and a DNS name, which may start with "*.". */
  static boolean isValidHost(String host) {
    return InetAddresses.isInetAddress(removeBrackets(host))
        || host.matches("(\\*\\.)?[\\w.-]{1,253}");
  }

  private static GeneralName toGeneralName(String host) {
    String address = removeBrackets(host);
    return InetAddresses.isInetAddress(address)
        ? new GeneralName(GeneralName.iPAddress, InetAddresses.forString(address).getHostAddress())
        : new GeneralName(GeneralName.dNSName, host);
  }

  private static String removeBrackets(String host) {
    return host.replaceFirst("^\\[(.*)]$", "$1");
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, PublicKey publicKey, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(MAX_CLOCK_SKEW)),
            Date.from(now.plus(validity)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("the authority's key is not an EC key", e);
    }
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }
}
