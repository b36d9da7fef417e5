package dev.factd.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.Put;
import dev.factd.protocol.WriteRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AuditLogTest {
  @ParameterizedTest
  @CsvSource({
    "factd/guard/cost/, 2",
    "factd/define-on-read/quote/, 2",
    "factd/source/erp/position, 0",
    "rate, 0"
  })
  void onlyRecordsThatConfigureTheClusterAreAdministrative(String key, int expectedCount) {
    WriteRequest request =
        WriteRequest.newBuilder()
            .addChanges(Change.newBuilder().setPut(Put.newBuilder().setKey(key)))
            .addChanges(Change.newBuilder().setDeleteEvidence(key))
            .build();

    assertThat(request.getChangesList())
        .filteredOn(AuditLog::isAdministrative)
        .hasSize(expectedCount);
  }
}
