package dev.factd.core.node;

import dev.factd.core.api.RequestException;
import dev.factd.core.api.Requests;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.RootRecord;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.Pages;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.Limits;
import dev.factd.protocol.ScanEvidenceRequest;
import dev.factd.protocol.ScanEvidenceResponse;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Reads evidence for clients. It runs on the node loop, so it sees whole revisions. */
final class EvidenceReader {
  private EvidenceReader() {}

  static GetResponse getRecords(EvidenceTable table, GetRequest request) {
    if (table.getRevision() == 0) {
      // As the base_revision of a define, 0 would not order its retries against deletes.
      throw new RequestException(
          ErrorCode.ERROR_CODE_UNAVAILABLE, "the root group has not committed its first entry yet");
    }
    GetResponse.Builder response = GetResponse.newBuilder().setRevision(table.getRevision());
    long byteCount = 0;
    for (String key : request.getKeysList()) {
      RootRecord row = table.getRecord(KeyHash.of(KeyHash.EVIDENCE, key));
      EvidenceRecord record =
          row == null || row.isDeleted() || !row.key().toStringUtf8().equals(key)
              ? EvidenceRecord.newBuilder().setKey(key).build()
              : toRecord(row, table);
      byteCount += record.getSerializedSize();
      Requests.checkLimit("the response size in bytes", byteCount, Limits.MAX_MESSAGE_BYTES / 2);
      response.addRecords(record);
    }
    return response.build();
  }

  static ScanEvidenceResponse scanRecords(EvidenceTable table, ScanEvidenceRequest request) {
    LongArrayList page = new LongArrayList();
    long pageEnd = table.collectPage(KeyHash.EVIDENCE, request.getCursor(), Pages.PAGE_SIZE, page);
    ScanEvidenceResponse.Builder response = ScanEvidenceResponse.newBuilder();
    long nextCursor =
        Pages.visitPage(
            page,
            pageEnd,
            hash -> {
              RootRecord row = table.getRecord(hash);
              if (row == null
                  || row.isDeleted()
                  || !row.key().toStringUtf8().startsWith(request.getPrefix())) {
                return 0;
              }
              response.addRecords(toRecord(row, table));
              return row.value().size();
            });
    return response.setNextCursor(nextCursor).build();
  }

  private static EvidenceRecord toRecord(RootRecord row, EvidenceTable table) {
    EvidenceRecord.Builder record = EvidenceRecord.newBuilder();
    if (row.deadlineMillis() != 0) {
      record.setTtlRemainingMs(
          (int) Math.max(1, row.deadlineMillis() - 1 - table.getClockMillis()));
    }
    return record.setKeyBytes(row.key()).setVersion(row.version()).setValue(row.value()).build();
  }
}
