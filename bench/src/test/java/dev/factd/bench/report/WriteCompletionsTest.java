package dev.factd.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.bench.sample.NoticeSample;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WriteCompletionsTest {
  @Test
  void writeCompletesWithTheFirstCoveringNoticeOfItsSlowestDependent() {
    long[] revisions = {10, 20, 30, 40};
    WriteCompletions completions = new WriteCompletions(revisions);

    // An earlier notice, one for two writes, its duplicate, and one for the last two.
    completions.addDependent(
        List.of(
            createNotice(9, 50),
            createNotice(25, 200),
            createNotice(25, 900),
            createNotice(40, 950)));
    completions.addDependent(List.of(createNotice(10, 100), createNotice(30, 400)));

    assertThat(LongStream.of(revisions).map(completions::getCompletionNanos))
        .containsExactly(200L, 400L, 950L, Recording.NEVER);
  }

  private static NoticeSample createNotice(long revision, long receiveNanos) {
    return new NoticeSample(0, 0, 0, revision, receiveNanos);
  }
}
