package dev.factd.consensus;

import java.util.List;
import java.util.stream.Stream;

/** The node ids of a group, each list in ascending order. Learners get the log but do not vote. */
public record Members(List<Integer> voters, List<Integer> learners) {
  public Members {
    voters = voters.stream().sorted().toList();
    learners = learners.stream().sorted().toList();
  }

  /** Throws IllegalArgumentException unless a group can have these members. */
  public void checkIsValid() {
    long nodeCount = Stream.concat(voters.stream(), learners.stream()).distinct().count();
    if (voters.isEmpty() || nodeCount != voters.size() + learners.size()) {
      throw new IllegalArgumentException(this + " must have a voter and list no node twice");
    }
  }
}
