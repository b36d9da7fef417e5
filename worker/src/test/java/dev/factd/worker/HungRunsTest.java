package dev.factd.worker;

import static dev.factd.worker.HungRuns.MIN_REFUSAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.factd.protocol.Input;
import dev.factd.protocol.Lease;
import java.util.List;
import org.junit.jupiter.api.Test;

class HungRunsTest {
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");
  private static final Lease LEASE = Lease.newBuilder().setKey("quote").build();

  private final HungRuns runs = new HungRuns();

  private ByteString computeFact(Lease lease, long nowNanos) throws Exception {
    FactContext context =
        Reflection.newProxy(
            FactContext.class,
            (proxy, method, arguments) ->
                method.getName().equals("getKey")
                    ? lease.getKey()
                    : List.of(Input.getDefaultInstance()));
    return runs.guardFunction(unused -> VALUE, lease, nowNanos).compute(context);
  }

  @Test
  void repetitionIsRefusedForATimeThatDoubles() throws Exception {
    long hungNanos = 0;
    for (int shift = 0; shift < 3; shift++) {
      runs.addRun(new HungRuns.Run(LEASE, List::of, hungNanos));
      long endNanos = hungNanos + (MIN_REFUSAL_NANOS << shift);

      assertThatThrownBy(() -> computeFact(LEASE, endNanos - 1)).hasMessageContaining("'quote'");
      assertThat(computeFact(LEASE, endNanos)).isEqualTo(VALUE);
      hungNanos = endNanos;
    }
  }

  @Test
  void factThatHangsForAnyInputsIsRefusedToo() throws Exception {
    for (int version = 1; version <= HungRuns.MAX_DISTINCT_RUN_COUNT; version++) {
      assertThat(computeFact(LEASE, 0)).isEqualTo(VALUE);
      List<Input> inputs = List.of(Input.newBuilder().setVersion(version).build());
      runs.addRun(new HungRuns.Run(LEASE, () -> List.of(inputs), 0));
    }

    assertThatThrownBy(() -> computeFact(LEASE, 0)).hasMessageContaining("still running");
    assertThat(computeFact(LEASE, MIN_REFUSAL_NANOS)).isEqualTo(VALUE);
  }

  @Test
  void runWithAnotherDefinitionOrAfterTheHungOneIsNoRepetition() throws Exception {
    HungRuns.Run run = new HungRuns.Run(LEASE, List::of, 0);
    runs.addRun(run);

    assertThat(computeFact(LEASE.toBuilder().setParameters(VALUE).build(), 0)).isEqualTo(VALUE);
    assertThat(computeFact(LEASE.toBuilder().setFunctionIndex(1).build(), 0)).isEqualTo(VALUE);
    runs.removeRun(run);
    assertThat(computeFact(LEASE, 0)).isEqualTo(VALUE);
  }
}
