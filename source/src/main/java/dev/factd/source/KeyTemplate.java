package dev.factd.source;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.factd.protocol.SystemKeys;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Builds an evidence key from columns, such as {@code cost/{retailer}/{sku}}. Different values give
 * different keys: in each column but the last, "%" and the first character of the text that follows
 * the column are percent-encoded.
 *
 * @param literals the text before each column, and then that after the last
 */
record KeyTemplate(List<String> literals, List<String> columns) {
  private static final Pattern COLUMN = Pattern.compile("\\{([^{}]+)}");
  private static final Pattern ESCAPE_CHARACTER = Pattern.compile("[%0-9A-F]");
  private static final HexFormat ESCAPE_FORMAT = HexFormat.of().withPrefix("%").withUpperCase();

  static KeyTemplate parse(String template) {
    List<String> literals = new ArrayList<>();
    List<String> columns = new ArrayList<>();
    Matcher matcher = COLUMN.matcher(template);
    int offset = 0;
    while (matcher.find()) {
      String literal = template.substring(offset, matcher.start());
      checkArgument(
          columns.isEmpty()
              || !(literal.isEmpty() || ESCAPE_CHARACTER.matcher(literal).lookingAt()),
          "key '%s' needs a separator such as / between its columns",
          template);
      literals.add(literal);
      columns.add(matcher.group(1));
      offset = matcher.end();
    }
    literals.add(template.substring(offset));
    checkArgument(
        literals.stream().noneMatch(literal -> literal.contains("{") || literal.contains("}")),
        "key '%s' has a brace that does not enclose a column name",
        template);
    checkArgument(!columns.isEmpty(), "key '%s' names no column, as in cost/{sku}", template);
    String prefix = literals.getFirst();
    checkArgument(
        !prefix.isEmpty(), "key '%s' must start with a prefix, as in cost/{sku}", template);
    checkArgument(
        !prefix.startsWith(SystemKeys.PREFIX) && !SystemKeys.PREFIX.startsWith(prefix),
        "key '%s' overlaps the reserved prefix %s",
        template,
        SystemKeys.PREFIX);
    return new KeyTemplate(List.copyOf(literals), List.copyOf(columns));
  }

  /** The source owns all evidence with this prefix. */
  String getPrefix() {
    return literals.getFirst();
  }

  /** {@code values} is parallel to {@link #columns}. */
  String formatKey(List<String> values) {
    StringBuilder key = new StringBuilder(getPrefix());
    for (int index = 0; index < values.size(); index++) {
      String value = values.get(index);
      String following = literals.get(index + 1);
      if (index < values.size() - 1) {
        String separator = Character.toString(following.codePointAt(0));
        value = value.replace("%", "%25");
        if (value.contains(separator)) {
          value = value.replace(separator, ESCAPE_FORMAT.formatHex(separator.getBytes(UTF_8)));
        }
      }
      key.append(value).append(following);
    }
    return key.toString();
  }
}
