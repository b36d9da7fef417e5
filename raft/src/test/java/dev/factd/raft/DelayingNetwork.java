package dev.factd.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Pauses single connections, which keep their order as TCP does. Thread-safe. */
final class DelayingNetwork implements Consumer<ReceivedFrame> {
  record Link(int senderId, int receiverId, boolean isBulk) {}

  private final Map<Link, List<ReceivedFrame>> pausedLinks = new HashMap<>();

  @Override
  public synchronized void accept(ReceivedFrame frame) {
    Link link = new Link(frame.senderId(), frame.getReceiverId(), frame.isBulk());
    List<ReceivedFrame> queue = pausedLinks.get(link);
    if (queue == null) {
      frame.deliver();
    } else {
      queue.add(frame);
    }
  }

  synchronized void pauseLink(Link link) {
    pausedLinks.putIfAbsent(link, new ArrayList<>());
  }

  /** Delivers the frames that wait on {@code link}, or drops them as a broken connection does. */
  synchronized void resumeLink(Link link, boolean shouldDrop) {
    List<ReceivedFrame> queue = pausedLinks.remove(link);
    if (queue != null && !shouldDrop) {
      queue.forEach(ReceivedFrame::deliver);
    }
  }

  synchronized void resumeLinks() {
    pausedLinks.values().forEach(queue -> queue.forEach(ReceivedFrame::deliver));
    pausedLinks.clear();
  }
}
