/*
 * One Raft group with joint membership changes, demotions, restarts on old or empty disks, and a
 * forced recovery. It asserts that no leader lacks an entry that was committed before its term, and
 * that nothing commits on a log that lacks a committed entry. journal/identity.md has the results.
 *
 * An election, the replication of a whole log and a query round are each one atomic step.
 * RejoinSimulationTest covers delayed messages and five voters.
 *
 * Scenario macros:
 *   NODE_COUNT   3, or 4 for a spare node that can replace a voter
 *   MAX_ENTRY    the number of log entries after the first
 *   MAX_RESTART  the number of restarts, of one node or of all
 *   MAX_TERM     the last term in which a leader is elected
 *   MAX_GRANT    the number of takeovers that are granted
 *   MANY_EMPTY   any number of disks may be empty at once, and none is old
 *   FORCE        node 0 has been forced to be the only voter; the dropped nodes 1 and 2 start again
 *   FOUNDING     the group is new; a node that has run since then opens it without a query
 *   DEMOTED      with FORCE: nodes 1 and 2 had demoted node 0 before that
 *   LEARNER      with DEMOTED: node 3 was a learner, and has been dropped too
 *   REMOVED      node 3 has replaced node 2 while node 0 was cut off; node 2 starts on an empty disk
 *   TRUST        node 3 has replaced node 2 while node 0 lagged; node 2 has been opened again, and has
 *                copied one entry; any node may start with --trust-disk, and no disk is old
 *   LOST_MOVE    with TRUST: every disk is a copy from before that move
 *   TAKEOVER     nodes 1 and 2 have demoted node 0; the root group may grant any node a takeover
 * Each NO_ macro removes one rule.
 */
#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef MAX_ENTRY
#define MAX_ENTRY 5
#endif
#ifndef MAX_RESTART
#define MAX_RESTART 2
#endif
#ifndef MAX_TERM
#define MAX_TERM 15
#endif
#ifndef MAX_GRANT
#define MAX_GRANT 1
#endif
#define FOUNDERS 7
#define ALL_NODES ((1 << NODE_COUNT) - 1)
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define IS_MAJORITY(set, all) ((all) == 0 || 2 * COUNT((set) & (all)) > COUNT(all))
#define IS_QUORUM(set, entry) (IS_MAJORITY(set, voters[entry]) && IS_MAJORITY(set, outgoing[entry]))
#define ALL_VOTERS(entry) (voters[entry] | outgoing[entry])
#define INTERSECTS_MAJORITIES(set, all) (2 * COUNT((set) & (all)) >= COUNT(all))
#define REMOVAL_ENTRY 3
#define POSITION(entry) (entry_term[entry] * 16 + (entry))
#define FOR_EACH_NODE for (other : 0 .. NODE_COUNT - 1)
/* A node that knows the recovery epoch exchanges no message with a dropped node. */
#define IGNORED_BY(id) (HAS(knows_epoch, id) -> dropped : (HAS(dropped, id) -> knows_epoch : 0))

/* Entries are numbered in the order of their creation. Entry 0 stands for the empty log. */
byte entry_term[MAX_ENTRY + 2], voters[MAX_ENTRY + 2], outgoing[MAX_ENTRY + 2];
short prefix[MAX_ENTRY + 2];
byte newest_entry = 1, committed_entry = 1, restart_count;
byte term[NODE_COUNT], last_entry[NODE_COUNT], lower_bound[NODE_COUNT];
/* Sets of nodes. */
byte leaders = 1, querying, damaged, dropped, knows_epoch, joined = FOUNDERS, without_layout;
byte never_opened, unadmitted;
#ifdef TAKEOVER
/* The layout's record. A replica keeps the part that it was opened with until it has a lower bound. */
bool is_pending;
short takeover_entries;
byte grant_count, survivor, partner, grant_term, grant_entry, settled_entry;
byte known_partners[NODE_COUNT], known_term[NODE_COUNT], known_entry[NODE_COUNT];
#endif
byte node, other, chosen, best, responders, empty_nodes, restored;

inline append_entry(new_voters, old_voters) {
  newest_entry++;
  entry_term[newest_entry] = term[node];
  voters[newest_entry] = new_voters;
  outgoing[newest_entry] = old_voters;
  prefix[newest_entry] = prefix[last_entry[node]] | BIT(newest_entry);
  last_entry[node] = newest_entry
}

/* Each leader starts its term with an entry. */
inline check_term_is_unused() {
#ifdef TAKEOVER
  for (other : 1 .. newest_entry) { assert(entry_term[other] != term[node]) }
#else
  skip
#endif
}

