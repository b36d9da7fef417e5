package dev.factd.consensus.rejoin;

import dev.factd.consensus.Members;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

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

  public Set<Integer> listAllVoters() {
    Set<Integer> voters = new TreeSet<>(members.voters());
    voters.addAll(previousVoters);
    return voters;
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

  /**
   * Drops every member that is not in {@code survivors}. If no voter survives, the surviving
   * learners become the voters. If no member survives, nothing changes.
   */
  public Membership restrictTo(Set<Integer> survivors) {
    List<Integer> voters = listAllVoters().stream().filter(survivors::contains).toList();
    List<Integer> learners = members.learners().stream().filter(survivors::contains).toList();
    if (voters.isEmpty()) {
      return learners.isEmpty() ? this : new Membership(new Members(learners, voters), List.of());
    }
    return new Membership(new Members(voters, learners), List.of());
  }
}
