package dev.factd.core.lookup;

import dev.factd.core.fact.RecordView;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;

/** Builds the results that both replicas and leaders give. */
final class LookupResults {
  private LookupResults() {}

  static LookupResult.Builder createValidResult(RecordView record) {
    return LookupResult.newBuilder()
        .setStatus(FactStatus.FACT_STATUS_VALID)
        .setVersion(record.getVersion())
        .setValue(record.getValue());
  }

  /** {@code checkedRevision} was read from the evidence table before the record was checked. */
  static void addRevisions(LookupResult.Builder result, RecordView record, long checkedRevision) {
    result
        .setValidFromRevision(record.getValidatedRevision())
        .setValidThroughRevision(Math.max(checkedRevision, record.getValidatedRevision()));
  }
}
