package dev.factd.core.fact;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.root.EvidenceTable;
import dev.factd.protocol.NoticeBatch;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutboxLagTest {
  private static final long EPOCH = 1_800_000_000_000_000L;

  @Test
  void lagOmitsTheVersionsThatAnEpochSkips() throws IOException {
    FactStore store = new FactStore(new EvidenceTable(), new TestNoticeLog());
    Outbox outbox = store.getOutbox();
    outbox.subscribe("cache", "", 1, false, true);
    appendBatch(outbox, 10);
    appendBatch(outbox, EPOCH);
    appendBatch(outbox, EPOCH + 5);
    assertLag(outbox, 15);

    outbox.advanceCursor("cache", EPOCH);

    assertLag(outbox, 5);
  }

  private static void appendBatch(Outbox outbox, long lastVersion) {
    outbox.appendNotices(
        lastVersion, NoticeBatch.newBuilder().setLastVersion(lastVersion).build().toByteArray());
  }

  private static void assertLag(Outbox outbox, long expectedCount) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    outbox.copyForSnapshot().writeTo(new DataOutputStream(bytes));
    Outbox loaded = new Outbox(new TestNoticeLog());
    loaded.readFrom(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
    for (Outbox replica : List.of(outbox, loaded)) {
      assertThat(replica.countVersionsAfter(replica.findSlowestSubscription().cursor()))
          .isEqualTo(expectedCount);
    }
  }
}
