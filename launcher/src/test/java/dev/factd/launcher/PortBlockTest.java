package dev.factd.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import org.junit.jupiter.api.Test;

class PortBlockTest {
  @Test
  void blockStaysReservedWhileNoNodeListens() throws IOException {
    try (PortBlock block = PortBlock.reserveAny(3)) {
      assertThat(block.getHttpPort(2)).isLessThan(32_768);
      assertThatThrownBy(() -> PortBlock.reserve(block.getClientPort(0), 3))
          .isInstanceOf(BindException.class)
          .hasMessageContaining("127.0.0.1:");
    }
  }
}
