package dev.factd.core.fact;

import dev.factd.core.api.NoticeLog;
import dev.factd.protocol.Limits;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.ShardMap;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A shard's subscriptions, and the notices that one of them has not acknowledged. It is replicated
 * state. Runs on the shard loop.
 */
public final class Outbox {
  /**
   * A subscription and its progress in this shard.
   *
   * @param id the request id that created it, or 0 if it was created in format 1 or 2
   * @param cursor every notice up to this is acknowledged, or older than the subscription
   */
  public record Subscription(
      String name, long id, String prefix, boolean includesValues, long cursor) {
    public boolean hasOptions(String otherPrefix, boolean otherIncludesValues) {
      return prefix.equals(otherPrefix) && includesValues == otherIncludesValues;
    }
  }

  // In a snapshot, this bit of a cursor marks a subscription that includes values.
  private static final long VALUES_FLAG = Long.MIN_VALUE;

  // In a snapshot, this bit of a cursor says that the subscription's id follows.
  private static final long ID_FLAG = 1L << 62;

  // In a snapshot, this bit of the last version says that a split state follows.
  private static final long SPLIT_FLAG = Long.MIN_VALUE;

  // In a snapshot, this bit of the last version says that unconfirmedCount follows.
  private static final long UNCONFIRMED_FLAG = 1L << 62;

  private final NoticeLog log;
  private final SortedMap<String, Subscription> subscriptions = new TreeMap<>();
  private final SortedSet<Subscription> subscriptionsByCursor =
      new TreeSet<>(
          Comparator.comparingLong(Subscription::cursor).thenComparing(Subscription::name));
  private final List<String> valuePrefixes = new ArrayList<>();
  // The subscriptions that a restore or a recovery has interrupted. They get no notices until they
  // are deleted.
  private final SortedSet<String> unsynchronizedNames = new TreeSet<>();
  private final SubscriptionChanges changes = new SubscriptionChanges();
  private final VersionGaps gaps = new VersionGaps();
  private boolean hasLostHistory;
  private volatile long lastVersion;
  // The number of last versions that no entry shows to be committed. See VersionShift.
  private long unconfirmedCount;
  // Any thread may read it.
  private volatile SplitState splitState = SplitState.NONE;

  Outbox(NoticeLog log) {
    this.log = log;
  }

  /**
   * Returns the version of the shard's last commit or delete. Any thread may call it. A log entry
   * applies its facts before its notices.
   */
  public long getLastVersion() {
    return lastVersion;
  }

  /** Returns the number of commits, withdrawals and deletes after a subscription's cursor. */
  public long countVersionsAfter(long cursor) {
    return lastVersion - cursor - gaps.countSkippedAfter(cursor);
  }

  public long getByteCount() {
    return log.getByteCount();
  }

  public Map<String, Subscription> getSubscriptions() {
    return Collections.unmodifiableMap(subscriptions);
  }

  public Set<String> getUnsynchronizedNames() {
    return Collections.unmodifiableSet(unsynchronizedNames);
  }

  public SubscriptionChanges getChanges() {
    return changes;
  }

  /**
   * Whether {@code name} must be unsubscribed before it can be subscribed. A backup or a recovered
   * log lacks later subscriptions, so any name may then belong to a subscriber with a void copy.
   */
  public boolean needsResynchronization(String name) {
    return hasLostHistory
        && !isTemporary(name)
        && !subscriptions.containsKey(name)
        && !changes.hasChangeSince(name, 0);
  }

  public static boolean isTemporary(String name) {
    return name.startsWith(Limits.TEMPORARY_SUBSCRIPTION_PREFIX);
  }

  public boolean isAtSubscriptionLimit() {
    return subscriptions.size() >= Limits.MAX_SUBSCRIPTION_COUNT;
  }

  public @Nullable Subscription findSlowestSubscription() {
    return subscriptionsByCursor.isEmpty() ? null : subscriptionsByCursor.first();
  }

  /**
   * Returns the prefixes of the subscriptions that include values. The caller must not modify them.
   */
  public List<String> getValuePrefixes() {
    return valuePrefixes;
  }

  SplitState getSplitState() {
    return splitState;
  }

  /**
   * If so, the leader logs no cursor, so that a child shard can copy the unacknowledged notices.
   */
  public boolean areCursorsFrozen() {
    return splitState.isHandingOff();
  }

  /**
   * Returns the first batch that ends after {@code version}, without the notices that a child shard
   * has taken over.
   */
  public @Nullable NoticeChunk readBatchAfter(long version) {
    NoticeChunk chunk = readStoredBatchAfter(version);
    return chunk == null || chunk.getLastVersion() > splitState.lastVersion()
        ? chunk
        : new NoticeChunk(
            selectNotices(chunk.decode(), splitState.map(), splitState.shard()).toByteArray());
  }

