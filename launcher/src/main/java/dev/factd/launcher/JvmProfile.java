package dev.factd.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The JVM options of a kind of process. bin/factd reads the same option files. */
public enum JvmProfile {
  /** A server node. The environment variable FACTD_JAVA_OPTIONS adds options. */
  NODE("node.options"),
  /** A worker, subscriber or load generator. */
  CLIENT("client.options"),
  /** A source or sink. */
  CONNECTOR("connector.options");

  private final String resourceName;

  JvmProfile(String resourceName) {
    this.resourceName = resourceName;
  }

  List<String> readOptions() throws IOException {
    List<String> options = new ArrayList<>(readOptionFile("common.options"));
    options.addAll(readOptionFile(resourceName));
    if (this == NODE) {
      options.addAll(
          Splitter.on(CharMatcher.whitespace())
              .omitEmptyStrings()
              .splitToList(System.getenv().getOrDefault("FACTD_JAVA_OPTIONS", "")));
    }
    return options;
  }

  static String readMallocTunables() throws IOException {
    return String.join(":", readOptionFile("malloc.options"));
  }

  private static List<String> readOptionFile(String name) throws IOException {
    return Resources.readLines(Resources.getResource(JvmProfile.class, name), UTF_8).stream()
        .filter(line -> !line.isEmpty() && !line.startsWith("#"))
        .map(line -> line.replace("\"", ""))
        .toList();
  }
}
