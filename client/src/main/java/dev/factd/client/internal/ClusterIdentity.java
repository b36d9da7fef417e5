package dev.factd.client.internal;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import dev.factd.protocol.Headers;
import dev.factd.protocol.HistoryPosition;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.StreamPositions;
import dev.factd.protocol.Topology;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Binds a client to the first cluster that answers, and to the newest recovery epoch and position
 * that it has seen. Every response passes through it. One from another cluster or an older epoch
 * ends its call with UNAVAILABLE. I/O thread only.
 */
final class ClusterIdentity {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterIdentity.class);

  private long clusterUid;
  private long reportedUid;
  private long restoreRevision;
  private long recoveryEpoch;
  private HistoryPosition position = HistoryPosition.START;

  ClusterIdentity(long minEpoch) {
    recoveryEpoch = minEpoch;
  }

  /**
   * A restored cluster has the same uid, and may run beside the original. So only an endpoint that
   * {@code isConfigured} can lead this client to it, and no advertised address can.
   */
  ClientInterceptor createInterceptor(boolean isConfigured) {
    return new ClientInterceptor() {
      @Override
      public <Q, R> ClientCall<Q, R> interceptCall(
          MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return createCall(method, options, next, isConfigured);
      }
    };
  }

  private <Q, R> ClientCall<Q, R> createCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next, boolean isConfigured) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        if (clusterUid != 0) {
          headers.put(Headers.CLUSTER_UID, Long.toString(clusterUid));
        }
        if (!isConfigured) {
          headers.put(Headers.RESTORE_REVISION, Long.toString(restoreRevision));
        }
        if (recoveryEpoch > position.epoch()) {
          headers.put(Headers.MIN_EPOCH, Long.toString(recoveryEpoch));
        }
        headers.put(Headers.POSITION, position.toString());
        super.start(new ResponseFilter<>(listener, this, method), headers);
      }
    };
  }

  /** Returns why the node of {@code topology} belongs to another cluster, or null. */
  private @Nullable Status checkClusterUid(Topology topology) {
    long uid = topology.getClusterUid();
    if (clusterUid == 0) {
      clusterUid = uid;
    }
    if (uid == 0 || uid == clusterUid) {
      restoreRevision = Math.max(restoreRevision, topology.getRestoreRevision());
      return null;
    }
    if (uid != reportedUid) {
      reportedUid = uid;
      LOGGER.warn(
          "A node has cluster uid {}, expected {}. If the cluster was founded again, restore a backup or create a new client",
          uid,
          clusterUid);
    }
    return Status.UNAVAILABLE.withDescription(
        "the node has cluster uid " + uid + ", and the client was connected to another cluster");
  }

  /** Returns whether the node of {@code topology} has joined this client's cluster. */
  boolean isOwnCluster(Topology topology) {
    return topology.getClusterUid() == clusterUid;
  }

  /** A node reports its position only if its history continues from that of the call. */
  private void advancePosition(@Nullable String text) {
    if (!Strings.isNullOrEmpty(text)) {
      HistoryPosition received = HistoryPosition.parse(text);
      if (received.isAfter(position)) {
        position = received;
      }
    }
  }

  private static @Nullable Long readEpoch(Metadata metadata) {
    String text = metadata.get(Headers.RECOVERY_EPOCH);
    return text == null ? null : Longs.tryParse(text);
  }

  private final class ResponseFilter<R> extends SimpleForwardingClientCallListener<R> {
    private final ClientCall<?, R> call;
    private final boolean isUnary;
    private long callEpoch;
    private @Nullable String headerPosition;
    private @Nullable Status refusal;

    ResponseFilter(
        ClientCall.Listener<R> listener, ClientCall<?, R> call, MethodDescriptor<?, R> method) {
      super(listener);
      this.call = call;
      this.isUnary = method.getType() == MethodDescriptor.MethodType.UNARY;
    }

    @Override
    public void onHeaders(Metadata headers) {
      Long epoch = readEpoch(headers);
      callEpoch = epoch == null ? 0 : epoch;
      headerPosition = headers.get(Headers.POSITION);
      super.onHeaders(headers);
    }

    @Override
    public void onMessage(R response) {
      if (refusal != null) {
        return;
      }
      refusal = checkResponse(response);
      if (refusal == null) {
        advancePosition(headerPosition);
        headerPosition = null;
        advancePosition(StreamPositions.getPosition(response));
        super.onMessage(response);
      } else {
        call.cancel(refusal.getDescription(), null);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      super.onClose(refusal != null ? refusal : checkStatus(status, readEpoch(trailers)), trailers);
    }

    private @Nullable Status checkResponse(R response) {
      if (clusterUid == 0 && callEpoch < recoveryEpoch) {
        // A node below the minimum epoch must not bind the client to its cluster.
        return checkEpoch(callEpoch);
      }
      Status mismatch = null;
      if (response instanceof NodeStatus status) {
        mismatch = checkClusterUid(status.getTopology());
      } else if (response instanceof Topology topology) {
        mismatch = checkClusterUid(topology);
      }
      if (mismatch != null) {
        return mismatch; // A node checks the uid of all other calls itself.
      }
      recoveryEpoch = Math.max(recoveryEpoch, callEpoch);
      // An operator needs the status of a node that has not reached the epoch.
      return response instanceof NodeStatus ? null : checkEpoch(callEpoch);
    }

    /** {@code epoch} is null if the status comes from gRPC or a proxy, and not from a handler. */
    private Status checkStatus(Status status, @Nullable Long epoch) {
      if (status.isOk()) {
        return status;
      }
      if (epoch != null) {
        // A starting node's own reason says more than its epoch.
        Status mismatch = status.getCode() == Status.Code.UNAVAILABLE ? null : checkEpoch(epoch);
        return mismatch == null ? status : mismatch;
      }
      // gRPC reports RESOURCE_EXHAUSTED for calls that were applied too, and a proxy without a
      // backend may answer HTTP 404, which is UNIMPLEMENTED.
      boolean isTransportFailure =
          (isUnary && status.getCode() == Status.Code.RESOURCE_EXHAUSTED)
              || (clusterUid != 0 && status.getCode() == Status.Code.UNIMPLEMENTED);
      return isTransportFailure
          ? Status.UNAVAILABLE.withDescription(status.getCode() + ": " + status.getDescription())
          : status;
    }

    private @Nullable Status checkEpoch(long epoch) {
      return epoch >= recoveryEpoch
          ? null
          : Status.UNAVAILABLE.withDescription(
              "the node has recovery epoch "
                  + epoch
                  + ", and the client has seen "
                  + recoveryEpoch
                  + " or has it as its minimum: the node is catching up, or a recovery or restore has dropped it");
    }
  }
}
