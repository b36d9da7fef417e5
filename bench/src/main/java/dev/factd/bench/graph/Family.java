package dev.factd.bench.graph;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The keys {@code name/0} to {@code name/(count - 1)}, with consecutive ids from firstId. With a
 * {@code tagCount} above 0, they are {@code name/{index % tagCount}/index}.
 */
public record Family(
    String name, boolean isFact, int firstId, int count, int valueBytes, int tagCount) {
  public int getEndId() {
    return firstId + count;
  }

  public List<Integer> listIds() {
    return IntStream.range(firstId, getEndId()).boxed().toList();
  }

  public String getKey(int id) {
    int index = id - firstId;
    return tagCount == 0 ? name + "/" + index : name + "/{" + index % tagCount + "}/" + index;
  }

  public List<String> listKeys(List<Integer> ids) {
    return ids.stream().map(this::getKey).toList();
  }

  boolean containsKey(String key) {
    int indexSeparator = key.lastIndexOf('/');
    int nameLength = tagCount == 0 ? indexSeparator : key.lastIndexOf("/{", indexSeparator);
    return name.length() == nameLength && key.startsWith(name);
  }

  /** Returns the id of a key of this family. */
  public int parseId(String key) {
    return firstId + Integer.parseInt(key, key.lastIndexOf('/') + 1, key.length(), 10);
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
