package dev.factd.core.repair.input;

import com.google.common.base.Ascii;
import dev.factd.core.memory.HeapBudgets;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stores each failure message once, and truncates those past a limit. One thread uses it. */
public final class FailureMessages {
  private static final int CACHE_BYTES_PER_CHARACTER = 4;
  static final int TRUNCATED_LENGTH = 120;
  // The map entry and the string's objects, counted as characters.
  private static final int OVERHEAD_LENGTH = 64;

  private static final class Entry {
    final String message;
    int referenceCount;

    Entry(String message) {
      this.message = message;
    }
  }

  private final Map<String, Entry> entries = new HashMap<>();
  private final HeapBudgets budgets;
  private int totalLength;

  public FailureMessages(HeapBudgets budgets) {
    this.budgets = budgets;
  }

  /**
   * Returns the message to keep in place of {@code previous}, which is null or an earlier result.
   * Returns null only for a null {@code next}.
   */
  @SuppressWarnings("ReferenceEquality") // An equal message may have been returned without entry.
  public @Nullable String replaceMessage(@Nullable String previous, @Nullable String next) {
    if (previous != null && previous.equals(next)) {
      return previous;
    }
    Entry released = previous == null ? null : entries.get(previous);
    if (released != null && released.message == previous && --released.referenceCount == 0) {
      entries.remove(previous);
      totalLength -= released.message.length() + OVERHEAD_LENGTH;
    }
    if (next == null) {
      return null;
    }
    Entry entry = entries.get(next);
    if (entry == null) {
      if (totalLength + next.length() + OVERHEAD_LENGTH
          > budgets.getMaxCacheBytes() / CACHE_BYTES_PER_CHARACTER) {
        return truncateMessage(next);
      }
      entry = new Entry(next);
      entries.put(next, entry);
      totalLength += next.length() + OVERHEAD_LENGTH;
    }
    entry.referenceCount++;
    return entry.message;
  }

  /** Whether {@link #replaceMessage} may return {@code message} for {@code original}. */
  public static boolean isCopyOf(String message, String original) {
    return message.equals(original) || message.equals(truncateMessage(original));
  }

  public static boolean mayBeTruncated(String message) {
    return message.length() == TRUNCATED_LENGTH && message.endsWith("...");
  }

  public static String truncateMessage(String message) {
    return Ascii.truncate(message, TRUNCATED_LENGTH, "...");
  }
}
