package dev.factd.protocol;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts PostgreSQL's log sequence numbers, such as {@code 0/16B3748}. */
public final class Lsns {
  private static final Pattern LSN = Pattern.compile("(\\p{XDigit}{1,8})/(\\p{XDigit}{1,8})");

  private Lsns() {}

  /** Throws IllegalArgumentException if {@code text} has another form. */
  public static long parseLsn(String text) {
    Matcher matcher = LSN.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected an LSN such as 0/16B3748, got '" + text + "'");
    }
    return Long.parseLong(matcher.group(1), 16) << 32 | Long.parseLong(matcher.group(2), 16);
  }

  public static String formatLsn(long lsn) {
    return String.format(Locale.ROOT, "%X/%X", (int) (lsn >>> 32), (int) lsn);
  }
}
