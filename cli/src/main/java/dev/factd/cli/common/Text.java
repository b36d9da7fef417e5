package dev.factd.cli.common;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.factd.server.http.ProtoJson;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Formats output for a terminal. Stored text never reaches it as control characters. */
public final class Text {
  private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

  private Text() {}

  public static String formatBytes(ByteString bytes) {
    return bytes.isValidUtf8()
        ? escapeControls(bytes.toStringUtf8())
        : "base64:" + Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  /** Returns the text itself, or a JSON string if the text has a control character. */
  public static String escapeControls(String text) {
    return CONTROL.matcher(text).find() ? ProtoJson.format(text) : text;
  }

  /** Like {@link #escapeControls} for each line. */
  static String escapeLines(String text) {
    return Splitter.onPattern("\r?\n")
        .splitToStream(text)
        .map(Text::escapeControls)
        .collect(joining("\n"));
  }

  public static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  public static String formatSeconds(long millis) {
    return String.format(Locale.ROOT, "%.1f s", millis / 1000.0);
  }

  /** Returns left-aligned columns. The first row is the header, and has every column. */
  public static String formatTable(List<List<String>> rows) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, i -> Math.max(widths[i], i < row.size() ? row.get(i).length() : 0));
    }
    return rows.stream().map(row -> formatRow(row, widths)).collect(Collectors.joining("\n"));
  }

  private static String formatRow(List<String> row, int[] widths) {
    StringBuilder line = new StringBuilder();
    for (int i = 0; i < row.size(); i++) {
      line.append(escapeControls(row.get(i))).repeat(' ', widths[i] - row.get(i).length() + 2);
    }
    return line.toString().stripTrailing();
  }
}
