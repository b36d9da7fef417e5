package dev.factd.raft.rpc;

import static dev.factd.raft.rpc.EntryLosses.MIN_LOSS_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class EntryLossesTest {
  private static final int NODE_ID = 1;
  private static final AppendEntriesRequest HEARTBEAT = AppendEntriesRequest.getDefaultInstance();
  private static final AppendEntriesRequest PROBE =
      AppendEntriesRequest.newBuilder().setData(ByteString.EMPTY).buildPartial();
  private static final AppendEntriesRequest ENTRIES =
      AppendEntriesRequest.newBuilder().addEntries(EntryMeta.getDefaultInstance()).buildPartial();
  private static final AppendEntriesResponse SUCCESS =
      AppendEntriesResponse.newBuilder().setTerm(1).setSuccess(true).build();

  private final EntryLosses losses = new EntryLosses();

  @Test
  void consecutiveLossesAffectAMemberUntilEntriesArrive() {
    recordAttempts(MIN_LOSS_COUNT - 1, null);
    assertThat(losses.listAffectedIds()).isEmpty();

    recordAttempts(1, createError(RaftError.ETIMEDOUT));
    assertThat(losses.listAffectedIds()).containsExactly(NODE_ID);

    recordAttempts(1, SUCCESS);
    recordAttempts(MIN_LOSS_COUNT - 1, null);
    assertThat(losses.listAffectedIds()).isEmpty();
  }

  @Test
  void pipelinedRequestsOfOneConnectionCountOnce() {
    for (int count = 0; count < 2 * MIN_LOSS_COUNT; count++) {
      losses.recordResponse(NODE_ID, HEARTBEAT, SUCCESS);
      losses.recordResponse(NODE_ID, ENTRIES, null);
    }

    assertThat(losses.listAffectedIds()).isEmpty();
  }

  @Test
  void refusalByABusyMemberIsNoLoss() {
    recordAttempts(2 * MIN_LOSS_COUNT, createError(RaftError.EBUSY));

    assertThat(losses.listAffectedIds()).isEmpty();
  }

  private void recordAttempts(int attemptCount, @Nullable Object response) {
    for (int attempt = 0; attempt < attemptCount; attempt++) {
      losses.recordResponse(NODE_ID, PROBE, SUCCESS);
      losses.recordResponse(NODE_ID, ENTRIES, response);
    }
  }

  private static ErrorResponse createError(RaftError error) {
    return ErrorResponse.newBuilder().setErrorCode(error.getNumber()).build();
  }
}
