package dev.factd.consensus;

/**
 * The members that a group has committed as of {@code position}. The members that found a group
 * have the position {@link LogPosition#EMPTY}.
 */
public record CommittedMembers(Members members, LogPosition position) {
  public static CommittedMembers createFounding(Members members) {
    return new CommittedMembers(members, LogPosition.EMPTY);
  }
}
