package dev.factd.client;

import dev.factd.protocol.KeyKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the changes of one client in the order of their calls. A change requests a lock on each of
 * its keys when it is called, is sent once it has them all, and releases them when it finishes.
 * Each key grants its lock in the order of the requests, so there is no deadlock. Thread-safe.
 */
final class KeyLocks {
  /** Changes with the same mode share a lock, except for {@link #EXCLUSIVE}. */
  enum Mode {
    /** A write changes the key without a condition on it. The cluster orders these writes. */
    WRITE,

    /** A write has a condition on the key, and does not change it. */
    TEST,

    /**
     * A blocking compare-and-set of an existing record. Two of them are on different threads, and
     * so have no order. Neither makes the cluster drop the other, whose condition fails instead.
     */
    BLOCKING_COMPARE_AND_SET,

    EXCLUSIVE
  }

  /** {@code kind} is null for the name of a subscription. */
  record Key(@Nullable KeyKind kind, String name) {}

  /** The locks of one change. */
  final class LockSet {
    /** Completes when the change has all its locks. Its callbacks must not block. */
    final CompletableFuture<Void> acquisition = new CompletableFuture<>();

    private final List<Lock> locks;
    private int missingCount;

    private LockSet(int keyCount) {
      locks = new ArrayList<>(keyCount);
    }

    /** Releases the locks, or withdraws their requests. A second call does nothing. */
    void release() {
      List<LockSet> acquiredSets = new ArrayList<>();
      synchronized (KeyLocks.this) {
        locks.forEach(lock -> lock.release(this, acquiredSets));
        locks.clear();
      }
      acquiredSets.forEach(set -> set.acquisition.complete(null));
    }
  }

  private final class Lock {
    private final Key key;
    private final Map<LockSet, Mode> waiters = new LinkedHashMap<>();
    private Mode mode = Mode.EXCLUSIVE;
    private int holderCount;

    Lock(Key key) {
      this.key = key;
    }

    void request(LockSet set, Mode requestedMode) {
      if (!waiters.isEmpty() || !tryGrant(requestedMode)) {
        waiters.put(set, requestedMode);
        set.missingCount++;
      }
    }

    void release(LockSet set, List<LockSet> acquiredSets) {
      if (waiters.remove(set) == null) {
        holderCount--;
      }
      for (Iterator<Map.Entry<LockSet, Mode>> queue = waiters.entrySet().iterator();
          queue.hasNext(); ) {
        Map.Entry<LockSet, Mode> waiter = queue.next();
        if (!tryGrant(waiter.getValue())) {
          break;
        }
        if (--waiter.getKey().missingCount == 0) {
          acquiredSets.add(waiter.getKey());
        }
        queue.remove();
      }
      if (holderCount == 0) {
        locksByKey.remove(key);
      }
    }

    private boolean tryGrant(Mode requestedMode) {
      if (holderCount > 0 && (requestedMode != mode || mode == Mode.EXCLUSIVE)) {
        return false;
      }
      mode = requestedMode;
      holderCount++;
      return true;
    }
  }

  private final Map<Key, Lock> locksByKey = new HashMap<>();

  synchronized LockSet requestLocks(Map<Key, Mode> modesByKey) {
    LockSet set = new LockSet(modesByKey.size());
    modesByKey.forEach(
        (key, mode) -> {
          Lock lock = locksByKey.computeIfAbsent(key, Lock::new);
          set.locks.add(lock);
          lock.request(set, mode);
        });
    if (set.missingCount == 0) {
      set.acquisition.complete(null);
    }
    return set;
  }

  LockSet requestExclusiveLocks(@Nullable KeyKind kind, List<String> names) {
    Map<Key, Mode> modesByKey = new HashMap<>();
    names.forEach(name -> modesByKey.put(new Key(kind, name), Mode.EXCLUSIVE));
    return requestLocks(modesByKey);
  }
}
