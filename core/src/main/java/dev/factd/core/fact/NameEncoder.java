package dev.factd.core.fact;

import static dev.factd.core.fact.Dictionary.isDigit;

import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the names that {@link Dictionary} reads, and chooses the words. One thread uses it. */
final class NameEncoder {
  // Words are never removed. Past these limits, a name is stored in full.
  private static final int MAX_WORD_COUNT = 4096;
  // Keys such as UUIDs would take every id, and leave none for later function names.
  private static final int MAX_KEY_WORD_COUNT = MAX_WORD_COUNT - 1024;
  private static final int MAX_WORD_BYTES = 256;

  // Of two words with the same hash, the second is stored in full.
  private final Long2IntOpenHashMap idsByHash = new Long2IntOpenHashMap();
  private final @Nullable Consumer<byte[]> onNewWord;
  private Dictionary dictionary;

  /** Adds no words if {@code onNewWord} is null. */
  NameEncoder(Dictionary dictionary, @Nullable Consumer<byte[]> onNewWord) {
    this.dictionary = dictionary;
    this.onNewWord = onNewWord;
    for (int id = 1; id < dictionary.getSize(); id++) {
      idsByHash.put(KeyHash.of(0, dictionary.getWord(id)), id);
    }
  }

  /** Returns a dictionary that can read every name written so far. */
  Dictionary getDictionary() {
    return dictionary;
  }

  /** Writes {@code name[0, length)}, which many records share as a whole. */
  void writeWord(byte[] name, int length, ByteWriter writer) {
    writeName(name, 0, length, length, MAX_WORD_COUNT, writer);
  }

  /**
   * Writes {@code key[start, end)}, whose word ends with its first separator unless a digit comes
   * before that.
   */
  void writeKey(byte[] key, int start, int end, ByteWriter writer) {
    int wordEnd = start;
    for (int index = start; index < end && wordEnd == start && !isDigit(key[index]); index++) {
      wordEnd =
          switch (key[index]) {
            case '/', ':', '.', '#', '|', '=' -> index + 1;
            default -> index + 1 < end && isDigit(key[index + 1]) ? index + 1 : start;
          };
    }
    writeName(key, start, wordEnd, end, MAX_KEY_WORD_COUNT, writer);
  }

  /** Writes a name without a word, which every dictionary can read. */
  static void writeFullName(byte[] name, int length, ByteWriter writer) {
    writer.writeVarint(0).writeVarint(length).writeRaw(name, 0, length);
  }

  private void writeName(
      byte[] name, int start, int wordEnd, int end, int maxWordCount, ByteWriter writer) {
    int id =
        wordEnd == start || wordEnd - start > MAX_WORD_BYTES
            ? 0
            : findOrAddWord(name, start, wordEnd, maxWordCount);
    int suffixStart = id == 0 ? start : wordEnd;
    long number = Dictionary.parseNumber(name, suffixStart, end);
    if (number >= 0) {
      writer.writeVarint(id * 2L + 1).writeVarint(number);
    } else {
      int length = end - suffixStart;
      writer.writeVarint(id * 2L).writeVarint(length).writeRaw(name, suffixStart, length);
    }
  }

  private int findOrAddWord(byte[] name, int start, int end, int maxWordCount) {
    long hash = KeyHash.of(0, name, start, end - start);
    int id = idsByHash.get(hash);
    if (id != 0) {
      byte[] word = dictionary.getWord(id);
      return Arrays.equals(word, 0, word.length, name, start, end) ? id : 0;
    }
    if (onNewWord != null && dictionary.getSize() < maxWordCount) {
      byte[] word = Arrays.copyOfRange(name, start, end);
      id = dictionary.getSize();
      dictionary = dictionary.withWord(word);
      idsByHash.put(hash, id);
      onNewWord.accept(word);
    }
    return id;
  }
}
