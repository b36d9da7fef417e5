/*
 * Closures and leases with a version for each bucket of a function. Facts 0 and 1 are in buckets 0
 * and 1, and a reader of another function reads fact 1. The value of a fact is the function version
 * that computed it. An operator starts and aborts rollouts while the root leader's steps are in
 * flight. Raft and the barrier are abstracted: a log write is atomic, and a lookup or a commit sees
 * the latest revision. The start of a task is not atomic. Each NO_ macro removes one rule.
 */
#ifndef MAX_REVISION
#define MAX_REVISION 7
#endif

#define OLD 1
#define NEW 2
#define NONE 255
#define REQUIRED(bucket) (bucket < moved_count -> NEW : OLD)

/* The function's row. */
byte revision, written_revision, moved_count;
byte bucket_revision[2];
bool is_running;

/* The row from which the root leader computed its next step, and that step. */
byte step_revision = NONE, step_moved_count;

/* The commits. A closure is the revision of the bucket's entry. */
byte value[2] = OLD, closure[2];
byte reader_value = OLD, reader_closure;

/* For the assertions only: whether the bucket's version has changed since the fact's commit. */
bool has_changed[2];

#define IS_CURRENT(fact) (bucket_revision[fact] <= closure[fact])
#ifdef NO_INHERITED_ENTRY
#define IS_READER_CURRENT true
#else
#define IS_READER_CURRENT (bucket_revision[1] <= reader_closure)
#endif

inline assign_bucket(bucket, next_count) {
  if
  :: (bucket < next_count) != (bucket < moved_count) ->
    has_changed[bucket] = true;
#ifdef NO_ABORT_REVISION
    bucket_revision[bucket] = (next_count > 0 -> revision : bucket_revision[bucket])
#else
    bucket_revision[bucket] = revision
#endif
  :: else ->
#ifdef NO_KEPT_REVISION
    bucket_revision[bucket] = revision
#else
    skip
#endif
  fi
}

inline write_row(next_count) {
  revision++;
  written_revision = revision;
  assign_bucket(0, next_count);
  assign_bucket(1, next_count);
  moved_count = next_count
}

active proctype root() {
  do
  :: atomic { revision < MAX_REVISION && !is_running -> is_running = true; write_row(0) }
  :: atomic { revision < MAX_REVISION && is_running -> is_running = false; write_row(0) }
  :: atomic {
      step_revision == NONE && is_running && moved_count < 2 ->
      step_revision = written_revision;
      step_moved_count = moved_count + 1
    }
  :: atomic {
      revision < MAX_REVISION && step_revision != NONE ->
      if
#ifndef NO_STEP_GUARD
      :: step_revision != written_revision -> revision++
#endif
      :: else -> write_row(step_moved_count)
      fi;
      step_revision = NONE
    }
  od
}

/* Two for each fact, so that a zombie's result races with the next lease. */
active [4] proctype repairer() {
  byte fact = _pid % 2, lease_revision, lease_version;
  do
  :: !IS_CURRENT(fact) ->
#ifdef NO_REVISION_BEFORE_VERSION
    lease_version = REQUIRED(fact);
    lease_revision = bucket_revision[fact];
#else
    lease_revision = bucket_revision[fact];
    lease_version = REQUIRED(fact);
#endif
#ifdef NO_CUTOFF_CHECK
    /* Early cutoff: no input has changed, so the stored value is committed again. */
    lease_version = value[fact];
#endif
    atomic {
      if
#ifdef NO_COMMIT_CHECK
      :: !IS_CURRENT(fact) ->
#else
      :: !IS_CURRENT(fact) && bucket_revision[fact] <= lease_revision ->
#endif
        /* P3: the required version, and one commit for each version set. */
        assert(lease_version == REQUIRED(fact) && has_changed[fact]);
        value[fact] = lease_version;
        closure[fact] = lease_revision;
        has_changed[fact] = false
      :: else
      fi;
      lease_revision = 0;
      lease_version = 0
    }
  od
}

active proctype reader() {
  byte input_value, input_closure;
  do
  :: atomic { !IS_READER_CURRENT && IS_CURRENT(1) -> input_value = value[1]; input_closure = closure[1] };
    atomic {
      if
      :: bucket_revision[1] <= input_closure -> reader_value = input_value; reader_closure = input_closure
      :: else
      fi;
      input_value = 0;
      input_closure = 0
    }
  od
}

active proctype lookup() {
  atomic {
    /* P2. */
    assert(!IS_CURRENT(0) || value[0] == REQUIRED(0));
    assert(!IS_CURRENT(1) || value[1] == REQUIRED(1));
    assert(!IS_READER_CURRENT || reader_value == REQUIRED(1));
    /* A fact that has not moved stays VALID, and none moves after an abort. */
    assert((IS_CURRENT(0) || has_changed[0]) && (IS_CURRENT(1) || has_changed[1]));
    assert(is_running || moved_count == 0)
  }
}
