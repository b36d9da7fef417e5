package dev.factd.server.security;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Reads and writes certificates and unencrypted PKCS #8 keys. No error quotes the input. */
final class Pem {
  private Pem() {}

  /** Returns at least one certificate. */
  static List<X509Certificate> parseCertificates(String text)
      throws IOException, GeneralSecurityException {
    List<X509Certificate> certificates = new ArrayList<>();
    for (X509CertificateHolder holder :
        parseBlocks(text, X509CertificateHolder.class, "CERTIFICATE")) {
      certificates.add(new JcaX509CertificateConverter().getCertificate(holder));
    }
    return certificates;
  }

  static PrivateKey parsePrivateKey(String text) throws IOException {
    return new JcaPEMKeyConverter()
        .getPrivateKey(parseBlocks(text, PrivateKeyInfo.class, "PRIVATE KEY").getFirst());
  }

  static String formatCertificate(X509Certificate certificate) throws IOException {
    return formatBlock(certificate);
  }

  static String formatPrivateKey(PrivateKey key) throws IOException {
    return formatBlock(new JcaPKCS8Generator(key, null));
  }

  private static <T> List<T> parseBlocks(String text, Class<T> type, String label)
      throws IOException {
    List<T> blocks = new ArrayList<>();
    try (PEMParser parser = new PEMParser(new StringReader(text))) {
      for (Object block; (block = parser.readObject()) != null; ) {
        if (type.isInstance(block)) {
          blocks.add(type.cast(block));
        }
      }
    } catch (IOException | RuntimeException _) {
      throw new IOException("malformed PEM block");
    }
    if (blocks.isEmpty()) {
      throw new IOException("no PEM block 'BEGIN " + label + "'");
    }
    return blocks;
  }

  private static String formatBlock(Object block) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(block);
    }
    return text.toString();
  }
}
