package dev.factd.client;

import static java.util.stream.Collectors.toSet;

import dev.factd.protocol.Definition;
import dev.factd.protocol.KeyKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the changes of one client in the order of their calls. A change requests a lock on each of
 * its keys when it is called, is sent once it has them all, and releases them when it finishes.
 * Writes share a lock, because the cluster orders them. Each key grants its lock in the order of
 * the requests, so there is no deadlock. Thread-safe.
 */
final class KeyLocks {
  /** Changes share a lock if their modes are equal. This is the mode of all writes. */
  private static final Object WRITE_MODE = new Object();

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
    private final Map<LockSet, Object> waiters = new LinkedHashMap<>();
    private Object mode = WRITE_MODE;
    private int holderCount;

    Lock(Key key) {
      this.key = key;
    }

    void request(LockSet set, Object requestedMode) {
      if (!waiters.isEmpty() || !tryGrant(requestedMode)) {
        waiters.put(set, requestedMode);
        set.missingCount++;
      }
    }

    void release(LockSet set, List<LockSet> acquiredSets) {
      if (waiters.remove(set) == null) {
        holderCount--;
      }
      for (Iterator<Map.Entry<LockSet, Object>> queue = waiters.entrySet().iterator();
          queue.hasNext(); ) {
        Map.Entry<LockSet, Object> waiter = queue.next();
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

    private boolean tryGrant(Object requestedMode) {
      if (holderCount > 0 && !requestedMode.equals(mode)) {
        return false;
      }
      mode = requestedMode;
      holderCount++;
      return true;
    }
  }

  private final Map<Key, Lock> locksByKey = new HashMap<>();

  LockSet requestSharedLocks(Set<Key> keys) {
    return requestLocks(keys, WRITE_MODE);
  }

  /** Calls with equal definitions need no order among themselves. */
  LockSet requestDefinitionLock(Definition definition) {
    return requestLocks(Set.of(new Key(KeyKind.KEY_KIND_FACT, definition.getKey())), definition);
  }

  LockSet requestExclusiveLocks(@Nullable KeyKind kind, List<String> names) {
    return requestLocks(
        names.stream().map(name -> new Key(kind, name)).collect(toSet()), new Object());
  }

  private synchronized LockSet requestLocks(Set<Key> keys, Object mode) {
    LockSet set = new LockSet(keys.size());
    for (Key key : keys) {
      Lock lock = locksByKey.computeIfAbsent(key, Lock::new);
      set.locks.add(lock);
      lock.request(set, mode);
    }
    if (set.missingCount == 0) {
      set.acquisition.complete(null);
    }
    return set;
  }
}
