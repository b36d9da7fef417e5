package dev.factd.consensus.rejoin;

import dev.factd.consensus.Members;
import dev.factd.consensus.Quorum;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * The last configuration in a log, committed or not.
 *
 * @param previousVoters the outgoing voters of a joint configuration, otherwise empty
 */
public record Membership(Members members, List<Integer> previousVoters) {
  public Membership {
    previousVoters = previousVoters.stream().sorted().toList();
  }

  /** Returns each set of which a decision needs a majority. */
  public List<List<Integer>> listVoterSets() {
    return previousVoters.isEmpty()
        ? List.of(members.voters())
        : List.of(members.voters(), previousVoters);
  }

  /** Returns whether the voters that meet {@code condition} suffice for a decision. */
  public boolean hasMajority(IntPredicate condition) {
    return listVoterSets().stream().allMatch(voters -> Quorum.hasMajority(voters, condition));
  }

  public Set<Integer> listAllVoters() {
    Set<Integer> voters = new TreeSet<>(members.voters());
    voters.addAll(previousVoters);
    return voters;
  }

  /** Returns the voters of {@code earlier} that have no vote once this configuration is final. */
  public List<Integer> listOmittedVoters(Members earlier) {
    return earlier.voters().stream().filter(id -> !members.voters().contains(id)).toList();
  }

  /** Returns the members in effect: until a change of voters ends, a joining voter is a learner. */
  public Members getEffectiveMembers() {
    if (previousVoters.isEmpty()) {
      return members;
    }
    Set<Integer> learners = new TreeSet<>(members.learners());
    learners.addAll(members.voters());
    previousVoters.forEach(learners::remove);
    return new Members(previousVoters, List.copyOf(learners));
  }
}
