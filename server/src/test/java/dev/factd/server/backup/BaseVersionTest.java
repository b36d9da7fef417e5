package dev.factd.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.server.backup.BaseVersionAgreement.Vote;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BaseVersionTest {
  private final BaseVersionAgreement agreement =
      new BaseVersionAgreement(Set.of(0, 1, 2), 0, new Vote(20, false));

  @Test
  void highestProposalWinsOnceEveryNodeHasSentOne() {
    agreement.addVote(1, new Vote(30, false));
    assertThat(agreement.getVote()).isEqualTo(new Vote(20, false));

    agreement.addVote(2, new Vote(10, false));
    assertThat(agreement.getVote()).isEqualTo(new Vote(30, true));
  }

  /** With its own higher version, the node would have the newest log, and erase later writes. */
  @Test
  void nodeThatStartsAgainFromTheOutputAdoptsTheVersionOfTheRunningCluster() {
    agreement.addVote(1, new Vote(10, true));
    agreement.addVote(2, new Vote(30, false));

    assertThat(agreement.getVote()).isEqualTo(new Vote(10, true));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a later start, 9000, 9000",
    "a small clock skew, 4900, 5000",
    "a fast clock at the restore, 2000, 2000",
    "a clock behind the backup, 500, 5000"
  })
  void proposalFollowsTheNodeClock(String description, long nowSeconds, long expectedSeconds) {
    long version =
        PendingRestore.proposeVersion(
            TimeUnit.SECONDS.toMicros(1000),
            TimeUnit.SECONDS.toMicros(5000),
            Instant.ofEpochSecond(nowSeconds));

    assertThat(version).as(description).isEqualTo(TimeUnit.SECONDS.toMicros(expectedSeconds));
  }
}
