package dev.factd.transport;

import io.netty.handler.ssl.SslContext;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.security.auth.x500.X500Principal;

/**
 * Mutual TLS between nodes. A certificate is valid for the node id in its subject, on any host.
 *
 * @param serverContext must require a client certificate
 */
public record PeerTls(SslContext serverContext, SslContext clientContext) {
  /** Returns the subject that the certificate of {@code nodeId} must have. */
  public static X500Principal getSubject(int nodeId) {
    return new X500Principal("CN=factd-node-" + nodeId);
  }

  /** Throws unless {@code certificate} belongs to {@code nodeId}. */
  public static void verifySubject(X509Certificate certificate, int nodeId)
      throws SSLPeerUnverifiedException {
    X500Principal subject = certificate.getSubjectX500Principal();
    if (!subject.equals(getSubject(nodeId))) {
      throw new SSLPeerUnverifiedException(
          "the certificate's subject is " + subject + ", expected " + getSubject(nodeId));
    }
  }
}
