package dev.factd.raft.rpc;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.factd.consensus.Members;
import dev.factd.consensus.rejoin.Membership;
import java.util.Collection;
import java.util.List;

/** Maps node ids to SOFAJRaft's peer ids. Node 3 is {@code 3:1}; the port has no meaning. */
public final class Peers {
  private static final int PORT = 1;

  private Peers() {}

  public static PeerId toPeerId(int nodeId) {
    return new PeerId(Integer.toString(nodeId), PORT);
  }

  public static int toNodeId(Endpoint endpoint) {
    return Integer.parseInt(endpoint.getIp());
  }

  public static Configuration toConfiguration(Members members) {
    return new Configuration(toPeerIds(members.voters()), toPeerIds(members.learners()));
  }

  public static Membership toMembership(ConfigurationEntry entry) {
    Configuration current = entry.getConf();
    return new Membership(
        new Members(toNodeIds(current.getPeers()), toNodeIds(current.getLearners())),
        toNodeIds(entry.getOldConf().getPeers()));
  }

  public static Membership toMembership(SnapshotMeta meta) {
    return new Membership(
        new Members(parseNodeIds(meta.getPeersList()), parseNodeIds(meta.getLearnersList())),
        parseNodeIds(meta.getOldPeersList()));
  }

  /** Converts between SOFAJRaft's snapshot metadata and the stored one, which has its encoding. */
  public static <T> T convertMeta(Message meta, Parser<T> parser) {
    try {
      return parser.parseFrom(meta.toByteString());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("snapshot metadata is incomplete: " + meta, e);
    }
  }

  private static List<Integer> parseNodeIds(List<String> peers) {
    return toNodeIds(peers.stream().map(PeerId::parsePeer).toList());
  }

  private static List<PeerId> toPeerIds(List<Integer> nodeIds) {
    return nodeIds.stream().map(Peers::toPeerId).toList();
  }

  private static List<Integer> toNodeIds(Collection<PeerId> peers) {
    return peers.stream().map(peer -> toNodeId(peer.getEndpoint())).toList();
  }
}
