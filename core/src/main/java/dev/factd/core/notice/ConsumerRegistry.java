package dev.factd.core.notice;

import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;

/** The consumers that are connected to one node, by subscription. Any thread may call it. */
public final class ConsumerRegistry {
  private final Map<String, List<ConsumerSession>> sessions = new ConcurrentSkipListMap<>();

  /** Ends the consumer's earlier session, whose connection may be dead without the node knowing. */
  public synchronized void addSession(ConsumerSession session) {
    List<ConsumerSession> members = new ArrayList<>(List.of(session));
    for (ConsumerSession member : getSessions(session.getSubscription())) {
      if (member.isSameConsumer(session)) {
        member.sink.fail(
            new RequestException(
                ErrorCode.ERROR_CODE_UNAVAILABLE, "a newer stream has the same consumer_id"));
      } else {
        members.add(members.size() - 1, member);
      }
    }
    members.sort(Comparator.comparingLong(member -> member.hello.getConsumerId()));
    sessions.put(session.getSubscription(), List.copyOf(members));
  }

  public synchronized void removeSession(ConsumerSession session) {
    String name = session.getSubscription();
    sessions.computeIfPresent(
        name, (_, existing) -> existing.stream().filter(member -> member != session).toList());
    sessions.remove(name, List.<ConsumerSession>of());
  }

  /** Returns the sessions in the order of their consumer ids, which is the same on every node. */
  List<ConsumerSession> getSessions(String subscription) {
    return sessions.getOrDefault(subscription, List.of());
  }

  Set<String> getSubscriptionNames() {
    return sessions.keySet();
  }
}
