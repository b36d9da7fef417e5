package dev.factd.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ProtocolException;
import org.junit.jupiter.api.Test;

final class ProcessHistoryTest {
  @Test
  void delayedHelloOfAnEarlierProcessDoesNotReplaceALaterOne() throws ProtocolException {
    ProcessHistory history = new ProcessHistory();
    Hello earlier = new Hello("test", 0, 0, 1, Lane.BULK, "node:1");
    Hello later = new Hello("test", 0, 0, 2, Lane.BULK, "node:1");

    history.recordHello(later, 20, 30);
    history.recordHello(earlier, 10, 40);
    history.recordHello(later, 50, 60);

    assertThatThrownBy(() -> history.recordHello(earlier, 70, 80))
        .hasMessageContaining("another process has replaced this one as node 0");
    history.verifyIsNotReplaced(later);
  }

  @Test
  void processIdsIncreaseWithTheClock() {
    for (int round = 0; round < 50; round++) {
      long earlierId = ProcessHistory.createProcessId();
      long endMillis = System.currentTimeMillis();
      while (System.currentTimeMillis() <= endMillis) {
        Thread.onSpinWait();
      }

      assertThat(ProcessHistory.createProcessId()).isGreaterThan(earlierId);
    }
  }

  @Test
  void processWhoseClockHasGoneBackIsAdmittedAfterItsHello() throws ProtocolException {
    ProcessHistory history = new ProcessHistory();
    assertThat(history.admitProcess(2, 10)).isTrue();
    assertThat(history.admitProcess(1, 20)).isFalse();

    history.recordHello(new Hello("test", 0, 0, 1, Lane.BULK, "node:1"), 30, 40);

    assertThat(history.admitProcess(1, 50)).isTrue();
    assertThat(history.admitProcess(2, 60)).isFalse();
  }
}