inline elect_leader() {
  select (chosen : 1 .. ALL_NODES);
  FOR_EACH_NODE {
    if
    :: HAS(chosen & ALL_VOTERS(last_entry[node]) & ~querying & ~IGNORED_BY(node), other) &&
       term[other] <= term[node] && POSITION(last_entry[node]) >= POSITION(last_entry[other]) &&
       POSITION(last_entry[node]) >= POSITION(lower_bound[other]) ->
       responders = responders | BIT(other)
    :: else
    fi
  }
  if
  :: HAS(responders, node) && IS_QUORUM(responders, last_entry[node]) ->
     best = term[node] + 1;
     FOR_EACH_NODE { term[other] = (HAS(responders, other) -> best : term[other]) }
     leaders = (leaders & ~responders) | BIT(node);
     assert(best < entry_term[committed_entry] || HAS(prefix[last_entry[node]], committed_entry));
     check_term_is_unused();
     append_entry(voters[last_entry[node]], outgoing[last_entry[node]])
  :: else
  fi
}

/* Adds, promotes, removes or demotes any one node, so it covers every failure detector. A
   new voter may lag, or may have lost its disk since it caught up. */
inline change_members() {
  best = voters[last_entry[node]];
  select (other : 0 .. NODE_COUNT - 1);
  chosen = best ^ BIT(other);
  if
  :: outgoing[last_entry[node]] != 0 -> append_entry(best, 0)
  :: outgoing[last_entry[node]] == 0 &&
#ifndef NO_MINIMUM_QUORUM
     COUNT(chosen) >= 2 &&
#endif
     other != node -> append_entry(chosen, best)
  :: else
  fi
}

/* Only the term that has started a change knows that no log has its final configuration. */
inline withdraw_change() {
  for (other : 1 .. newest_entry) {
    /* A joint entry that follows another configuration is the start of a change. */
    best = (!HAS(prefix[last_entry[node]], other) -> best
            : (outgoing[other] == 0 -> 0 : (best == 0 -> other : best)))
  }
  if
  :: (best != 0 && !HAS(prefix[committed_entry], last_entry[node])
#ifndef NO_OWN_CHANGE_ONLY
     && entry_term[best] == term[node]
#endif
     ) -> append_entry(outgoing[last_entry[node]], 0)
  :: else
  fi
}

inline replicate_log() {
  select (other : 0 .. NODE_COUNT - 1);
  if
  :: (other != node && !HAS(querying | IGNORED_BY(node), other) && term[other] <= term[node]
#if defined(TAKEOVER) && !defined(NO_EXCLUDED_LEARNERS)
     /* The configuration of a takeover has no learner, and only its commit permits a change. */
     && ((takeover_entries & prefix[last_entry[node]] & ~prefix[committed_entry]) == 0 ||
         HAS(voters[last_entry[node]], other))
#endif
     ) ->
     term[other] = term[node];
     last_entry[other] = last_entry[node];
     leaders = leaders & ~BIT(other);
     joined = joined | (last_entry[node] == committed_entry -> BIT(other) : 0);
     knows_epoch = knows_epoch | (HAS(knows_epoch, node) << other)
  :: else
  fi
}

inline commit_log() {
  FOR_EACH_NODE {
    if
    :: !HAS(querying, other) && term[other] == term[node] && last_entry[other] == last_entry[node] ->
       responders = responders | BIT(other)
    :: else
    fi
  }
  if
  :: IS_QUORUM(responders, last_entry[node]) && !HAS(prefix[committed_entry], last_entry[node]) ->
     assert(HAS(prefix[last_entry[node]], committed_entry));
     committed_entry = last_entry[node];
     joined = joined | BIT(node);
     /* Only a forced recovery may leave an entry on one disk. */
     assert(COUNT(responders) >= 2 || dropped != 0)
  :: else
  fi
}

#ifdef TAKEOVER
/* The root group checks nothing about the survivor, which covers every outdated heartbeat. */
inline grant_takeover() {
  select (other : 0 .. NODE_COUNT - 1);
  grant_count++;
  is_pending = true;
  survivor = node; partner = other; grant_term = term[node] + 1; grant_entry = settled_entry
}

/* A later offer of the same survivor raises the term of its pending grant. */
inline raise_grant() {
  grant_count++;
#ifdef NO_SAME_PARTNER
  select (other : 0 .. NODE_COUNT - 1);
  partner = other;
#endif
  grant_term = term[node] + 1
}

