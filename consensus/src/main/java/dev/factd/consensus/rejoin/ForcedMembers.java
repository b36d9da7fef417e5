package dev.factd.consensus.rejoin;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;

/**
 * Chooses the members of a group that has lost its majority. Every survivor gets the same result.
 */
final class ForcedMembers {
  private ForcedMembers() {}

  /** Returns the survivors that have a replica of the group. All of them must report their logs. */
  static Set<Integer> listParticipants(CommittedMembers knownMembers, Set<Integer> survivors) {
    Set<Integer> participants = new TreeSet<>(knownMembers.members().voters());
    participants.addAll(knownMembers.members().learners());
    participants.addAll(knownMembers.targetVoters());
    participants.addAll(knownMembers.abandonedVoters());
    participants.retainAll(survivors);
    return participants;
  }

  /**
   * Keeps the surviving voters of {@code newestMembership}. If none of them has the most recent
   * log, a participant that has it becomes a voter too, so that the next leader has that log.
   *
   * @param lastEntries the last entry of each participant, by node id
   * @param unforcedIds the participants to which the override does not apply, such as empty ones.
   *     They wait for ever if they form a majority, so they then become learners.
   */
  static Members chooseMembers(
      Membership newestMembership,
      NavigableMap<Integer, LogPosition> lastEntries,
      Set<Integer> unforcedIds) {
    Set<Integer> voters = newestMembership.listAllVoters();
    voters.retainAll(lastEntries.keySet());
    voters.add(
        Collections.max(
            lastEntries.keySet(),
            Comparator.<Integer, LogPosition>comparing(lastEntries::get)
                .thenComparing(voters::contains)));
    if (2 * voters.stream().filter(unforcedIds::contains).count() > voters.size()) {
      voters.removeAll(unforcedIds);
    }
    return new Members(
        List.copyOf(voters),
        lastEntries.keySet().stream().filter(id -> !voters.contains(id)).toList());
  }
}
