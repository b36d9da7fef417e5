package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.Dictionary;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.fact.TestCommit;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Definition;
import java.util.List;
import org.junit.jupiter.api.Test;

class StaleCauseTest {
  private final EvidenceTable table = new EvidenceTable();

  @Test
  void causeIsAKeyThatTheFactReadAndThatChanged() {
    long rate = putEvidence("rate", 1);
    long cost = putEvidence("cost", 1);
    long unrelated = putEvidence("unrelated", 2);
    FactRecord record = createRecord(rate, cost);

    putEvidence("rate", 2);
    assertThat(record.findCause(unrelated, table)).isEqualTo(rate);
    assertThat(record.findCause(cost, table)).isEqualTo(rate);

    putEvidence("cost", 3);
    assertThat(record.findCause(cost, table)).isEqualTo(cost);
    assertThat(record.findCause(rate, table)).isEqualTo(rate);
  }

  private long putEvidence(String key, long version) {
    long hash = KeyHash.of(KeyHash.EVIDENCE, key);
    table.put(
        hash,
        new RootRecord(ByteString.copyFromUtf8(key), version, version, false, ByteString.EMPTY));
    return hash;
  }

  private static FactRecord createRecord(long... evidenceHashes) {
    ClosureBuilder builder = new ClosureBuilder();
    for (long hash : evidenceHashes) {
      builder.addEntry(hash, 1);
    }
    RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, null);
    Definition definition = Definition.newBuilder().setKey("quote").setFunction("price").build();
    return TestCommit.encode(
        encoder,
        encoder.create(KeyHash.of(KeyHash.FACT, "quote"), definition, 1),
        new TestCommit(1, 1, 1, 1, 1, 1, ByteString.EMPTY, builder.takeClosure(), List.of()));
  }
}