/* The survivor may have read the layout before the grant ended. */
inline take_over() {
  best = voters[last_entry[node]];
  if
  :: (outgoing[last_entry[node]] == 0 && COUNT(best) == 2 && HAS(best, node) && !HAS(best, partner)
#ifndef NO_CURRENT_SURVIVOR
     && POSITION(last_entry[node]) >= POSITION(grant_entry)
#endif
#ifndef NO_RESTORED_SURVIVOR
     && !HAS(querying, node) && lower_bound[node] == 0
#endif
     ) ->
     term[node] = grant_term;
     leaders = leaders | BIT(node);
     assert(HAS(prefix[last_entry[node]], committed_entry));
     check_term_is_unused();
     append_entry(BIT(node) | BIT(partner), 0);
     takeover_entries = takeover_entries | BIT(newest_entry)
  :: else
  fi
}
#endif

inline restart_nodes(set) {
#ifdef TAKEOVER
  FOR_EACH_NODE {
    if
    :: HAS(set, other) ->
       known_partners[other] = (is_pending -> BIT(partner) : 0);
       known_term[other] = (is_pending -> grant_term : 0);
       known_entry[other] = settled_entry
    :: else
    fi
  }
#endif
  querying = querying | (set);
  leaders = leaders & ~(set);
  joined = joined & ~(set);
#ifdef NO_FIRST_RUN_ONLY
  never_opened = never_opened | (set);
#else
  never_opened = never_opened & ~(set);
#endif
  FOR_EACH_NODE { lower_bound[other] = (HAS(set, other) -> 0 : lower_bound[other]) }
}

inline damage_disk() {
#ifndef MANY_EMPTY
  select (chosen : 0 .. last_entry[node]);
#endif
  if
  :: HAS(prefix[last_entry[node]], chosen) &&
#ifndef MANY_EMPTY
     (damaged & ~BIT(node)) == 0 &&
#endif
     /* With the dropped nodes, a copy from before the recovery is the whole old cluster. */
     (chosen == 0 || !HAS(knows_epoch, node) || (ALL_VOTERS(chosen) & dropped) == 0) ->
     damaged = damaged | BIT(node);
     last_entry[node] = chosen;
     term[node] = entry_term[chosen];
     if
     :: chosen == 0 ->
        without_layout = without_layout | BIT(node);
#ifdef REMOVED
        unadmitted = unadmitted | BIT(node);
#endif
        knows_epoch = knows_epoch & ~BIT(node)
     :: else
     fi
  :: true
  fi
}

inline receive_layout() {
  select (other : 0 .. NODE_COUNT - 1);
  if
#ifdef NO_RUNNING_SENDER
  :: !HAS(without_layout, other) ->
#elif defined(REMOVED)
  /* A layout with its removal makes a node exit. */
  :: HAS(joined, other) && (node != 2 || !HAS(prefix[last_entry[other]], REMOVAL_ENTRY)) ->
#else
  :: HAS(joined, other) ->
#endif
     without_layout = without_layout & ~BIT(node);
     knows_epoch = knows_epoch | (HAS(knows_epoch, other) << node)
  :: else
  fi
}

