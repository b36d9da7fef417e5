package dev.factd.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.Members;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DemotionPolicyTest {
  /** Each digit of a list is a node id. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a silent voter is demoted,             3, 012,   012,   012,   2,  01,   01",
    "a voter that only restarts stays,      3, 012,   012,   012,   '', 01,   012",
    "a learner that does not serve stays,   3, 012,   01,    012,   '', 01,   01",
    "a learner that serves is promoted,     3, 012,   01,    012,   '', 012,  012",
    "three replicas keep a quorum of two,   3, 012,   01,    012,   12, 0,    01",
    "five replicas keep a quorum of three,  5, 01234, 0123,  01234, 34, 012,  0123",
    "the only voter stays,                  1, 0,     0,     0,     0,  '',   0",
    "a silent destination is not demoted,   3, 013,   012,   012,   3,  012,  013",
    "a move goes on beside a demoted voter, 3, 312,   01,    012,   2,  013,  13"
  })
  void choosesVoters(
      String description,
      int replicaCount,
      String desired,
      String current,
      String demotable,
      String silent,
      String serving,
      String expected) {
    DemotionPolicy policy =
        new DemotionPolicy(
            replicaCount,
            Set.copyOf(parseIds(silent)),
            Set.copyOf(parseIds(silent)),
            Set.copyOf(parseIds(serving)));

    Members members =
        policy.applyDemotions(
            new Members(parseIds(desired), List.of()), parseIds(current), parseIds(demotable));

    assertThat(members)
        .as(description)
        .isEqualTo(
            new Members(
                parseIds(expected), Layouts.subtract(parseIds(desired), parseIds(expected))));
  }

  private static List<Integer> parseIds(String digits) {
    return digits.chars().mapToObj(digit -> digit - '0').toList();
  }
}
