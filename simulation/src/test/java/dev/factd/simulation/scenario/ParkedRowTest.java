package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static dev.factd.protocol.KeyKind.KEY_KIND_EVIDENCE;
import static dev.factd.simulation.scenario.HeapBudgetTest.setHeapBytes;
import static dev.factd.simulation.scenario.Inspections.listDependents;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.memory.HeapBudgets;
import dev.factd.protocol.Notice;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.simulation.runtime.Scheduler;
import java.util.List;

/** Facts that wait for an input without a task. */
class ParkedRowTest {
  private static final int CHAIN_LENGTH = 8;

  @SeededTest
  void readerOfAParkedChainBehindAnUndefinedFactIsWithdrawn(long seed) {
    try (TestCluster context = startWithWindow(seed, 64)) {
      String input = deleteNewFact(context);
      for (int level = 0; level < CHAIN_LENGTH; level++) {
        String key = context.findKey("level/" + level + "/", level % 2);
        context.defineFact(key, Key.ofFact(input));
        input = key;
      }
      defineBranch(context, "reader", Key.ofEvidence("fee"), Key.ofFact(input));
      context.startWorker();
      context.waitUntilValid("reader");
      context.runFor(20_000);

      context.putEvidence("route", 1);
      context.runFor(10_000);

      assertThat(context.collectNotices("reader")).last().matches(Notice::getIsWithdrawn);
    }
  }

  @SeededTest
  void cycleOfParkedFactsFails(long seed) {
    try (TestCluster context = startWithWindow(seed, 8)) {
      List<String> keys =
          List.of(context.findKey("a", 0), context.findKey("b", 1), context.findKey("c", 0));
      for (int index = 0; index < keys.size(); index++) {
        context.defineFact(keys.get(index), Key.ofFact(keys.get((index + 1) % keys.size())));
      }
      context.startWorker();

      context.runFor(20_000);

      assertThat(keys)
          .allMatch(key -> context.lookupFact(0, key).getStatus() == FACT_STATUS_FAILED);
    }
  }

  /** The last commit of "cost" read "price", which now reads "cost". That is no cycle. */
  @SeededTest
  void reversedDependencyPassesTheKeysOfABlockedInputOn(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      defineBranch(context, "cost", Key.ofFact("price"), Key.ofFact(deleteNewFact(context)));
      defineBranch(context, "price", Key.ofEvidence("fee"), Key.ofFact("tax"));
      context.defineFact("tax", Key.ofEvidence("vat"), Key.ofFact("cost"));
      context.startWorker();
      context.waitUntilValid("cost");

      context.putEvidence("route", 1);
      context.defineFact("quote", Key.ofFact("price"));
      context.runFor(5_000);

      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "vat")).contains("price", "quote");
    }
  }

  /** A waiting task counts as ten. It leaves a half-full window before a message can return. */
  private static TestCluster startWithWindow(long seed, int windowSize) {
    TestCluster context = new TestCluster(seed, 2);
    context.electLeader(TestCluster.SHARD_GROUP + 1, 0);
    setHeapBytes(context, 2L * windowSize * HeapBudgets.HEAP_BYTES_PER_TASK);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      context.network.setSendDelay(nodeId, 10 * Scheduler.MILLISECOND);
    }
    return context;
  }

  private static String deleteNewFact(TestCluster context) {
    context.defineFact("deleted");
    // The request has no base revision, so a delayed attempt could follow the delete.
    context.runFor(2_000);
    context.deleteFact("deleted");
    return "deleted";
  }

  private static void defineBranch(TestCluster context, String key, Key ifEven, Key ifOdd) {
    context.putEvidence("route", 2);
    Program.Step branch = new Program.Branch(Key.ofEvidence("route"), ifEven, ifOdd);
    context.defineFact(key, new Program(FUNCTION, List.of(branch), 1_000, 0));
  }
}
