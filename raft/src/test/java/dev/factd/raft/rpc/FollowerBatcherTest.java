package dev.factd.raft.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.factd.raft.proto.ReplicaProtos.CommitNotice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 leads. The followers acknowledge entry 1 in the order of their ids. */
class FollowerBatcherTest implements FollowerBatcher.Sender {
  private record Call(int nodeId, AppendEntriesRequest request, InvokeCallback callback) {
    void sendAcknowledgement() {
      callback.complete(
          AppendEntriesResponse.newBuilder().setTerm(request.getTerm()).setSuccess(true).build(),
          null);
    }
  }

  private final List<Integer> voters = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();
  private final List<Message> notices = new ArrayList<>();
  private final List<Runnable> timers = new ArrayList<>();
  private final List<Integer> answeredIndexes = new ArrayList<>();
  private long nowMillis;
  private FollowerBatcher batcher = createBatcher(true);

  @Test
  void delaysOnlyNoticesWithoutEntryBatching() {
    batcher = createBatcher(false);
    startGroup(3);
    submitEntry(2, 1, 2, "a");
    batcher.sendNotice(2, createNotice(1, 2));
    submitEntry(2, 1, 3, "b");
    batcher.sendNotice(2, createNotice(1, 3));
    assertThat(calls).map(call -> call.request.getCommittedIndex()).containsExactly(0L, 2L);
    assertThat(notices).isEmpty();
    expireInterval();
    assertThat(notices).containsExactly(createNotice(1, 3));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void sendsEachEntryAtOnceToTheFastestMajority(int voterCount) {
    startGroup(voterCount);
    replicateEntry(2);
    assertThat(calls).map(Call::nodeId).isEqualTo(voters.subList(1, voterCount / 2 + 1));
  }

  @Test
  void mergesDelayedRequestsWithTheNoticeAndAnswersEach() {
    startGroup(3);
    submitEntry(2, 1, 2, "a");
    submitEntry(2, 1, 3, "bc");
    batcher.sendNotice(2, createNotice(1, 3));
    expireInterval();

    assertThat(notices).isEmpty();
    assertThat(calls).hasSize(1);
    AppendEntriesRequest request = calls.getFirst().request;
    assertThat(request.getPrevLogIndex()).isEqualTo(1);
    assertThat(request.getCommittedIndex()).isEqualTo(3);
    assertThat(request.getEntriesList()).map(EntryMeta::getDataLen).containsExactly(1L, 2L);
    assertThat(request.getData().toStringUtf8()).isEqualTo("abc");
    calls.getFirst().sendAcknowledgement();
    assertThat(answeredIndexes).containsExactly(2, 3);
  }

  @Test
  void mergesNothingAcrossTermsOrGaps() {
    startGroup(3);
    submitEntry(2, 1, 2, "a");
    batcher.sendNotice(2, createNotice(3, 2));
    submitEntry(2, 2, 3, "b");
    submitEntry(2, 2, 3, "b");
    expireInterval();
    assertThat(calls).map(call -> call.request.getTerm()).containsExactly(1L, 2L, 2L);
    assertThat(calls).map(call -> call.request.getCommittedIndex()).containsOnly(0L);
    assertThat(notices).containsExactly(createNotice(3, 2));
  }

  @Test
  void replacesAFollowerThatIsOvertaken() {
    startGroup(3);
    replicateEntry(2);
    expireInterval();
    calls.getLast().sendAcknowledgement();
    replicateEntry(3);
    calls.clear();
    replicateEntry(4);
    assertThat(calls).map(Call::nodeId).containsExactly(2);
  }

  @Test
  void replacesAFailedFollowerAtOnce() {
    startGroup(3);
    replicateEntry(2);
    calls.removeFirst().callback.complete(null, new RemotingException("disconnected"));
    assertThat(calls).map(Call::nodeId).containsExactly(2);
  }

  @Test
  void sendsAFullBatchAtOnce() {
    startGroup(3);
    submitEntry(2, 1, 2, "a".repeat(FollowerBatcher.MAX_BATCH_BYTES));
    for (int offset = 0; offset < FollowerBatcher.MAX_REQUEST_COUNT; offset++) {
      submitEntry(2, 1, 3 + offset, "b");
    }
    assertThat(calls)
        .map(call -> call.request.getEntriesCount())
        .containsExactly(1, FollowerBatcher.MAX_REQUEST_COUNT);
  }

  @Test
  void delaysNothingAfterAnIdleInterval() {
    startGroup(3);
    nowMillis += FollowerBatcher.INTERVAL_MILLIS;
    assertNoDelay(2);
  }

  @Test
  void delaysNothingToANodeOutsideTheVoters() {
    startGroup(3);
    submitEntry(3, 1, 1, "a");
    calls.removeFirst().sendAcknowledgement();
    batcher.sendNotice(3, createNotice(1, 1));
    assertNoDelay(3);
  }

  @Override
  public void sendEntries(int nodeId, AppendEntriesRequest request, InvokeCallback callback) {
    calls.add(new Call(nodeId, request, callback));
  }

  @Override
  public void sendMessage(int nodeId, Message message) {
    notices.add(message);
  }

  private FollowerBatcher createBatcher(boolean batchesEntries) {
    return new FollowerBatcher(
        batchesEntries, this, () -> voters, () -> nowMillis, (task, _) -> timers.add(task));
  }

  private void assertNoDelay(int nodeId) {
    submitEntry(nodeId, 1, 2, "a");
    batcher.sendNotice(nodeId, createNotice(1, 2));
    assertThat(calls).hasSize(1);
    assertThat(notices).endsWith(createNotice(1, 2));
  }

  private void startGroup(int voterCount) {
    IntStream.range(0, voterCount).forEach(voters::add);
    replicateEntry(1);
    calls.forEach(Call::sendAcknowledgement);
    calls.forEach(call -> batcher.sendNotice(call.nodeId, createNotice(1, 1)));
    calls.clear();
    notices.clear();
    answeredIndexes.clear();
  }

  private void expireInterval() {
    nowMillis += FollowerBatcher.INTERVAL_MILLIS;
    timers.removeFirst().run();
  }

  private void replicateEntry(int index) {
    voters.stream().skip(1).forEach(nodeId -> submitEntry(nodeId, 1, index, "a"));
  }

  private void submitEntry(int nodeId, long term, int index, String payload) {
    batcher.sendEntries(
        nodeId,
        AppendEntriesRequest.newBuilder()
            .setGroupId("group")
            .setServerId("leader")
            .setPeerId("follower")
            .setTerm(term)
            .setPrevLogTerm(1)
            .setPrevLogIndex(index - 1)
            .setCommittedIndex(0)
            .addEntries(
                EntryMeta.newBuilder()
                    .setTerm(term)
                    .setType(EntryType.ENTRY_TYPE_DATA)
                    .setDataLen(payload.length()))
            .setData(ByteString.copyFromUtf8(payload))
            .build(),
        (_, _) -> answeredIndexes.add(index));
  }

  private static CommitNotice createNotice(long term, long index) {
    return CommitNotice.newBuilder().setTerm(term).setIndex(index).build();
  }
}
