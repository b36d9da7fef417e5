package dev.factd.core.repair.policy;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Start-time fair queuing: the member that has received the least service comes first, and a member
 * earns no credit while it is absent. One thread uses an instance.
 */
public final class FairQueue<M extends FairQueue.Member> {
  /** The state that a queue keeps in each member. A member belongs to one queue. */
  public abstract static class Member {
    long virtualNanos;
    long sequence;
    boolean isPresent;
  }

  private final PriorityQueue<M> members =
      new PriorityQueue<>(
          (first, second) ->
              first.virtualNanos != second.virtualNanos
                  ? Long.signum(first.virtualNanos - second.virtualNanos)
                  : Long.compare(first.sequence, second.sequence));
  // Invariant: virtualNanos <= the virtualNanos of every present member.
  private long virtualNanos;
  private long sequence;

  /** Does nothing if {@code member} is present. */
  public void addMember(M member) {
    if (!member.isPresent) {
      member.isPresent = true;
      if (member.sequence == 0 || member.virtualNanos - virtualNanos < 0) {
        member.virtualNanos = virtualNanos;
      }
      member.sequence = ++sequence;
      members.add(member);
    }
  }

  public @Nullable M peekFirst() {
    return members.peek();
  }

  public void removeFirst() {
    members.remove().isPresent = false;
  }

  /** Records that the first member has received {@code serviceNanos} of service. */
  public void chargeFirst(long serviceNanos) {
    M member = members.remove();
    virtualNanos = member.virtualNanos;
    member.virtualNanos += serviceNanos;
    members.add(member);
  }
}
