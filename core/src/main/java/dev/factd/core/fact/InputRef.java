package dev.factd.core.fact;

import com.google.protobuf.ByteString;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.ShardMap;
import dev.factd.protocol.Slots;
import dev.factd.protocol.VersionedKey;
import it.unimi.dsi.fastutil.Hash;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Names a direct input of a fact and, in a commit, the version that was read. */
public final class InputRef {
  /** Compares kinds and keys, and ignores versions. */
  public static final Hash.Strategy<InputRef> KEY_EQUALITY =
      new Hash.Strategy<>() {
        @Override
        public int hashCode(@Nullable InputRef input) {
          return input == null ? 0 : Long.hashCode(input.hash);
        }

        @Override
        public boolean equals(@Nullable InputRef first, @Nullable InputRef second) {
          return (first == null || second == null)
              ? (first == null && second == null)
              : first.hash == second.hash && Arrays.equals(first.key, second.key);
        }
      };

  private final byte[] key;
  private final long hash;
  private final long version;
  private final boolean isAbsent;
  private int slot = -1;

  InputRef(byte[] key, long hash, long version, boolean isAbsent) {
    this.key = key;
    this.hash = hash;
    this.version = version;
    this.isAbsent = isAbsent;
  }

  public static InputRef of(int kind, byte[] key) {
    return new InputRef(key, KeyHash.of(kind, key), 0, false);
  }

  public static InputRef of(InputKey input) {
    return of(input.getKindValue(), input.getKey().getBytes(StandardCharsets.UTF_8));
  }

  /** An absent record has the version of its tombstone, or of the last dropped ones. */
  public InputRef withVersion(long version, boolean isAbsent) {
    return new InputRef(key, hash, version, isAbsent);
  }

  /** The caller must not modify the result. */
  public byte[] getKey() {
    return key;
  }

  public String getKeyText() {
    return new String(key, StandardCharsets.UTF_8);
  }

  public ByteString copyKey() {
    return ByteString.copyFrom(key);
  }

  public long getHash() {
    return hash;
  }

  /** Returns the shard of a fact. */
  public int getShard(ShardMap map) {
    if (slot < 0) {
      slot = Slots.getSlot(key, 0, key.length);
    }
    return map.getSlotShard(slot);
  }

  public int getKind() {
    return KeyHash.getKind(hash);
  }

  public boolean isFact() {
    return getKind() == KeyHash.FACT;
  }

  public long getVersion() {
    return version;
  }

  public boolean isAbsent() {
    return isAbsent;
  }

  /** Returns the version that clients see, which is 0 for an absent record. */
  public long getPublicVersion() {
    return isAbsent ? 0 : version;
  }

  public VersionedKey toVersionedKey() {
    return VersionedKey.newBuilder()
        .setKindValue(getKind())
        .setKey(getKeyText())
        .setVersion(getPublicVersion())
        .build();
  }
}
