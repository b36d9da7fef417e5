package dev.factd.raft;

import static dev.factd.raft.TestCluster.await;

import dev.factd.consensus.raft.RaftMessage.AppendRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Withholds chosen frames, so that a test fixes their order. Thread-safe. */
final class FrameHolder implements Consumer<ReceivedFrame> {
  private final List<ReceivedFrame> heldFrames = new ArrayList<>();
  private final List<ReceivedFrame> receivedFrames = new ArrayList<>();
  private Predicate<ReceivedFrame> shouldHold = _ -> false;

  @Override
  public synchronized void accept(ReceivedFrame frame) {
    receivedFrames.add(frame);
    if (shouldHold.test(frame)) {
      heldFrames.add(frame);
    } else if (!isProbeBehindHeldEntries(frame)) {
      frame.deliver();
    }
  }

  /** Such a probe would follow the entries on their lane. The leader repeats it. */
  private boolean isProbeBehindHeldEntries(ReceivedFrame frame) {
    return frame.message() instanceof AppendRequest request
        && request.entries().isEmpty()
        && isHolding(
            held ->
                held.senderId() == frame.senderId()
                    && held.getReceiverId() == frame.getReceiverId()
                    && !held.getEntries().isEmpty());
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
    shouldHold = _ -> false;
  }

  /** Returns the matching frames that have arrived so far, held or not. */
  synchronized List<ReceivedFrame> listFrames(Predicate<ReceivedFrame> condition) {
    return receivedFrames.stream().filter(condition).toList();
  }

  private synchronized Optional<ReceivedFrame> pollFrame(Predicate<ReceivedFrame> condition) {
    Optional<ReceivedFrame> frame = heldFrames.stream().filter(condition).findFirst();
    frame.ifPresent(heldFrames::remove);
    return frame;
  }
}
