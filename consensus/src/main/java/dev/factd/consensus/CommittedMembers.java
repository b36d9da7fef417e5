package dev.factd.consensus;

import java.util.List;

/**
 * The members that a group has committed as of {@code position}. The members that found a group
 * have the position {@link LogPosition#EMPTY}.
 *
 * @param targetVoters the voters of a change that may have committed since, or empty
 */
public record CommittedMembers(Members members, LogPosition position, List<Integer> targetVoters) {
  public CommittedMembers(Members members, LogPosition position) {
    this(members, position, List.of());
  }

  public static CommittedMembers createFounding(Members members) {
    return new CommittedMembers(members, LogPosition.EMPTY);
  }
}
