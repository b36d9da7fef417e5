package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacingTest {
  private static final long MILLISECOND = 1_000_000;

  private final Pacing pacing = new Pacing();

  private void recordRoundTrips(int count, long sampleNanos) {
    for (int index = 0; index < count; index++) {
      pacing.recordRoundTrip(sampleNanos);
    }
  }

  @Test
  void smallClusterOnFastNetworkDelaysNothingEvenAfterPause() {
    pacing.setNodeCounts(6, 5);
    recordRoundTrips(200, MILLISECOND / 5);
    pacing.recordRoundTrip(5_000 * MILLISECOND);

    assertThat(pacing.getFlushIntervalNanos()).isZero();
    assertThat(pacing.getOverlapNanos()).isLessThan(MILLISECOND);
  }

  @Test
  void readTimeoutFollowsALongRoundTripButNotAPause() {
    recordRoundTrips(1, MILLISECOND);
    recordRoundTrips(1, 5_000 * MILLISECOND);
    assertThat(pacing.getReadTimeoutNanos()).isEqualTo(3_000 * MILLISECOND);

    recordRoundTrips(1, 5_000 * MILLISECOND);
    assertThat(pacing.getReadTimeoutNanos()).isEqualTo(10_000 * MILLISECOND);

    recordRoundTrips(2, 1_600 * MILLISECOND);
    assertThat(pacing.getReadTimeoutNanos()).isEqualTo(8_000 * MILLISECOND);

    recordRoundTrips(1, MILLISECOND);
    assertThat(pacing.getReadTimeoutNanos()).isEqualTo(3_000 * MILLISECOND);
  }

  @Test
  void flushIntervalFollowsRoundTripUpToItsLimit() {
    recordRoundTrips(200, 6 * MILLISECOND);
    assertThat(pacing.getFlushIntervalNanos()).isBetween(3 * MILLISECOND, 4 * MILLISECOND);

    recordRoundTrips(200, 500 * MILLISECOND);
    assertThat(pacing.getFlushIntervalNanos()).isEqualTo(10 * MILLISECOND);

    recordRoundTrips(200, MILLISECOND / 5);
    assertThat(pacing.getFlushIntervalNanos()).isZero();
  }

  @Test
  void largeClusterBoundsTheCopiesOfRootEntriesInFlight() {
    pacing.setNodeCounts(10, 5);
    assertThat(pacing.getRootWindowBytes()).isEqualTo((8 << 20) / 9);

    // Each of four voters serves up to 11 of the 43 learners.
    pacing.setNodeCounts(48, 5);
    assertThat(pacing.getRootWindowBytes()).isEqualTo((8 << 20) / 11);
  }
}
