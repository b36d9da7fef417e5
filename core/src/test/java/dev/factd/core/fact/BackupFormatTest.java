package dev.factd.core.fact;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.root.EvidenceTable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class BackupFormatTest {
  private final FactStore store = new FactStore(new EvidenceTable(), new DiscardingNoticeLog());

  /** The commands of 0.6.0 would read the totals as the dictionary. */
  @Test
  void totalsOfARolloutDoNotChangeACapture() throws IOException {
    byte[] expected = writeBackup();

    store.getMoves().addCounts(1, new MoveTotals.Counts(2, 3, 4));

    assertThat(writeBackup()).isEqualTo(expected);
  }

  private byte[] writeBackup() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (var snapshot = store.captureBackup()) {
      snapshot.writeTo(output);
    }
    return output.toByteArray();
  }
}
