package dev.factd.core.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.core.api.RequestException;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.TestEvidence;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.GetRequest;
import org.junit.jupiter.api.Test;

class EvidenceReaderTest {
  @Test
  void readNeverReportsRevisionZero() {
    EvidenceTable table = new EvidenceTable();
    GetRequest request = GetRequest.getDefaultInstance();
    assertThatThrownBy(() -> EvidenceReader.getRecords(table, request))
        .isInstanceOfSatisfying(
            RequestException.class,
            error ->
                assertThat(error.getDetail().getCode())
                    .isEqualTo(ErrorCode.ERROR_CODE_UNAVAILABLE));

    TestEvidence.changeKey(table, 0);

    assertThat(EvidenceReader.getRecords(table, request).getRevision()).isPositive();
  }
}
