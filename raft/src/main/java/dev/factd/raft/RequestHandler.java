package dev.factd.raft;

import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.raft.jraft.RaftNode;
import dev.factd.raft.proto.ReplicaProtos.CallQuery;
import dev.factd.raft.proto.ReplicaProtos.ChunkRequest;
import dev.factd.raft.proto.ReplicaProtos.CommitNotice;
import dev.factd.raft.proto.ReplicaProtos.Query;
import dev.factd.raft.proto.ReplicaProtos.ReplicationNotice;
import dev.factd.raft.proto.ReplicaProtos.Reply;
import dev.factd.raft.rpc.Frame;
import dev.factd.raft.rpc.GroupChannel;
import dev.factd.raft.rpc.Responder;
import dev.factd.raft.storage.SupersededFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the requests that the rejoin rule admits to SOFAJRaft. Runs on the group thread. */
final class RequestHandler {
  private static final Logger LOG = LoggerFactory.getLogger(RequestHandler.class);

  /** SOFAJRaft keeps entries in memory until they are applied. Beyond this, it gets no more. */
  private static final long MAX_UNAPPLIED_BYTES = 32 << 20;

  private static final String NOT_ADMITTED = "the rejoin rule does not admit the request yet";

  private record Batch(long lastIndex, long bytes) {}

  private final RaftNode node;
  private final GroupChannel channel;
  private final RejoinDriver rejoin;
  private final ElectionTrigger elections;
  private final SnapshotTransfers transfers;
  private final LogCompactor compactor;
  private final SupersededFiles supersededFiles;
  private final ArrayDeque<Batch> unappliedBatches = new ArrayDeque<>();

  private long unappliedBytes;
  private LogPosition announcedCommit = LogPosition.EMPTY;
  private volatile long acceptedTerm;

  RequestHandler(
      RaftNode node,
      GroupChannel channel,
      RejoinDriver rejoin,
      ElectionTrigger elections,
      SnapshotTransfers transfers,
      LogCompactor compactor,
      SupersededFiles supersededFiles) {
    this.node = node;
    this.channel = channel;
    this.rejoin = rejoin;
    this.elections = elections;
    this.transfers = transfers;
    this.compactor = compactor;
    this.supersededFiles = supersededFiles;
  }

  /** Returns the highest term of an admitted leader. Any thread may call it. */
  long getAcceptedTerm() {
    return acceptedTerm;
  }

  void handleRequest(int senderId, Frame frame) {
    if (frame.message() instanceof CallQuery query) {
      channel.answerQuery(senderId, frame.callId(), query);
      return;
    }
    Responder responder = new Responder(channel, senderId, frame.callId());
    switch (frame.message()) {
      case AppendEntriesRequest request -> handleAppend(senderId, request, responder);
      case CommitNotice notice -> {
        announcedCommit = new LogPosition(notice.getTerm(), notice.getIndex());
        node.commitThrough(announcedCommit);
      }
      case ReplicationNotice notice -> compactor.compactThrough(notice.getIndex());
      case RequestVoteRequest request -> handleVote(senderId, request, responder);
      case TimeoutNowRequest request -> {
        if (rejoin.mayCampaign()) {
          responder.sendIfPresent(node.handleTimeoutNowRequest(request, responder));
        } else {
          responder.refuse(NOT_ADMITTED);
        }
      }
      case InstallSnapshotRequest request -> {
        if (admitLeader(senderId, request.getTerm(), request.getMeta().getLastIncludedIndex())) {
          transfers.installSnapshot(request, responder);
        } else {
          responder.refuse(NOT_ADMITTED);
        }
      }
      case ChunkRequest request -> transfers.sendChunk(request, responder);
      case Query query -> rejoin.answerQuery(senderId, query);
      case Reply reply -> rejoin.handleReply(senderId, reply);
      default -> LOG.warn("Node {} sent {} as a request", senderId, frame.message().getClass());
    }
  }