  static NoticeBatch selectNotices(NoticeBatch batch, ShardMap map, int shard) {
    return batch.toBuilder()
        .setShard(shard)
        .clearNotices()
        .addAllNotices(
            batch.getNoticesList().stream()
                .filter(notice -> map.getShard(notice.getKey()) == shard)
                .toList())
        .build();
  }

  /** A child's versions continue after those of its parent. */
  void setSplitState(SplitState state) {
    splitState = state;
    if (state.lastVersion() > lastVersion) {
      skipVersionsThrough(state.shard(), state.lastVersion());
      trimLog();
    }
  }

  long getConfirmedVersion() {
    return lastVersion - unconfirmedCount;
  }

  void setUnconfirmedCount(long versionCount) {
    unconfirmedCount = versionCount;
  }

  /**
   * Continues after {@code epoch}. Subscribers may hold facts that the recovery has lost, and for
   * which no notice can follow, so all must resynchronize.
   */
  VersionShift startEpoch(long epoch) {
    VersionShift shift = new VersionShift(getConfirmedVersion(), Math.max(epoch, lastVersion + 1));
    interruptAllSubscriptions();
    trimLog();
    lastVersion = shift.epochVersion() + unconfirmedCount;
    unconfirmedCount = 0;
    splitState = splitState.withLastVersion(shift.shiftVersion(splitState.lastVersion()));
    return shift;
  }

  private void skipVersionsThrough(int shard, long version) {
    appendNotices(
        version,
        NoticeBatch.newBuilder().setShard(shard).setLastVersion(version).build().toByteArray());
  }

