/*
 * Logged outcomes, parked readers and waits. An input fact reads one evidence record, and a reader
 * in another shard reads the input. Each run of the input may fail, also on the same evidence.
 * Raft and the barrier are abstracted: a log write is atomic, and every leader has the latest
 * revision. An election erases one leader's memory and the messages between the leaders.
 * Each NO_ macro removes one rule.
 */
#ifndef MAX_REVISION
#define MAX_REVISION 3
#endif
#ifndef MAX_ELECTION
#define MAX_ELECTION 2
#endif

mtype = { NONE, VALUE, FAILURE, PENDING, IDLE, QUEUED, WAITING, PARKED, REQUEST, WATCH, UPDATE, WAKE };

byte revision = 1;
byte election_count;

/* The logs. An outcome's closure is the version of the record that it names, or 0. */
mtype input_outcome = NONE, reader_outcome = NONE;
byte input_closure, reader_closure;
/* A lagging follower of the input's shard. */
mtype follower_outcome = NONE;
byte follower_closure;

/* The memory of the leaders. */
byte lease_closure;
bool may_have_unlogged_run, has_request, has_watch;
byte watched_fingerprint, parked_fingerprint;
mtype reader_state = QUEUED;

chan to_input = [3] of { mtype, byte };
chan to_reader = [3] of { mtype, mtype, byte };

/* For the assertions only: what depended on the record when it was last written. */
bool has_input_run, was_input_dependent, was_reader_dependent;

#define INPUT_STATUS (input_closure == revision -> input_outcome : PENDING)
#define FINGERPRINT(status, closure) (status == PENDING -> 1 : (status == VALUE -> 2 : 2 + closure))
#define INPUT_FINGERPRINT FINGERPRINT(INPUT_STATUS, input_closure)
#define IS_OUTDATED(closure) (closure != 0 && closure < revision)

/* The wait for the last write counts a fact that is stale or FAILED, and names the record. */
#define IS_COUNTED(outcome, closure) (IS_OUTDATED(closure) || (outcome == FAILURE && closure != 0))
#define WAIT_SUCCEEDS (!IS_COUNTED(input_outcome, input_closure) && lease_closure == 0 \
  && !may_have_unlogged_run && !IS_COUNTED(reader_outcome, reader_closure))

inline restart_session() {
  election_count++;
  do :: to_input ? _, _ :: empty(to_input) -> break od;
  do :: to_reader ? _, _, _ :: empty(to_reader) -> break od;
  has_request = false; has_watch = false
}

active proctype cluster() {
  mtype kind, status;
  byte number;
  do
  :: atomic { revision < MAX_REVISION ->
       revision++;
       was_input_dependent = has_input_run;
       was_reader_dependent = reader_outcome != NONE }

  /* The input's leader. A current failure counts as stale, so it is retried. */
  :: atomic { INPUT_STATUS != VALUE && lease_closure != revision ->
       lease_closure = revision; has_input_run = true }
  :: atomic { lease_closure == revision ->
       if :: input_outcome = VALUE :: input_outcome = FAILURE fi;
       input_closure = revision; lease_closure = 0; may_have_unlogged_run = false }
  :: atomic { to_input ? kind, number ->
       if
       :: kind == REQUEST -> has_request = true
       :: kind == WATCH ->
#ifdef NO_FINGERPRINT
          number = INPUT_FINGERPRINT;
#endif
          has_request = false; has_watch = true; watched_fingerprint = number
       fi;
       kind = 0; number = 0 }
  :: atomic { has_request && INPUT_STATUS != PENDING && nfull(to_reader) ->
       to_reader ! UPDATE, input_outcome, input_closure;
       has_request = input_outcome != VALUE }
  :: atomic { has_watch && watched_fingerprint != INPUT_FINGERPRINT && nfull(to_reader) ->
       to_reader ! WAKE, NONE, 0; has_watch = false }

  /* The reader's leader. */
  :: atomic { reader_state == QUEUED && nfull(to_input) ->
       to_input ! REQUEST, 0; reader_state = WAITING; parked_fingerprint = 1 }
  :: atomic { reader_state == WAITING && nfull(to_input) ->
       to_input ! WATCH, parked_fingerprint; reader_state = PARKED }
  :: atomic { reader_state == IDLE && IS_OUTDATED(reader_closure) -> reader_state = QUEUED }
  :: atomic { to_reader ? kind, status, number ->
       if
       :: kind == WAKE && reader_state == PARKED -> reader_state = QUEUED
       :: kind == UPDATE && reader_state == WAITING ->
          parked_fingerprint = FINGERPRINT(status, number);
          if
          :: status == FAILURE ->
             reader_outcome = FAILURE;
#ifndef NO_MERGED_CLOSURE
             reader_closure = number
#endif
          :: status == VALUE && number == revision ->
             reader_outcome = VALUE; reader_closure = number; reader_state = IDLE
          :: else -> reader_state = QUEUED
          fi
       :: else
       fi;
       kind = 0; status = 0; number = 0 }

  :: atomic { election_count < MAX_ELECTION ->
       restart_session();
       lease_closure = 0;
#ifndef NO_UNLOGGED_RUNS
       may_have_unlogged_run = input_outcome == NONE;
#endif
       if
       :: reader_state == WAITING -> to_input ! REQUEST, 0
#ifndef NO_REPEATED_WATCH
       :: reader_state == PARKED -> to_input ! WATCH, parked_fingerprint
#endif
       :: else
       fi }
  :: atomic { election_count < MAX_ELECTION ->
       restart_session();
#ifdef NO_RETRY_AFTER_ELECTION
       reader_state = (reader_closure == revision -> IDLE : QUEUED)
#else
       reader_state = (reader_closure == revision && reader_outcome == VALUE -> IDLE : QUEUED)
#endif
     }

  /* A lookup on the follower. A retry ends a failure without a revision. */
  :: atomic { follower_outcome = input_outcome; follower_closure = input_closure }
#ifdef NO_LEADER_FOR_FAILURES
  :: atomic { follower_closure == revision ->
#else
  :: atomic { follower_closure == revision && follower_outcome == VALUE ->
#endif
       assert(follower_outcome == input_outcome) }

  /* A wait never succeeds early. */
  :: atomic { WAIT_SUCCEEDS ->
       assert(!was_input_dependent || INPUT_STATUS == VALUE);
       assert(!was_reader_dependent || (reader_outcome == VALUE && reader_closure == revision)) }

  /* No wake-up is lost: once the input is VALID, a step toward the reader's commit is enabled. */
  :: atomic { INPUT_STATUS == VALUE && empty(to_input) && empty(to_reader) ->
       if
       :: reader_state == WAITING -> assert(has_request)
       :: reader_state == PARKED -> assert(has_watch && watched_fingerprint != INPUT_FINGERPRINT)
       :: reader_state == IDLE -> assert(reader_outcome == VALUE || IS_OUTDATED(reader_closure))
       :: else
       fi }
  od
}
