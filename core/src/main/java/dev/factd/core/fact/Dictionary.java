package dev.factd.core.fact;

import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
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

  private static final int MAX_DIGIT_COUNT = 18;

  private final byte[][] words;

  private Dictionary(byte[][] words) {
    this.words = words;
  }

  public int getSize() {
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
    byte[] name = Arrays.copyOf(word, word.length + countDigits(suffix));
    putDigits(suffix, name, word.length, name.length);
    return name;
  }

  /** Like {@link #readName}. A name that is a whole word needs no allocation. */
  byte[] readNameAt(byte[] bytes, int offset) {
    int header = (int) ByteReader.readVarintAt(bytes, offset);
    return (header & 1) == 0 && bytes[ByteReader.skipVarintsAt(bytes, offset, 1)] == 0
        ? words[header >>> 1]
        : readName(new ByteReader(bytes, offset));
  }

  /** Appends the name that is encoded at {@code offset} to {@code output}. */
  void decodeName(byte[] bytes, int offset, ByteWriter output) {
    ByteReader reader = new ByteReader(bytes, offset);
    int header = reader.readInt();
    byte[] word = words[header >>> 1];
    long suffix = reader.readVarint();
    output.writeRaw(word, 0, word.length);
    if ((header & 1) == 0) {
      output.writeRaw(bytes, reader.getPosition(), (int) suffix);
    } else {
      int start = output.skip(countDigits(suffix));
      putDigits(suffix, output.getArray(), start, output.getLength());
    }
  }

  /** Whether the name that is encoded at {@code offset} is the start of {@code key}. */
  boolean isNameEqual(byte[] bytes, int offset, byte[] key, int keyLength) {
    ByteReader reader = new ByteReader(bytes, offset);
    int header = reader.readInt();
    byte[] word = words[header >>> 1];
    long suffix = reader.readVarint();
    if (keyLength < word.length || !Arrays.equals(word, 0, word.length, key, 0, word.length)) {
      return false;
    }
    int start = reader.getPosition();
    return (header & 1) == 0
        ? Arrays.equals(bytes, start, start + (int) suffix, key, word.length, keyLength)
        : parseNumber(key, word.length, keyLength) == suffix;
  }

  private static int countDigits(long number) {
    int count = 1;
    for (long limit = 10; count < MAX_DIGIT_COUNT && number >= limit; limit *= 10) {
      count++;
    }
    return count;
  }

  private static void putDigits(long number, byte[] name, int start, int end) {
    long rest = number;
    int index = end;
    for (; index - 2 >= start; rest /= 100) {
      int pair = (int) (rest % 100);
      name[--index] = (byte) ('0' + pair % 10);
      name[--index] = (byte) ('0' + pair / 10);
    }
    if (index > start) {
      name[start] = (byte) ('0' + rest);
    }
  }

  /** Returns -1 unless {@code name[start, end)} is a number with no leading zero. */
  static long parseNumber(byte[] name, int start, int end) {
    int length = end - start;
    if (length == 0 || length > MAX_DIGIT_COUNT || (length > 1 && name[start] == '0')) {
      return -1;
    }
    long number = 0;
    for (int index = start; index < end; index++) {
      if (!isDigit(name[index])) {
        return -1;
      }
      number = number * 10 + name[index] - '0';
    }
    return number;
  }

  static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  static void skipName(ByteReader reader) {
    reader.wrap(reader.getArray(), findNameEnd(reader.getArray(), reader.getPosition()));
  }

  static int findNameEnd(byte[] bytes, int offset) {
    int suffixOffset = ByteReader.skipVarintsAt(bytes, offset, 1);
    int end = ByteReader.skipVarintsAt(bytes, suffixOffset, 1);
    return (bytes[offset] & 1) != 0
        ? end
        : end + (int) ByteReader.readVarintAt(bytes, suffixOffset);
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