  private boolean admitLeader(int senderId, long term, long commitIndex) {
    if (!rejoin.admitLeader(senderId, term, commitIndex)) {
      return false;
    }
    if (term > acceptedTerm) {
      saveFilesIfSuperseded(term);
    }
    if (term >= acceptedTerm) {
      acceptedTerm = term;
      elections.onLeaderContact(senderId);
    }
    return true;
  }

  /** The leader of a recovery, unlike any other, may overwrite committed entries. */
  private void saveFilesIfSuperseded(long leaderTerm) {
    if (!RecoveryEpoch.isBetween(acceptedTerm, leaderTerm)) {
      return;
    }
    LogPosition lastEntry = node.readState().lastEntry();
    if (lastEntry.index() > 0 && RecoveryEpoch.isBetween(lastEntry.term(), leaderTerm)) {
      try {
        supersededFiles.saveCopy(lastEntry);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot copy the log to orphaned/ before a recovery", e);
      }
    }
  }

  private void handleAppend(int senderId, AppendEntriesRequest request, Responder responder) {
    if (!admitLeader(senderId, request.getTerm(), request.getCommittedIndex())) {
      responder.refuse(NOT_ADMITTED);
      return;
    }
    if (request.getEntriesCount() > 0 && isApplyBehind()) {
      responder.refuse("the state machine is behind");
      return;
    }
    if (request.getEntriesCount() > 0) {
      LogPosition lastEntry =
          new LogPosition(
              request.getEntriesList().getLast().getTerm(),
              request.getPrevLogIndex() + request.getEntriesCount());
      // This replica may have started an earlier epoch that nobody else has. The leader needs its
      // acknowledgement to start the next one, after which the earlier one must never win an
      // election.
      if (RecoveryEpoch.isDue(lastEntry)
          && lastEntry.index() <= node.getFsmCaller().getLastAppliedIndex()) {
        rejoin.raiseLowerBound(lastEntry);
      }
    }
    Message response = node.handleAppendEntriesRequest(request, responder);
    responder.sendIfPresent(response);
    if (response == null) {
      int entryCount = request.getEntriesCount();
      long bytes = request.getData().size() + (long) entryCount * Applier.ENTRY_OVERHEAD_BYTES;
      unappliedBatches.add(new Batch(request.getPrevLogIndex() + entryCount, bytes));
      unappliedBytes += bytes;
      // A notice travels on another lane, so it may have overtaken its entry.
      node.commitThrough(announcedCommit);
    }
  }

  /** Uncommitted entries never block: their commit may need the entries that follow. */
  private boolean isApplyBehind() {
    long appliedIndex = node.getFsmCaller().getLastAppliedIndex();
    while (!unappliedBatches.isEmpty() && unappliedBatches.getFirst().lastIndex <= appliedIndex) {
      unappliedBytes -= unappliedBatches.removeFirst().bytes;
    }
    return unappliedBytes > MAX_UNAPPLIED_BYTES && node.getCommitIndex() > appliedIndex;
  }

  private void handleVote(int senderId, RequestVoteRequest request, Responder responder) {
    LogPosition lastEntry = new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
    if (!rejoin.mayVote(senderId, request.getTerm(), lastEntry)
        || (request.getPreVote() && elections.preemptPreVote(senderId, lastEntry))) {
      // The term lets a candidate that is behind move past the terms that this replica refuses.
      responder.sendResponse(
          RequestVoteResponse.newBuilder()
              .setTerm(node.readState().term())
              .setGranted(false)
              .build());
      return;
    }
    Message response =
        request.getPreVote()
            ? node.handlePreVoteRequest(request)
            : node.handleRequestVoteRequest(request);
    responder.sendResponse(response);
    if (response instanceof RequestVoteResponse vote) {
      if (vote.getGranted()) {
        elections.onVoteGranted(request.getPreVote());
      } else if (!request.getPreVote()
          && vote.getTerm() == request.getTerm()
          && node.getNodeState() == State.STATE_CANDIDATE) {
        elections.onRivalCandidate(senderId, lastEntry);
      }
    }
  }
}
