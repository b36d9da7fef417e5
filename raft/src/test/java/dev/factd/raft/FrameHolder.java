package dev.factd.raft;

import static dev.factd.raft.TestCluster.await;

import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.google.protobuf.Message;
import dev.factd.raft.proto.ReplicaProtos.CallQuery;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Withholds chosen frames, so that a test fixes their order. Thread-safe. */
final class FrameHolder implements Consumer<ReceivedFrame> {
  private final Map<Long, ReceivedFrame> requestsByCallId = new LinkedHashMap<>();
  private final List<ReceivedFrame> heldFrames = new ArrayList<>();
  private final Set<Long> heldCallIds = new HashSet<>();
  private Predicate<ReceivedFrame> shouldHold = _ -> false;

  @Override
  public synchronized void accept(ReceivedFrame received) {
    long callId = received.frame().callId();
    if (received.getMessage() instanceof CallQuery
        || received.getMessage() instanceof ErrorResponse) {
      // These would follow the held frame on its lane.
      if (!heldCallIds.contains(callId)) {
        received.deliver();
      }
      return;
    }
    if (!received.frame().isResponse()) {
      requestsByCallId.put(callId, received);
    }
    if (shouldHold.test(received)) {
      heldFrames.add(received);
      heldCallIds.add(callId);
    } else {
      received.deliver();
    }
  }

  synchronized void holdFrames(Predicate<ReceivedFrame> condition) {
    shouldHold = condition;
  }

  /** Waits for a held frame that meets {@code condition}, and removes it without delivering it. */
  ReceivedFrame takeFrame(Predicate<ReceivedFrame> condition) {
    return await().until(() -> pollFrame(condition), Optional::isPresent).orElseThrow();
  }

  synchronized boolean isHolding(Predicate<ReceivedFrame> condition) {
    return heldFrames.stream().anyMatch(condition);
  }

  /** Delivers the held frames, and holds no more. */
  synchronized void releaseFrames() {
    heldFrames.forEach(ReceivedFrame::deliver);
    dropFrames();
  }

  /** Drops the held frames, and holds no more. */
  synchronized void dropFrames() {
    heldFrames.clear();
    heldCallIds.clear();
    shouldHold = _ -> false;
  }

  /** Returns the request of the call that {@code received} belongs to. */
  synchronized Message getRequest(ReceivedFrame received) {
    return requestsByCallId.get(received.frame().callId()).getMessage();
  }

  synchronized long countCalls(Predicate<ReceivedFrame> requestCondition) {
    return requestsByCallId.values().stream().filter(requestCondition).count();
  }

  private synchronized Optional<ReceivedFrame> pollFrame(Predicate<ReceivedFrame> condition) {
    Optional<ReceivedFrame> frame = heldFrames.stream().filter(condition).findFirst();
    frame.ifPresent(heldFrames::remove);
    return frame;
  }
}
