package dev.factd.core.shard;

import dev.factd.core.fact.Dictionary;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Definition;

/** Creates the scheduler's objects without a leader. */
final class TestTasks {
  private TestTasks() {}

  static FunctionState createFunction() {
    return new FunctionState(0, "price", KeyHash.of(KeyHash.FUNCTION, "price"));
  }

  static Task createTask(FunctionState function, Lane lane) {
    Definition definition =
        Definition.newBuilder().setKey("quote").setFunction(function.name).build();
    FactRecord record =
        new RecordEncoder(Dictionary.EMPTY, null)
            .create(KeyHash.of(KeyHash.FACT, "quote"), definition, 1);
    return new Task(record, function, lane, 0);
  }
}