inline query_positions() {
  select (chosen : 0 .. ALL_NODES);
  responders = (chosen & ~without_layout & ~IGNORED_BY(node)) | BIT(node);
  FOR_EACH_NODE {
    best = (HAS(responders, other) && POSITION(last_entry[other]) > POSITION(best)
            -> last_entry[other] : best);
    restored = restored | (lower_bound[other] == 0 -> BIT(other) & responders & ~querying : 0);
    empty_nodes = empty_nodes | (term[other] == 0 -> BIT(other) : 0)
  }
  if
#ifdef FOUNDING
  :: best == 0 && (FOUNDERS & ~responders) == 0 ->
     querying = querying & ~BIT(node);
     FOR_EACH_NODE { term[node] = (term[other] > term[node] -> term[other] : term[node]) }
     term[node] = (term[node] == 0 -> 1 : term[node])
#endif
  :: (best != 0 &&
#ifdef NO_COMMITTED_DEMOTION
     IS_QUORUM(responders, best)
#else
     (ALL_VOTERS(best) & ~responders) == 0
#endif
#ifndef NO_LONE_VOTER_WAIT
     && ALL_VOTERS(best) != BIT(node)
#endif
#if defined(DEMOTED) && !defined(NO_DEMOTED_VOTER_WAIT)
     /* The wait only removes behaviours, so the other scenarios pass with it if they do without. */
     && (HAS(knows_epoch, node) || (responders & ALL_VOTERS(best) & ~querying) != 0 ||
#ifdef NO_WAIT_BESIDE_LEARNER
         COUNT(responders) == NODE_COUNT - 1 ||
#endif
#ifdef NO_WAIT_FOR_NEW_DIRECTORY
         (FOUNDERS & ~responders & ~without_layout) == 0 ||
#endif
         (FOUNDERS & ~responders) == 0)
#endif
#if defined(TAKEOVER) && !defined(NO_PARTNER_WAIT)
     && (known_partners[node] & ~responders) == 0
#endif
#if defined(TAKEOVER) && !defined(NO_SETTLED_ENTRY_WAIT)
     && POSITION(best) >= POSITION(known_entry[node])
#endif
#ifndef NO_ADMISSION_WAIT
     && ((unadmitted & ALL_VOTERS(best)) == 0 ||
         (INTERSECTS_MAJORITIES(restored, voters[best]) &&
          INTERSECTS_MAJORITIES(restored, outgoing[best])))
#endif
#ifndef NO_EMPTY_MAJORITY_WAIT
     && !IS_MAJORITY(empty_nodes, voters[best])
     && (outgoing[best] == 0 || !IS_MAJORITY(empty_nodes, outgoing[best]))
#endif
     ) ->
     querying = querying & ~BIT(node);
     FOR_EACH_NODE {
       if
       :: HAS(responders & ALL_VOTERS(best), other) ->
          term[node] = (term[other] > term[node] -> term[other] : term[node]);
          lower_bound[node] = (POSITION(last_entry[other]) > POSITION(lower_bound[node])
                               -> last_entry[other] : lower_bound[node])
       :: else
       fi
     }
#ifdef TAKEOVER
     term[node] = (known_term[node] > term[node] -> known_term[node] : term[node]);
#ifndef NO_PARTNER_TERM
     FOR_EACH_NODE {
       term[node] = (HAS(known_partners[node], other) && term[other] > term[node]
                     -> term[other] : term[node])
     }
#endif
     known_partners[node] = 0; known_term[node] = 0; known_entry[node] = 0;
#endif
#ifdef MANY_EMPTY
     /* A partly copied log is an old disk, which this scenario excludes. */
     last_entry[node] = (HAS(damaged, node) -> lower_bound[node] : last_entry[node])
#endif
  :: else
  fi
}

/* The layout names REMOVAL_ENTRY, which is a lower bound unless most of its voters lack it. */
inline trust_disk() {
  select (chosen : 0 .. ALL_NODES);
  responders = chosen | BIT(node);
  chosen = 0;
  FOR_EACH_NODE {
    chosen = chosen | (POSITION(last_entry[other]) < POSITION(REMOVAL_ENTRY) -> BIT(other) : 0);
    best = (HAS(responders & voters[REMOVAL_ENTRY], other) &&
            POSITION(last_entry[other]) > POSITION(best) -> last_entry[other] : best)
  }
  if
#ifdef NO_PROOF_OF_LOST_MOVE
  :: true
#elif !defined(NO_LOST_MOVE_RULE)
  :: IS_MAJORITY(chosen & responders, voters[REMOVAL_ENTRY])
#endif
  :: else -> best = (POSITION(best) < POSITION(REMOVAL_ENTRY) -> REMOVAL_ENTRY : best)
  fi;
#ifdef LOST_MOVE
  /* With every reply, the replica waits for no entry that no disk has. */
  assert(responders != ALL_NODES || best != REMOVAL_ENTRY);
#endif
  lower_bound[node] = best;
  querying = querying & ~BIT(node)
}

inline force_members() {
  restart_nodes(ALL_NODES);
  querying = querying & ~BIT(0);
#ifdef LEARNER
  dropped = ALL_NODES & ~BIT(0);
#else
  dropped = FOUNDERS & ~BIT(0);
#endif
  knows_epoch = ALL_NODES & ~dropped;
  leaders = BIT(0);
  term[0] = MAX_ENTRY + 2;
  append_entry(BIT(0), 0);
  committed_entry = newest_entry
}

