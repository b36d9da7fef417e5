package dev.factd.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.SystemKeys;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The limits of a token. An empty list is no limit. They are part of the token's text, as in {@code
 * factd_SECRET~prefix=rate%2F}, which its hash covers. So renaming or copying a file widens none.
 */
record Scope(List<String> prefixes, List<String> functions, List<String> subscriptions) {
  static final Scope UNLIMITED = new Scope(List.of(), List.of(), List.of());

  private static final Pattern LIMITED_TOKEN = Pattern.compile("factd_[\\w-]{43}~(.*)");

  /** Throws IllegalArgumentException if the token has a limit that this release does not know. */
  static Scope parseToken(String token) {
    Matcher matcher = token.indexOf('~') < 0 ? null : LIMITED_TOKEN.matcher(token);
    if (matcher == null || !matcher.matches()) {
      return UNLIMITED;
    }
    Scope scope = new Scope(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (String limit : Splitter.on('~').split(matcher.group(1))) {
      int separatorIndex = limit.indexOf('=');
      List<String> values =
          switch (limit.substring(0, separatorIndex + 1)) {
            case "prefix=" -> scope.prefixes;
            case "function=" -> scope.functions;
            case "subscription=" -> scope.subscriptions;
            default -> throw new IllegalArgumentException("the token has an unknown limit");
          };
      values.add(URLDecoder.decode(limit.substring(separatorIndex + 1), UTF_8));
    }
    return scope;
  }

  /** Returns the text that follows a token's secret. */
  String formatSuffix() {
    StringBuilder text = new StringBuilder();
    prefixes.forEach(value -> text.append("~prefix=").append(URLEncoder.encode(value, UTF_8)));
    functions.forEach(value -> text.append("~function=").append(URLEncoder.encode(value, UTF_8)));
    subscriptions.forEach(
        value -> text.append("~subscription=").append(URLEncoder.encode(value, UTF_8)));
    return text.toString();
  }

  /** It also applies to a prefix, all of whose keys it then includes. */
  boolean includesKey(String key) {
    return prefixes.isEmpty() || prefixes.stream().anyMatch(key::startsWith);
  }

  /** A prefix includes its guards and its owner records. */
  boolean includesEvidenceKey(String key) {
    return includesKey(key)
        || Stream.of(SystemKeys.GUARD_PREFIX, SourceKeys.OWNER_PREFIX)
            .anyMatch(kind -> key.startsWith(kind) && includesKey(key.substring(kind.length())));
  }

  /** Returns the prefixes of the keys that a staged write may change. */
  List<String> listEvidencePrefixes() {
    List<String> all = new ArrayList<>(prefixes);
    prefixes.forEach(prefix -> all.add(SystemKeys.getGuardKey(prefix)));
    return all;
  }

  boolean includesFunction(String function) {
    return functions.isEmpty() || functions.contains(function);
  }

  boolean includesSubscription(String name) {
    return subscriptions.isEmpty() || subscriptions.contains(name);
  }
}