  byte[] encodeSubscriptions() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      writeSubscriptions(new DataOutputStream(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  void replaceSubscriptions(byte[] encoding) {
    List.copyOf(subscriptions.keySet()).forEach(this::removeSubscription);
    unsynchronizedNames.clear();
    try {
      readSubscriptions(new DataInputStream(new ByteArrayInputStream(encoding)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    trimLog();
  }

  @Nullable NoticeChunk readStoredBatchAfter(long version) {
    byte[] chunk = log.readChunkAfter(version);
    return chunk == null ? null : new NoticeChunk(chunk);
  }

  void appendNotices(long newLastVersion, byte[] encodedBatch) {
    if (!subscriptions.isEmpty()) {
      appendChunk(lastVersion, newLastVersion, encodedBatch);
    }
    lastVersion = newLastVersion;
  }

  /** {@code previousVersion} is 0 for the first chunk of a snapshot or an import. */
  private void appendChunk(long previousVersion, long chunkVersion, byte[] chunk) {
    gaps.addBatch(Math.max(previousVersion, getTrimVersion()), chunkVersion);
    log.appendChunk(chunkVersion, chunk);
  }

  void subscribe(
      String name, String prefix, long requestId, boolean includesValues, boolean hasId) {
    Subscription stored = subscriptions.get(name);
    boolean isAllowed =
        stored != null
            ? stored.hasOptions(prefix, includesValues)
            : !needsResynchronization(name) && !isAtSubscriptionLimit();
    if (isAllowed && requestId > changes.getLastId(name)) {
      changes.addChange(name, requestId);
      if (stored == null) {
        addSubscription(
            new Subscription(name, hasId ? requestId : 0, prefix, includesValues, lastVersion));
      }
    }
  }

  private void addSubscription(Subscription subscription) {
    subscriptions.put(subscription.name(), subscription);
    subscriptionsByCursor.add(subscription);
    if (subscription.includesValues()) {
      valuePrefixes.add(subscription.prefix());
    }
  }

  private void removeSubscription(String name) {
    Subscription removed = subscriptions.remove(name);
    if (removed != null) {
      subscriptionsByCursor.remove(removed);
      if (removed.includesValues()) {
        valuePrefixes.remove(removed.prefix());
      }
    }
  }

  /** Wins against a subscribe with the same {@code requestId}. */
  void unsubscribe(String name, long requestId) {
    if (requestId < changes.getLastId(name)) {
      return;
    }
    changes.addChange(name, requestId);
    removeSubscription(name);
    unsynchronizedNames.remove(name);
    trimLog();
  }

  void advanceCursor(String name, long version) {
    Subscription old = subscriptions.get(name);
    if (old != null && version > old.cursor()) {
      removeSubscription(name);
      addSubscription(
          new Subscription(name, old.id(), old.prefix(), old.includesValues(), version));
    }
    trimLog();
  }

  private void trimLog() {
    log.trimThrough(getTrimVersion());
    gaps.trimThrough(getTrimVersion());
  }

  private long getTrimVersion() {
    Subscription slowest = findSlowestSubscription();
    return slowest == null ? lastVersion : slowest.cursor();
  }

  /** Continues after {@code baseVersion}, with {@code names} unsynchronized and no cursors. */
  void resetForRestore(long baseVersion, Set<String> names) {
    interruptSubscriptions(names, baseVersion);
    lastVersion = baseVersion;
    unconfirmedCount = 0;
  }

  void interruptAllSubscriptions() {
    interruptSubscriptions(
        subscriptions.keySet().stream().filter(name -> !isTemporary(name)).toList(),
        changes.getHighestId());
  }

  /** Deletes all subscriptions, and forgets their changes through {@code requestId}. */
  private void interruptSubscriptions(Collection<String> names, long requestId) {
    List.copyOf(subscriptions.keySet()).forEach(this::removeSubscription);
    unsynchronizedNames.addAll(names);
    changes.evictThrough(requestId);
    hasLostHistory = true;
  }

  void destroy() {
    log.destroy();
  }

  /** Returns a copy that shares the log, and supports only {@link #writeTo}. */
  Outbox copyForSnapshot() {
    return copyWithLog(log);
  }

  Outbox copyWithLog(NoticeLog otherLog) {
    Outbox copy = new Outbox(otherLog);
    copy.unsynchronizedNames.addAll(unsynchronizedNames);
    copy.hasLostHistory = hasLostHistory;
    copy.splitState = splitState;
    copy.changes.copyFrom(changes);
    copy.subscriptions.putAll(subscriptions);
    copy.lastVersion = lastVersion;
    copy.unconfirmedCount = unconfirmedCount;
    return copy;
  }

  /** Omits chunks trimmed since the capture: the log entries that trimmed them are committed. */
  void writeTo(DataOutputStream output) throws IOException {
    output.writeLong(
        lastVersion | UNCONFIRMED_FLAG | (splitState.equals(SplitState.NONE) ? 0 : SPLIT_FLAG));
    output.writeLong(unconfirmedCount);
    if (!splitState.equals(SplitState.NONE)) {
      byte[] encoding = splitState.encode();
      output.writeInt(encoding.length);
      output.write(encoding);
    }
    writeSubscriptions(output);
    writeNotices(output);
  }

  private void writeSubscriptions(DataOutputStream output) throws IOException {
    output.writeInt(subscriptions.size());
    for (Subscription subscription : subscriptions.values()) {
      output.writeUTF(subscription.name());
      output.writeUTF(subscription.prefix());
      output.writeLong(
          subscription.cursor() | (subscription.includesValues() ? VALUES_FLAG : 0) | ID_FLAG);
      output.writeLong(subscription.id());
    }
    changes.writeTo(output);
    output.writeBoolean(hasLostHistory);
    output.writeInt(unsynchronizedNames.size());
    for (String name : unsynchronizedNames) {
      output.writeUTF(name);
    }
  }

  private void writeNotices(DataOutputStream output) throws IOException {
    NoticeChunk batch = readStoredBatchAfter(0);
    while (batch != null && batch.getLastVersion() <= lastVersion) {
      output.writeLong(batch.getLastVersion());
      output.writeInt(batch.getBytes().length);
      output.write(batch.getBytes());
      batch = readStoredBatchAfter(batch.getLastVersion());
    }
    output.writeLong(0);
  }

  void readFrom(DataInputStream input) throws IOException {
    long header = input.readLong();
    lastVersion = header & ~(SPLIT_FLAG | UNCONFIRMED_FLAG);
    unconfirmedCount = (header & UNCONFIRMED_FLAG) != 0 ? input.readLong() : 0;
    if ((header & SPLIT_FLAG) != 0) {
      splitState = SplitState.decode(input.readNBytes(input.readInt()));
    }
    readSubscriptions(input);
    long previousVersion = 0;
    for (long version = input.readLong(); version != 0; version = input.readLong()) {
      appendChunk(previousVersion, version, input.readNBytes(input.readInt()));
      previousVersion = version;
    }
  }

  private void readSubscriptions(DataInputStream input) throws IOException {
    for (int count = input.readInt(); count > 0; count--) {
      String name = input.readUTF();
      String prefix = input.readUTF();
      long cursor = input.readLong();
      long id = (cursor & ID_FLAG) != 0 ? input.readLong() : 0;
      addSubscription(
          new Subscription(
              name, id, prefix, (cursor & VALUES_FLAG) != 0, cursor & ~(VALUES_FLAG | ID_FLAG)));
    }
    changes.readFrom(input);
    hasLostHistory = input.readBoolean();
    for (int count = input.readInt(); count > 0; count--) {
      unsynchronizedNames.add(input.readUTF());
    }
  }
}
