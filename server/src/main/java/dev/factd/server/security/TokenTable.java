package dev.factd.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The accepted tokens, by SHA-256 hash: a node stores no token, and the time of a comparison
 * reveals nothing about one. Thread-safe.
 */
final class TokenTable implements Authorizer {
  /** Release 0.6.0 could add ",deployer" to a writer's role, which now has no effect. */
  private static final Pattern LINE =
      Pattern.compile("(\\w+)(?:,deployer)?\\s+(\\p{XDigit}{64})(?:\\s+(\\S+))?");

  private static final int UNNAMED_HASH_LENGTH = 8;

  private record Entry(Role role, String name) {}

  private volatile Map<String, Entry> entriesByHash = Map.of();

  /** Returns the line of the token hash file that gives {@code role} to {@code token}. */
  static String formatLine(Role role, String token, String name) {
    return "%s %s %s\n"
        .formatted(
            role.getName(),
            computeHash(token),
            CharMatcher.inRange('!', '~').negate().replaceFrom(name, '_'));
  }

  /** Replaces all tokens with those of a token hash file. A malformed file changes nothing. */
  void loadHashes(String text) throws IOException {
    Map<String, Entry> parsed = new HashMap<>();
    List<String> lines = text.replace("\uFEFF", "").lines().map(String::strip).toList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      Matcher matcher = LINE.matcher(line);
      Role role =
          matcher.matches()
              ? Role.findByName(matcher.group(1).toLowerCase(Locale.ROOT)).orElse(null)
              : null;
      if (role == null) {
        // The line is not quoted, because it may be a token.
        throw new IOException("line " + (index + 1) + " is not of the form ROLE SHA256_HEX NAME");
      }
      String hash = matcher.group(2).toLowerCase(Locale.ROOT);
      String name = matcher.group(3);
      if (name == null) {
        // Release 0.5.0 wrote no names.
        name = role.getName() + "#" + hash.substring(0, UNNAMED_HASH_LENGTH);
      }
      parsed.put(hash, new Entry(role, name));
    }
    entriesByHash = parsed;
  }

  @Override
  public Grant authorize(@Nullable String authorization, Role required)
      throws AccessDeniedException {
    String token = Authorizer.parseToken(authorization);
    if (token == null) {
      throw new AccessDeniedException(
          false, "the request has no header 'authorization: Bearer TOKEN'");
    }
    String hash = computeHash(token);
    findEntry(hash, required);
    try {
      return new TokenGrant(hash, required, Scope.parseToken(token));
    } catch (IllegalArgumentException _) {
      throw new AccessDeniedException(false, "the token has malformed or unknown limits");
    }
  }

  private Entry findEntry(String hash, Role required) throws AccessDeniedException {
    Entry entry = entriesByHash.get(hash);
    if (entry == null) {
      throw new AccessDeniedException(false, "the token is unknown or has been revoked");
    }
    if (entry.role().includes(required)) {
      return entry;
    }
    throw new AccessDeniedException(
        true,
        "the call requires the role %s, but the token has the role %s"
            .formatted(required.getName(), entry.role().getName()));
  }

  private static String computeHash(String token) {
    return Hashing.sha256().hashString(token, UTF_8).toString();
  }

  private final class TokenGrant implements Grant {
    private final String hash;
    private final Role required;
    private final Scope scope;

    TokenGrant(String hash, Role required, Scope scope) {
      this.hash = hash;
      this.required = required;
      this.scope = scope;
    }

    @Override
    public void checkNotRevoked() throws AccessDeniedException {
      findEntry(hash, required);
    }

    /** Has the token's present role, so that an open stream loses its permissions with it. */
    @Override
    public Caller getCaller() {
      Entry entry = entriesByHash.get(hash);
      return entry == null
          ? new Caller("revoked", hash, Role.READER, scope)
          : new Caller(entry.name(), hash, entry.role(), scope);
    }
  }
}
