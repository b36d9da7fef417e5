package dev.factd.consensus.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.Members;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Node 3 has replaced node 1, whose replica was deleted and then opened again. Node 2 lags behind
 * that whole change, and node 0 has an old disk, so only node 3 has the committed entries.
 */
class ReopenedReplicaTest {
  private static final Map<Integer, ReplicaState> STATES =
      Map.of(
          0, createState(new LogPosition(1, 4), 0, 1, 2),
          1, createState(LogPosition.EMPTY, 0, 2, 3),
          2, createState(new LogPosition(1, 9), 0, 1, 2),
          3, createState(new LogPosition(1, 13), 0, 2, 3));

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oldVotersDoNotElectTheLaggingReplica(int nodeId) {
    ScriptedHost host = new ScriptedHost(nodeId);

    host.answerQueriesOf(Set.of(0, 1, 2));
    assertThat(host.mayVoteFor(2)).isFalse();
    assertThat(host.rejoin.describeWait()).contains("[3]");

    host.answerQueriesOf(Set.of(0, 1, 2, 3));
    assertThat(host.mayVoteFor(3)).isTrue();

    // Later surveys must not lower the floor.
    host.answerQueriesOf(Set.of(0, 1, 2));
    assertThat(host.mayVoteFor(2)).isFalse();
  }

  private static ReplicaState createState(LogPosition lastEntry, Integer... voters) {
    Membership membership = new Membership(new Members(List.of(voters), List.of()), List.of());
    return new ReplicaState(1, false, lastEntry, membership);
  }

  private static final class ScriptedHost implements Rejoin.Host {
    private final int nodeId;
    private final Rejoin rejoin;
    private final ArrayDeque<Map.Entry<Integer, PositionQuery>> queries = new ArrayDeque<>();

    ScriptedHost(int nodeId) {
      this.nodeId = nodeId;
      rejoin = new Rejoin(nodeId, readState().membership().members(), Set.of(), 1, this);
    }

    /** Runs three survey timeouts, and drops the queries to other nodes. */
    void answerQueriesOf(Set<Integer> reachableIds) {
      for (int tick = 0; tick < 3 * Rejoin.SURVEY_TIMEOUT_TICKS; tick++) {
        rejoin.onTick();
        while (!queries.isEmpty()) {
          Map.Entry<Integer, PositionQuery> query = queries.remove();
          int peerId = query.getKey();
          if (reachableIds.contains(peerId)) {
            boolean isRestored = peerId >= 2;
            rejoin.onReply(
                peerId,
                new PositionReply(query.getValue().id(), STATES.get(peerId), isRestored, Set.of()));
          }
        }
      }
    }

    boolean mayVoteFor(int candidateId) {
      return rejoin.mayVote(candidateId, 2, STATES.get(candidateId).lastEntry());
    }

    @Override
    public ReplicaState readState() {
      return STATES.get(nodeId);
    }

    @Override
    public void adoptTerm(long term) {
      assertThat(term).isEqualTo(readState().term());
    }

    @Override
    public void forceMembers(Members members) {
      throw new AssertionError("forceMembers was called without survivors");
    }

    @Override
    public void sendQuery(int peerId, PositionQuery query) {
      queries.add(Map.entry(peerId, query));
    }
  }
}