active proctype run_group() {
  d_step {
    voters[0] = FOUNDERS; voters[1] = FOUNDERS; entry_term[1] = 1; prefix[0] = 1; prefix[1] = 3;
    FOR_EACH_NODE { term[other] = 1; last_entry[other] = 1 }
#ifdef DEMOTED
    node = 1;
    append_entry(FOUNDERS & ~BIT(0), 0);
    last_entry[2] = newest_entry;
    node = 0;
#endif
#ifdef TAKEOVER
    node = 1;
    append_entry(FOUNDERS & ~BIT(0), 0);
    committed_entry = newest_entry; last_entry[2] = newest_entry; leaders = BIT(1);
    node = 0;
#endif
#ifdef REMOVED
    node = 1;
    append_entry(ALL_NODES & ~BIT(2), FOUNDERS);
    append_entry(ALL_NODES & ~BIT(2), 0);
    committed_entry = REMOVAL_ENTRY; last_entry[3] = REMOVAL_ENTRY; leaders = BIT(1);
    joined = ALL_NODES;
    restart_nodes(BIT(2));
    last_entry[2] = 0; term[2] = 0; without_layout = BIT(2); unadmitted = BIT(2);
    node = 0;
#endif
#ifdef TRUST
    node = 1;
    append_entry(ALL_NODES & ~BIT(2), FOUNDERS);
    append_entry(ALL_NODES & ~BIT(2), 0);
#ifdef LOST_MOVE
    last_entry[1] = 1;
#else
    committed_entry = REMOVAL_ENTRY; last_entry[3] = REMOVAL_ENTRY;
#endif
    restart_nodes(ALL_NODES);
    node = 0;
#endif
#ifdef FORCE
    force_members();
#endif
#ifdef FOUNDING
    FOR_EACH_NODE { term[other] = 0; last_entry[other] = 0 }
    newest_entry = 0; committed_entry = 0; leaders = 0; querying = FOUNDERS; never_opened = FOUNDERS;
#endif
    other = 0
  }
end:
  do
  :: atomic {
       select (node : 0 .. NODE_COUNT - 1);
       if
       :: newest_entry <= MAX_ENTRY && !HAS(querying | leaders, node) && lower_bound[node] == 0 &&
          term[node] < MAX_TERM -> elect_leader()
       :: newest_entry <= MAX_ENTRY && HAS(leaders, node) ->
          append_entry(voters[last_entry[node]], outgoing[last_entry[node]])
       :: newest_entry <= MAX_ENTRY && HAS(leaders, node) &&
          HAS(prefix[committed_entry], last_entry[node]) -> change_members()
       :: newest_entry <= MAX_ENTRY && HAS(leaders, node) && outgoing[last_entry[node]] != 0 ->
          withdraw_change()
       :: HAS(leaders, node) -> replicate_log()
       :: HAS(leaders, node) -> commit_log()
       :: restart_count < MAX_RESTART ->
          restart_count++;
          if :: best = BIT(node) :: best = ALL_NODES fi;
          restart_nodes(best);
#ifdef TRUST
       :: HAS(querying, node) -> trust_disk()
#else
          damage_disk()
#endif
#ifdef TAKEOVER
       :: (grant_count < MAX_GRANT && term[node] < MAX_TERM
#ifndef NO_SINGLE_GRANT
          && !is_pending
#endif
          ) -> grant_takeover()
       :: grant_count < MAX_GRANT && is_pending && node == survivor && term[node] >= grant_term ->
          raise_grant()
       :: newest_entry <= MAX_ENTRY && node == survivor && term[node] < grant_term -> take_over()
       :: HAS(leaders, node) -> leaders = leaders & ~BIT(node)
       :: is_pending && entry_term[committed_entry] >= grant_term ->
          is_pending = false;
          settled_entry = committed_entry
#endif
       :: HAS(without_layout, node) -> receive_layout()
       :: HAS(never_opened, node) ->
          never_opened = never_opened & ~BIT(node);
          querying = querying & ~BIT(node);
          term[node] = (term[node] == 0 -> 1 : term[node])
#ifndef TRUST
       :: HAS(querying & ~without_layout & ~never_opened, node) -> query_positions()
#endif
       :: else
       fi;
       FOR_EACH_NODE {
         if
         :: !HAS(querying, other) && POSITION(last_entry[other]) >= POSITION(lower_bound[other]) ->
            lower_bound[other] = 0;
            unadmitted = unadmitted & ~BIT(other);
            damaged = damaged & ~BIT(other)
         :: else
         fi
       }
#if !defined(FORCE) && !defined(REMOVED)
       /* Every layout has the same epoch, so a node may as well get one at once. */
       joined = 0; without_layout = 0;
#endif
       node = 0; other = 0; chosen = 0; best = 0; responders = 0; empty_nodes = 0; restored = 0
     }
  od
}
