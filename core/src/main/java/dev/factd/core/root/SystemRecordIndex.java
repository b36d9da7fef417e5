package dev.factd.core.root;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import dev.factd.protocol.Limits;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.SystemKeys;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The guards, sources, owners and define-on-read prefixes among the evidence records, which a hash
 * table cannot list by prefix. The node loop writes it.
 */
public final class SystemRecordIndex {
  private static final ByteString SYSTEM_PREFIX = ByteString.copyFromUtf8(SystemKeys.PREFIX);

  private final NavigableSet<String> guardedPrefixes = new ConcurrentSkipListSet<>();
  private final NavigableSet<String> definablePrefixes = new ConcurrentSkipListSet<>();
  private final NavigableMap<String, String> ownersByPrefix = new ConcurrentSkipListMap<>();
  private final NavigableSet<String> sourceNames = new TreeSet<>();
  // The guards that the revision being applied deletes.
  private final Set<String> endingGuards = new HashSet<>();
  private volatile boolean hasGuard;
  private volatile long definableRevision;
  private long newOwnerRevision;

  /** Any thread may call it. */
  public boolean hasGuard() {
    return hasGuard;
  }

  /** Returns a guarded prefix of {@code key}, or null. Any thread may call it. */
  public @Nullable String findGuardedPrefix(String key) {
    return findPrefix(guardedPrefixes, key);
  }

  /** Whether a read may define this fact. Any thread may call it. */
  public boolean isDefinableOnRead(String factKey) {
    return findPrefix(definablePrefixes, factKey) != null;
  }

  /** Returns the revision that last enabled define on read, or 0. Any thread may call it. */
  public long getDefinableRevision() {
    return definableRevision;
  }

  /** Any thread may call it. */
  public boolean hasOwner() {
    return !ownersByPrefix.isEmpty();
  }

  /** Whether {@code revision}, which is being applied, has given a prefix its first owner. */
  boolean hasNewOwner(long revision) {
    return newOwnerRevision == revision;
  }

  /** Returns the source of each owned prefix. Any thread may call it. */
  Collection<String> getOwnerNames() {
    return ownersByPrefix.values();
  }

  /** Returns the owned prefixes of {@code key}, each with its source. Any thread may call it. */
  public List<Map.Entry<String, String>> listOwners(String key) {
    List<Map.Entry<String, String>> owners = new ArrayList<>(0);
    Map.Entry<String, String> candidate = ownersByPrefix.floorEntry(key);
    while (candidate != null) {
      if (key.startsWith(candidate.getKey())) {
        owners.add(candidate);
        candidate = ownersByPrefix.lowerEntry(candidate.getKey());
      } else {
        candidate = ownersByPrefix.floorEntry(Strings.commonPrefix(candidate.getKey(), key));
      }
    }
    return owners;
  }

  /** Like {@link #listOwners}, and adds the owned prefixes that extend {@code prefix}. */
  public List<Map.Entry<String, String>> listOverlappingOwners(String prefix) {
    return Stream.concat(
            listOwners(prefix).stream(),
            ownersByPrefix.tailMap(prefix, false).entrySet().stream()
                .takeWhile(owner -> owner.getKey().startsWith(prefix)))
        .toList();
  }

  private static @Nullable String findPrefix(NavigableSet<String> prefixes, String key) {
    String candidate = prefixes.floor(key);
    while (candidate != null && !key.startsWith(candidate)) {
      candidate = prefixes.floor(Strings.commonPrefix(candidate, key));
    }
    return candidate;
  }

  /** Any thread may call it. */
  public Set<String> getGuardedPrefixes() {
    return Collections.unmodifiableSet(guardedPrefixes);
  }

  /** Runs on the node loop. */
  public Set<String> getSourceNames() {
    return Collections.unmodifiableSet(sourceNames);
  }

  /** Whether the bytes in {@code [offset, endOffset)} start as a system key does. */
  static boolean hasSystemPrefix(byte[] bytes, int offset, int endOffset) {
    int index = 0;
    while (index < SYSTEM_PREFIX.size()
        && offset + index < endOffset
        && bytes[offset + index] == SYSTEM_PREFIX.byteAt(index)) {
      index++;
    }
    return index == SYSTEM_PREFIX.size();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the node loop writes.
  void indexRecord(RootRecord record) {
    if (!record.key().startsWith(SYSTEM_PREFIX)) {
      return;
    }
    String key = record.key().toStringUtf8();
    if (key.startsWith(SystemKeys.GUARD_PREFIX)) {
      String prefix = key.substring(SystemKeys.GUARD_PREFIX.length());
      if (record.isDeleted()) {
        endingGuards.add(prefix);
      } else {
        guardedPrefixes.add(prefix);
        hasGuard = true;
      }
    } else if (key.startsWith(SystemKeys.DEFINE_ON_READ_PREFIX)) {
      String prefix = key.substring(SystemKeys.DEFINE_ON_READ_PREFIX.length());
      if (record.isDeleted()) {
        definablePrefixes.remove(prefix);
      } else {
        definablePrefixes.add(prefix);
        definableRevision = Math.max(definableRevision, record.version());
      }
    } else if (key.startsWith(SourceKeys.OWNER_PREFIX)) {
      String prefix = key.substring(SourceKeys.OWNER_PREFIX.length());
      // A longer value names no source, and would only take heap.
      if (record.isDeleted() || record.value().size() > Limits.MAX_KEY_BYTES) {
        ownersByPrefix.remove(prefix);
      } else if (ownersByPrefix.put(prefix, record.value().toStringUtf8()) == null) {
        newOwnerRevision = record.version();
      }
    } else if (key.startsWith(SystemKeys.SOURCE_PREFIX)) {
      String suffix = key.substring(SystemKeys.SOURCE_PREFIX.length());
      if (suffix.endsWith(SystemKeys.SOURCE_STATE_SUFFIX)) {
        String name = suffix.substring(0, suffix.lastIndexOf('/'));
        if (record.isDeleted()) {
          sourceNames.remove(name);
        } else {
          sourceNames.add(name);
        }
      }
    }
  }

  /**
   * Returns whether a guard has ended. That waits until readers can see all other rows of the
   * revision that deletes it.
   */
  boolean finishRevision() {
    if (endingGuards.isEmpty()) {
      return false;
    }
    endingGuards.forEach(guardedPrefixes::remove);
    endingGuards.clear();
    hasGuard = !guardedPrefixes.isEmpty();
    return true;
  }
}
