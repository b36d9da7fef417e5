package dev.factd.core.fact;

import dev.factd.core.table.ByteWriter;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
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
  private static final int MAX_DIGIT_COUNT = 18;

  @SuppressWarnings("UndefinedEquals") // The strategy compares contents.
  private final Object2IntOpenCustomHashMap<byte[]> ids =
      new Object2IntOpenCustomHashMap<>(ByteArrays.HASH_STRATEGY);

  private final @Nullable Consumer<byte[]> onNewWord;
  private Dictionary dictionary;

  /** Adds no words if {@code onNewWord} is null. */
  NameEncoder(Dictionary dictionary, @Nullable Consumer<byte[]> onNewWord) {
    this.dictionary = dictionary;
    this.onNewWord = onNewWord;
    for (int id = 1; id < dictionary.getSize(); id++) {
      ids.put(dictionary.getWord(id), id);
    }
  }

  /** Returns a dictionary that can read every name written so far. */
  Dictionary getDictionary() {
    return dictionary;
  }

  /** Writes a name that many records share as a whole. */
  void writeWord(byte[] name, ByteWriter writer) {
    writeName(name, name.length, MAX_WORD_COUNT, writer);
  }

  /** Writes a key, whose word ends with its first separator unless a digit comes before that. */
  void writeKey(byte[] key, ByteWriter writer) {
    int wordLength = 0;
    for (int index = 0; index < key.length && wordLength == 0 && !isDigit(key[index]); index++) {
      wordLength =
          switch (key[index]) {
            case '/', ':', '.', '#', '|', '=' -> index + 1;
            default -> index + 1 < key.length && isDigit(key[index + 1]) ? index + 1 : 0;
          };
    }
    writeName(key, wordLength, MAX_KEY_WORD_COUNT, writer);
  }

  private void writeName(byte[] name, int wordLength, int maxWordCount, ByteWriter writer) {
    int id =
        wordLength == 0 || wordLength > MAX_WORD_BYTES
            ? 0
            : findOrAddWord(Arrays.copyOf(name, wordLength), maxWordCount);
    int start = id == 0 ? 0 : wordLength;
    long number = parseNumber(name, start);
    if (number >= 0) {
      writer.writeVarint(id * 2L + 1).writeVarint(number);
    } else {
      int length = name.length - start;
      writer.writeVarint(id * 2L).writeVarint(length).writeRaw(name, start, length);
    }
  }

  private int findOrAddWord(byte[] word, int maxWordCount) {
    int id = ids.getInt(word);
    if (id == 0 && onNewWord != null && dictionary.getSize() < maxWordCount) {
      id = dictionary.getSize();
      dictionary = dictionary.withWord(word);
      ids.put(word, id);
      onNewWord.accept(word);
    }
    return id;
  }

  /** Returns -1 unless the bytes from {@code start} on are a number with no leading zero. */
  private static long parseNumber(byte[] name, int start) {
    int length = name.length - start;
    if (length == 0 || length > MAX_DIGIT_COUNT || (length > 1 && name[start] == '0')) {
      return -1;
    }
    long number = 0;
    for (int index = start; index < name.length; index++) {
      if (!isDigit(name[index])) {
        return -1;
      }
      number = number * 10 + name[index] - '0';
    }
    return number;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }
}
