package dev.factd.core.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.Dictionary;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.fact.TestCommit;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Definition;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputGraphTest {
  @Test
  void factWithTheHashOfAnInputDoesNotHideItsLostVersion() {
    InputRef input = InputRef.of(KeyHash.FACT, "cost".getBytes(UTF_8)).withVersion(5, false);
    long quoteHash = KeyHash.of(KeyHash.FACT, "quote");
    InputGraph graph = new InputGraph();

    graph.addFact(input.getHash(), createCommit("cost", 4, List.of()));
    graph.addFact(input.getHash(), createCommit("other", 9, List.of()));
    graph.addFact(quoteHash, createCommit("quote", 1, List.of(input)));

    assertThat(graph.findDanglingFacts().toLongArray()).containsExactly(quoteHash);
  }

  private static FactRecord createCommit(String key, long version, List<InputRef> inputs) {
    RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, null);
    long hash = KeyHash.of(KeyHash.FACT, key);
    ClosureBuilder closure = new ClosureBuilder();
    closure.addEntry(hash, 0);
    inputs.forEach(input -> closure.addEntry(input.getHash(), 0));
    return TestCommit.encode(
        encoder,
        encoder.create(hash, Definition.newBuilder().setKey(key).setFunction("price").build(), 0),
        new TestCommit(
            version, version, 1, 1, 1, 1, ByteString.EMPTY, closure.takeClosure(), inputs));
  }
}
