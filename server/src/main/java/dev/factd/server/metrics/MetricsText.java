package dev.factd.server.metrics;

import com.google.common.escape.Escaper;
import com.google.common.escape.Escapers;
import java.io.IOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The body of one scrape, in the Prometheus text format. A series takes about 50 bytes until it is
 * written, where a meter of a registry takes over 1 KB.
 */
public final class MetricsText {
  private static final Escaper LABEL_ESCAPER =
      Escapers.builder()
          .addEscape('\\', "\\\\")
          .addEscape('"', "\\\"")
          .addEscape('\n', "\\n")
          .build();

  /** {@code suffix} follows the family's name. */
  private record Series(String suffix, String labels, Number value) {}

  /** The series that share a name. */
  static final class Family {
    private final String type;
    private final String description;
    private final List<Series> series = new ArrayList<>();

    private Family(String type, String description) {
      this.type = type;
      this.description = description;
    }

    /** {@code labels} are results of {@link #formatLabel}, separated by commas. */
    void addSeries(String suffix, String labels, Number value) {
      series.add(new Series(suffix, labels, value));
    }
  }

  private final String prefix;
  private final Map<String, Family> families = new TreeMap<>();

  /** {@code prefix} has other families, which are already formatted. */
  MetricsText(String prefix) {
    this.prefix = prefix;
  }

  static String formatLabel(String name, Object value) {
    return name + "=\"" + LABEL_ESCAPER.escape(value.toString()) + '"';
  }

  Family getFamily(String name, String type, String description) {
    return families.computeIfAbsent(name, _ -> new Family(type, description));
  }

  public void writeTo(Writer output) throws IOException {
    output.write(prefix);
    for (Map.Entry<String, Family> entry : families.entrySet()) {
      String name = entry.getKey();
      Family family = entry.getValue();
      output.write("# HELP " + name + ' ' + family.description + '\n');
      output.write("# TYPE " + name + ' ' + family.type + '\n');
      for (Series series : family.series) {
        String labels = series.labels().isEmpty() ? "" : '{' + series.labels() + '}';
        output.write(name + series.suffix() + labels + ' ' + series.value() + '\n');
      }
    }
  }
}
