package dev.factd.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.ReserveStopRequest;
import org.junit.jupiter.api.Test;

class StopReservationsTest {
  private final StopReservations reservations = new StopReservations();

  @Test
  void reservationExpires() {
    reservations.applyRequest(createRequest(1, false), 0);

    assertThat(reservations.isReserved(StopReservations.VALIDITY_NANOS - 1)).isTrue();
    assertThat(reservations.isReserved(StopReservations.VALIDITY_NANOS)).isFalse();
  }

  @Test
  void releaseKeepsTheReservationOfAnotherCaller() {
    reservations.applyRequest(createRequest(1, false), 0);
    reservations.applyRequest(createRequest(2, false), 0);

    reservations.applyRequest(createRequest(2, true), 0);
    assertThat(reservations.isReserved(0)).isTrue();
    reservations.applyRequest(createRequest(1, true), 0);
    assertThat(reservations.isReserved(0)).isFalse();
  }

  private static ReserveStopRequest createRequest(long id, boolean isRelease) {
    return ReserveStopRequest.newBuilder().setReservationId(id).setIsRelease(isRelease).build();
  }
}
