package dev.factd.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.junit.jupiter.api.Test;

class SinkStateTest {
  private static final SinkState.Identity IDENTITY =
      new SinkState.Identity("id", 3, "name", "a/", 9);

  private final SinkState state = new SinkState();
  // The state topic after a compaction: the last record of each key, in offset order.
  private final Map<Byte, SinkState.Encoded> compactedTopic = new LinkedHashMap<>();

  @Test
  void compactedRecordsRestoreEveryVersion() throws IOException {
    state.startSynchronization(IDENTITY);
    state.finishSynchronization(List.of(7L), 40);
    for (int version = 1; version <= 700; version++) {
      assertThat(state.advanceVersion(encodeKey(version), version)).isTrue();
      logRecord();
    }

    SinkState restored = restoreState();

    assertThat(restored.getIdentity()).isEqualTo(IDENTITY);
    assertThat(restored.getBaselineRevision()).isEqualTo(40);
    assertThat(restored.adoptClusterUid(10)).isFalse();
    assertThat(restored.isSynchronizedWith(List.of(7L))).isTrue();
    assertThat(restored.isSynchronizedWith(List.of(7L, 8L))).isFalse();
    for (int version = 1; version <= 700; version++) {
      assertThat(restored.advanceVersion(encodeKey(version), version)).isFalse();
    }
    assertThat(restored.advanceVersion(encodeKey(700), 701)).isTrue();
  }

  /** After a split, a child's versions may be below those that its parent has had since. */
  @Test
  void versionOfOneSlotHidesNoNoticeOfAnother() {
    assertThat(state.advanceVersion(encodeKey(1), 1000)).isTrue();

    assertThat(state.advanceVersion(encodeKey(2), 950)).isTrue();
    assertThat(state.advanceVersion(encodeKey(2), 900)).isFalse();
  }

  @Test
  void unfinishedSynchronizationVoidsEarlierRecords() throws IOException {
    state.startSynchronization(IDENTITY);
    state.finishSynchronization(List.of(7L), 40);
    logRecord();
    state.advanceVersion(encodeKey(1), 1000);
    logRecord();
    state.startSynchronization(IDENTITY);
    logRecord();

    SinkState restored = restoreState();

    assertThat(restored.isSynchronizedWith(List.of(7L))).isFalse();
    assertThat(restored.advanceVersion(encodeKey(1), 5)).isTrue();
  }

  @Test
  void checkpointWithoutHeadersContinuesInTheCurrentCluster() throws IOException {
    // IDENTITY and subscription id 7, in the format of release 0.6.0.
    state.applyRecord(
        HexFormat.of().parseHex("010102696403046e616d6502612f0107"), new RecordHeaders());

    assertThat(state.adoptClusterUid(9)).isTrue();
    assertThat(state.getIdentity()).isEqualTo(IDENTITY);
    assertThat(state.isSynchronizedWith(List.of(7L))).isTrue();
  }

  @Test
  void foreignRecordIsRefused() {
    assertThatThrownBy(() -> state.applyRecord("{}".getBytes(UTF_8), new RecordHeaders()))
        .hasMessage("format version 123 is not 1");
  }

  private void logRecord() {
    SinkState.Encoded record = state.takeRecord();
    compactedTopic.remove(record.key()[0]);
    compactedTopic.put(record.key()[0], record);
  }

  private SinkState restoreState() throws IOException {
    SinkState restored = new SinkState();
    for (SinkState.Encoded record : compactedTopic.values()) {
      restored.applyRecord(record.value(), record.headers());
    }
    return restored;
  }

  private static byte[] encodeKey(int index) {
    return ("a/" + index).getBytes(UTF_8);
  }
}
