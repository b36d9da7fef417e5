package dev.factd.core.fact;

import dev.factd.core.table.ByteReader;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The words that a shard's records share: key prefixes, function names and sets of function hashes.
 * It is immutable, and a word keeps its id in every later dictionary of the shard.
 *
 * <p>A record stores a <em>name</em> as a word and a suffix: the word's id times 2, plus 1 if the
 * suffix is a decimal number; then that number, or the suffix's length and bytes.
 */
public final class Dictionary {
  /** Has only the empty word, whose id is 0. */
  public static final Dictionary EMPTY = new Dictionary(new byte[][] {{}});

  private final byte[][] words;

  private Dictionary(byte[][] words) {
    this.words = words;
  }

  int getSize() {
    return words.length;
  }

  byte[] getWord(int id) {
    return words[id];
  }

  /** The new word's id is {@link #getSize}. */
  Dictionary withWord(byte[] word) {
    byte[][] extended = Arrays.copyOf(words, words.length + 1);
    extended[words.length] = word;
    return new Dictionary(extended);
  }

  /** The caller must not modify the result. */
  byte[] readName(ByteReader reader) {
    int header = reader.readInt();
    byte[] word = words[header >>> 1];
    long suffix = reader.readVarint();
    if ((header & 1) == 0) {
      return suffix == 0 ? word : reader.readRawAfter(word, (int) suffix);
    }
    int length = word.length + 1;
    for (long rest = suffix; rest >= 10; rest /= 10) {
      length++;
    }
    byte[] name = Arrays.copyOf(word, length);
    for (long rest = suffix; length > word.length; rest /= 10) {
      name[--length] = (byte) ('0' + rest % 10);
    }
    return name;
  }

  static void skipName(ByteReader reader) {
    int header = reader.readInt();
    int suffix = reader.readInt();
    if ((header & 1) == 0) {
      reader.skip(suffix);
    }
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeInt(words.length);
    for (byte[] word : words) {
      output.writeInt(word.length);
      output.write(word);
    }
  }

  static Dictionary readFrom(DataInputStream input) throws IOException {
    List<byte[]> words = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      words.add(input.readNBytes(input.readInt()));
    }
    return new Dictionary(words.toArray(byte[][]::new));
  }
}
