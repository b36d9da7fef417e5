package dev.factd.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemberStepsTest {
  /** Members are written as voters/learners, each digit is a node id, and node 0 leads. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a new voter is first a learner,             012/,    013/,   12,   012/3",
    "the source stays during the copy,           012/3,   013/,   12,   012/3",
    "a learner that has caught up is promoted,   012/3,   013/,   123,  0123/",
    "the source then leaves,                     0123/,   013/,   123,  013/",
    "a demotion waits for no copy,               012/3,   023/1,  2,    02/13",
    "a demoted voter is a learner at once,       012/,    01/2,   1,    01/2",
    "a promotion waits for no copy,              01/23,   0123/,  13,   013/2",
    "a demotion keeps the quorum of the target,  0123/4,  0124/3, 12,   0123/4",
    "a lagging voter leaves first,               0123/,   03/2,   13,   013/2",
    "the leader leaves last,                     0123/,   23/,    123,  023/"
  })
  void choosesNextStep(
      String description, String current, String target, String caughtUpIds, String expected) {
    Members next =
        MemberSteps.planNextStep(
            parseMembers(current), parseMembers(target), 0, parseIds(caughtUpIds)::contains);

    assertThat(next).as(description).isEqualTo(parseMembers(expected));
  }

  private static Members parseMembers(String text) {
    String[] lists = text.split("/", -1);
    return new Members(parseIds(lists[0]), parseIds(lists[1]));
  }

  private static List<Integer> parseIds(String digits) {
    return digits.chars().mapToObj(digit -> digit - '0').toList();
  }
}
