package dev.factd.raft.rpc;

import com.alipay.sofa.jraft.option.NodeOptions;
import java.util.function.BooleanSupplier;

/** Carries a replica's channel to the RPC client that SOFAJRaft creates for it. */
public final class TransportNodeOptions extends NodeOptions {
  final GroupChannel channel;
  final FollowerBatcher followers;
  final FollowerPositions positions;
  final BooleanSupplier mayCampaign;

  /** Requests for votes and pre-votes are dropped while {@code mayCampaign} returns false. */
  public TransportNodeOptions(
      GroupChannel channel,
      FollowerBatcher followers,
      FollowerPositions positions,
      BooleanSupplier mayCampaign) {
    this.channel = channel;
    this.followers = followers;
    this.positions = positions;
    this.mayCampaign = mayCampaign;
    setRpcDefaultTimeout(GroupChannel.SILENCE_TIMEOUT_MILLIS);
  }
}
