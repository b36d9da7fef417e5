package dev.factd.core.notice;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** The consumers that are connected to one node, by subscription. Any thread may call it. */
public final class ConsumerRegistry {
  private final Map<String, List<ConsumerSession>> sessions = new ConcurrentSkipListMap<>();

  public void addSession(ConsumerSession session) {
    sessions.merge(
        session.getSubscription(),
        List.of(session),
        (existing, added) ->
            Stream.concat(existing.stream(), added.stream())
                .sorted(Comparator.comparingLong(member -> member.hello.getConsumerId()))
                .toList());
  }

  public void removeSession(ConsumerSession session) {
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
