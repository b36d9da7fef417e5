package dev.factd.bench.graph;

import com.google.protobuf.ByteString;
import java.util.List;

/** The keys {@code name/0} to {@code name/(count - 1)}, with consecutive ids from firstId. */
public record Family(String name, boolean isFact, int firstId, int count, int valueBytes) {
  public int getEndId() {
    return firstId + count;
  }

  public String getKey(int id) {
    return name + "/" + (id - firstId);
  }

  public List<String> listKeys(List<Integer> ids) {
    return ids.stream().map(this::getKey).toList();
  }

  /** Returns the id of a key of this family. */
  public int parseId(String key) {
    return firstId + Integer.parseInt(key, name.length() + 1, key.length(), 10);
  }

  public ByteString encodeValue(long digest) {
    return Values.encodeValue(digest, valueBytes);
  }

  /** Returns the digest of a received value. Any corrupt byte changes it. */
  public long decodeDigest(ByteString value) {
    return Values.decodeDigest(value, valueBytes);
  }

  /** Returns 0 for version 0, which an absent record has. */
  public long decodeDigest(long version, ByteString value) {
    return version == 0 ? 0 : decodeDigest(value);
  }

  /** Returns the input reference, as defined by {@link FactFunctionModel}, of an index. */
  int getReference(int index) {
    return isFact ? ~(firstId + index) : firstId + index;
  }
}
