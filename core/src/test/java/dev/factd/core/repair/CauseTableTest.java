package dev.factd.core.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.log.LeaderTerm;
import dev.factd.core.log.TermLoop;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.root.StoppedLoop;
import dev.factd.core.table.KeyHash;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CauseTableTest {
  private static final int MAX_LINK_COUNT = 100;

  private final TermLoop loop = new TermLoop(new StoppedLoop());

  // Links and reports use only the term's clock.
  @SuppressWarnings("NullAway")
  private final CauseTable table =
      new CauseTable(
          new LeaderTerm(0, 1, loop, null, null, null, null, null, null),
          () -> 4L * MAX_LINK_COUNT);

  @Test
  void linksAreBoundedAndEveryKeyIsStillReported() {
    List<Cause> inactiveCauses = createCauses("failed", 1);
    List<Cause> prices = createActiveCauses("price", 200);
    List<Cause> rates = createCauses("rate", 50);

    for (Cause rate : rates) {
      linkCauses(rate, inactiveCauses);
      linkCauses(rate, prices);
    }

    assertThat(rates.stream().mapToInt(rate -> rate.linkedCauses.size()).sum())
        .isLessThan(MAX_LINK_COUNT + rates.size());
    assertThat(getReportedHashes()).containsAll(rates.stream().map(rate -> rate.keyHash).toList());
  }

  @Test
  void keyWithinTheLimitIsReportedUntilItsLastRepairEnds() {
    // The second rate needs the capacity that the links of the first have released.
    for (Cause rate : createCauses("rate", 2)) {
      List<Cause> prices = createActiveCauses("price", MAX_LINK_COUNT);
      linkCauses(rate, prices);
      for (Cause price : prices) {
        assertThat(getReportedHashes()).contains(rate.keyHash);
        table.addActiveCount(price, -1);
      }
      assertThat(getReportedHashes()).isEmpty();
    }
  }

  @Test
  void expiredCauseReleasesItsLinks() {
    // More causes than fit in a report.
    List<Cause> prices = createActiveCauses("price", 2_000);
    Cause expiredCause = table.getCause(StaleFinder.DEFINITION_KEY);
    linkCauses(expiredCause, prices);

    table.dropExpiredCauses(expiredCause.expiryNanos);

    Cause rate = createCauses("rate", 1).getFirst();
    linkCauses(rate, prices);
    assertThat(rate.linkedCauses.size()).isEqualTo(MAX_LINK_COUNT);
  }

  private List<Cause> createCauses(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToLong(index -> KeyHash.of(KeyHash.EVIDENCE, prefix + "/" + index))
        .mapToObj(keyHash -> new Cause(keyHash, 1, loop.getNanoTime()))
        .toList();
  }

  private List<Cause> createActiveCauses(String prefix, int count) {
    List<Cause> causes = createCauses(prefix, count);
    causes.forEach(cause -> table.addActiveCount(cause, 1));
    return causes;
  }

  private void linkCauses(Cause cause, List<Cause> others) {
    others.forEach(other -> table.linkCauses(cause, other));
  }

  private List<Long> getReportedHashes() {
    return table
        .createReport(loop.getNanoTime() + Cause.CHURN_INTERVAL_NANOS)
        .getRunningKeyHashesList();
  }
}
