package dev.factd.consensus;

import java.util.List;

/** The node ids of a group, each list in ascending order. Learners get the log but do not vote. */
public record Members(List<Integer> voters, List<Integer> learners) {
  public Members {
    voters = voters.stream().sorted().toList();
    learners = learners.stream().sorted().toList();
  }
}
