package dev.factd.raft.storage;

import com.google.protobuf.ByteString;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.raft.stored.ControlEntry;
import dev.factd.raft.stored.SnapshotMeta;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes the members of a group in log records and snapshot files. */
public final class StoredMembers {
  /** A magic number (2 bytes), a version (1) and reserved bytes (3). */
  private static final ByteString BODY_PREFIX = ByteString.fromHex("bbd201000000");

  private static final String NODE_SUFFIX = ":1";

  private StoredMembers() {}

  public static LogRecord encodeConfiguration(long index, long term, Membership membership) {
    ControlEntry entry =
        ControlEntry.newBuilder()
            .setType(LogRecord.CONFIGURATION)
            .setTerm(term)
            .setIndex(index)
            .setData(ByteString.EMPTY)
            .addAllVoters(formatNodes(membership.members().voters()))
            .addAllLearners(formatNodes(membership.members().learners()))
            .addAllPreviousVoters(formatNodes(membership.previousVoters()))
            .build();
    byte[] body = BODY_PREFIX.concat(entry.toByteString()).toByteArray();
    return new LogRecord(index, term, LogRecord.CONFIGURATION, ByteBuffer.wrap(body));
  }

  public static Membership decodeConfiguration(LogRecord record) throws IOException {
    ControlEntry entry =
        ControlEntry.parseFrom(record.body().duplicate().position(BODY_PREFIX.size()));
    return parseMembership(
        entry.getVotersList(), entry.getLearnersList(), entry.getPreviousVotersList());
  }

  public static SnapshotMeta encodeSnapshotMeta(LogPosition position, Membership membership) {
    return SnapshotMeta.newBuilder()
        .setLastIncludedIndex(position.index())
        .setLastIncludedTerm(position.term())
        .addAllVoters(formatNodes(membership.members().voters()))
        .addAllLearners(formatNodes(membership.members().learners()))
        .addAllPreviousVoters(formatNodes(membership.previousVoters()))
        .build();
  }

  public static Membership decodeMembership(SnapshotMeta meta) {
    return parseMembership(
        meta.getVotersList(), meta.getLearnersList(), meta.getPreviousVotersList());
  }

  private static Membership parseMembership(
      List<String> voters, List<String> learners, List<String> previousVoters) {
    return new Membership(
        new Members(parseNodes(voters), parseNodes(learners)), parseNodes(previousVoters));
  }

  private static List<String> formatNodes(List<Integer> nodeIds) {
    return nodeIds.stream().map(id -> id + NODE_SUFFIX).toList();
  }

  private static List<Integer> parseNodes(List<String> nodes) {
    return nodes.stream()
        .map(node -> Integer.valueOf(node.substring(0, node.indexOf(':'))))
        .toList();
  }
}
