package dev.factd.core.lookup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardForwarderTest {
  @Test
  void resendsOfAWaitingKeyBackOff() {
    List<Long> sendNanos = new ArrayList<>(List.of(0L));

    for (long now = 0; now < SECONDS.toNanos(300); now += MILLISECONDS.toNanos(10)) {
      if (now - sendNanos.getLast() >= ShardForwarder.getResendDelayNanos(sendNanos.getLast())) {
        sendNanos.add(now);
      }
    }

    assertThat(sendNanos).hasSizeLessThan(20).startsWith(0L, SECONDS.toNanos(1));
  }
}
