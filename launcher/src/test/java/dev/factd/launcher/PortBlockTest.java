package dev.factd.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class PortBlockTest {
  @Test
  void reservationExcludesOtherReservationsButNotItsOwnCluster() throws IOException {
    try (PortReservation reservation = PortReservation.reserveAny(1)) {
      for (int attempt = 0; attempt < 1000; attempt++) {
        try (PortBlock other = PortBlock.reserveAny(1)) {
          assertThat(other.getClientPort(0)).isNotEqualTo(reservation.getBasePort());
        }
      }
      PortBlock.reserve(reservation.getBasePort(), 1).close();
    }
  }

  @Test
  void reservesBlocksWhileAnotherThreadSpawnsProcesses() throws IOException {
    FutureTask<Void> spawner =
        new FutureTask<>(
            () -> {
              for (int count = 0; count < 200; count++) {
                new ProcessBuilder("true").start().waitFor();
              }
              return null;
            });
    Thread.ofPlatform().daemon().start(spawner);
    while (!spawner.isDone()) {
      try (PortReservation reservation = PortReservation.reserveAny(3)) {
        PortBlock.reserve(reservation.getBasePort(), 3).close();
      }
    }
    assertThat(spawner.state()).isEqualTo(Future.State.SUCCESS);
  }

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
