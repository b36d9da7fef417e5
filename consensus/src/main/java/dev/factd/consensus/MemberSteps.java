package dev.factd.consensus;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Orders the steps of {@link ConsensusGroup#changeMembers}, as a pure function. */
public final class MemberSteps {
  private MemberSteps() {}

  /**
   * Returns the members after the next step, which changes the learners or one voter. It equals
   * {@code current} while only a copy remains. If its voters lack {@code leaderId}, the leader must
   * transfer its leadership instead.
   *
   * @param isCaughtUp tests whether another member's log has the committed entries
   */
  public static Members planNextStep(
      Members current, Members target, int leaderId, IntPredicate isCaughtUp) {
    List<Integer> voters = current.voters();
    List<Integer> joining = subtract(target.voters(), voters);
    List<Integer> learners = subtract(concat(target.learners(), joining), voters);
    Members withLearners = new Members(voters, learners);
    if (!withLearners.equals(current)) {
      return withLearners;
    }
    // A demotion waits for no copy, unless it would make the quorum smaller than that of target.
    boolean mayDemote = voters.size() > 1 && (voters.size() - 1) / 2 >= target.voters().size() / 2;
    Optional<Integer> leaving =
        subtract(voters, target.voters()).stream()
            .filter(id -> joining.isEmpty() || (mayDemote && target.learners().contains(id)))
            .min(
                Comparator.comparing((Integer id) -> id == leaderId)
                    .thenComparing(isCaughtUp::test));
    if (leaving.isPresent()) {
      List<Integer> nextVoters = subtract(voters, List.of(leaving.get()));
      return new Members(nextVoters, subtract(concat(target.learners(), joining), nextVoters));
    }
    List<Integer> promoted = joining.stream().filter(isCaughtUp::test).limit(1).toList();
    return new Members(concat(voters, promoted), subtract(learners, promoted));
  }

  private static List<Integer> concat(List<Integer> first, List<Integer> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private static List<Integer> subtract(List<Integer> nodeIds, List<Integer> excludedIds) {
    return nodeIds.stream().filter(id -> !excludedIds.contains(id)).toList();
  }
}
