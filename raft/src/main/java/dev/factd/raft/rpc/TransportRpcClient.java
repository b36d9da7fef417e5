package dev.factd.raft.rpc;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/**
 * Sends SOFAJRaft's requests through a {@link GroupChannel}. Every peer counts as connected, so
 * SOFAJRaft never blocks to connect; a call to a disconnected peer fails at once instead.
 */
final class TransportRpcClient implements RpcClient {
  private volatile @Nullable TransportNodeOptions options;

  @Override
  public boolean init(RpcOptions rpcOptions) {
    options = (TransportNodeOptions) rpcOptions;
    return true;
  }

  @Override
  public void invokeAsync(
      Endpoint endpoint,
      Object request,
      InvokeContext context,
      InvokeCallback callback,
      long timeoutMillis)
      throws RemotingException {
    TransportNodeOptions nodeOptions = requireNonNull(options);
    if (request instanceof RequestVoteRequest && !nodeOptions.mayCampaign.getAsBoolean()) {
      throw new RemotingException("the replica is recovering");
    }
    int nodeId = Peers.toNodeId(endpoint);
    Message message = (Message) request;
    if (!(message instanceof AppendEntriesRequest append)) {
      nodeOptions.channel.startCall(nodeId, message, timeoutMillis, callback);
      return;
    }
    InvokeCallback recorder = nodeOptions.positions.recordResponse(nodeId, append, callback);
    if (GroupChannel.isBulk(append)) {
      nodeOptions.followers.sendEntries(nodeId, append, recorder);
    } else {
      nodeOptions.channel.startCall(nodeId, append, timeoutMillis, recorder);
    }
  }

  @Override
  public Object invokeSync(
      Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis) {
    throw new UnsupportedOperationException("Only a connection check makes a blocking call");
  }

  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return true;
  }

  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    return true;
  }

  @Override
  public void closeConnection(Endpoint endpoint) {}

  @Override
  public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

  @Override
  public void shutdown() {}
}
