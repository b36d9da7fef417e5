package dev.factd.protocol;

import io.grpc.Metadata;

/** The headers of the gRPC API. */
public final class Headers {
  /** "Bearer " and a token. */
  public static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  /** The {@link Topology#getClusterUid} that the client expects, in decimal. */
  public static final Metadata.Key<String> CLUSTER_UID =
      Metadata.Key.of("factd-cluster-uid", Metadata.ASCII_STRING_MARSHALLER);

  /**
   * The {@link Topology#getRestoreRevision} that the client expects, in decimal. A client sends it
   * to advertised addresses only, so that just its own endpoints can lead it to a restored cluster.
   */
  public static final Metadata.Key<String> RESTORE_REVISION =
      Metadata.Key.of("factd-restore-revision", Metadata.ASCII_STRING_MARSHALLER);

  /** The node that must serve the call, in decimal. Any other node relays the call to it. */
  public static final Metadata.Key<String> NODE_ID =
      Metadata.Key.of("factd-node-id", Metadata.ASCII_STRING_MARSHALLER);

  /**
   * In the headers and trailers of a response: the revision at which the last recovery or restore
   * that the node knows began, in decimal, or 0. A client discards a response whose epoch is below
   * the highest that it has seen.
   */
  public static final Metadata.Key<String> RECOVERY_EPOCH =
      Metadata.Key.of("factd-recovery-epoch", Metadata.ASCII_STRING_MARSHALLER);

  /** The lowest {@link #RECOVERY_EPOCH} of a node that may serve the call, in decimal. */
  public static final Metadata.Key<String> MIN_EPOCH =
      Metadata.Key.of("factd-min-epoch", Metadata.ASCII_STRING_MARSHALLER);

  /**
   * A {@link HistoryPosition}. In a request, the latest that the client has received: a cluster
   * whose history lacks it refuses the call. In a response, that of the node.
   */
  public static final Metadata.Key<String> POSITION =
      Metadata.Key.of("factd-position", Metadata.ASCII_STRING_MARSHALLER);

  private Headers() {}
}
