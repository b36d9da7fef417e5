package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.FactdClient;
import dev.factd.client.NoticeConsumer;
import dev.factd.client.NoticeHandler;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Records the distinct notices that a subscriber receives. Thread-safe. */
final class NoticeRecorder implements NoticeHandler {
  private final Map<String, NavigableMap<Long, Notice>> noticesByKey = new HashMap<>();
  private int noticeCount;

  /** Creates a subscription that is named after its prefix, and consumes it. */
  NoticeConsumer subscribe(FactdClient client, String prefix) {
    client.subscribe(prefix, prefix);
    return client.consume(prefix, this);
  }

  @Override
  public void handleBatch(NoticeBatch batch) {
    batch.getNoticesList().forEach(this::recordNotice);
  }

  synchronized void recordNotice(Notice notice) {
    Map<Long, Notice> notices = noticesByKey.computeIfAbsent(notice.getKey(), _ -> new TreeMap<>());
    if (notices.put(notice.getVersion(), notice) == null) {
      noticeCount++;
    }
  }

  synchronized int getNoticeCount() {
    return noticeCount;
  }

  synchronized Set<String> getKeys() {
    return Set.copyOf(noticesByKey.keySet());
  }

  /** In version order. */
  synchronized List<Notice> getNotices(String key) {
    return List.copyOf(noticesByKey.getOrDefault(key, Collections.emptyNavigableMap()).values());
  }

  List<Long> getVersions(String key) {
    return getNotices(key).stream().map(Notice::getVersion).toList();
  }

  /** Waits for the notice of each version in {@code versionsByKey}. */
  void waitForVersions(Map<String, Long> versionsByKey) {
    waitUntil(
        "every version has a notice",
        () ->
            versionsByKey.entrySet().stream()
                .allMatch(entry -> getVersions(entry.getKey()).contains(entry.getValue())));
  }

  /** Waits for the notice of {@code version}, and asserts that the fact has no other. */
  void assertOnlyVersion(String key, long version) {
    waitForVersions(Map.of(key, version));
    assertThat(getVersions(key)).containsExactly(version);
  }
}
