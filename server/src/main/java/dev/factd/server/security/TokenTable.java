package dev.factd.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The accepted tokens, by SHA-256 hash: a node stores no token, and the time of a comparison
 * reveals nothing about one. Thread-safe.
 */
final class TokenTable implements Authorizer {
  private static final Pattern LINE = Pattern.compile("(\\w+)\\s+(\\p{XDigit}{64})");

  private volatile Map<String, Role> rolesByHash = Map.of();

  /** Returns the line of the token hash file that gives {@code role} to {@code token}. */
  static String formatLine(Role role, String token) {
    return role.getName() + " " + computeHash(token) + "\n";
  }

  /** Replaces all tokens with those of a token hash file. A malformed file changes nothing. */
  void loadHashes(String text) throws IOException {
    Map<String, Role> parsed = new HashMap<>();
    List<String> lines = text.replace("\uFEFF", "").lines().map(String::strip).toList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).toLowerCase(Locale.ROOT);
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      Matcher matcher = LINE.matcher(line);
      Optional<Role> role =
          matcher.matches() ? Role.findByName(matcher.group(1)) : Optional.empty();
      if (role.isEmpty()) {
        // The line is not quoted, because it may be a token.
        throw new IOException("line " + (index + 1) + " is not of the form ROLE SHA256_HEX");
      }
      parsed.put(matcher.group(2), role.get());
    }
    rolesByHash = parsed;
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
    checkRole(hash, required);
    return () -> checkRole(hash, required);
  }

  private void checkRole(String hash, Role required) throws AccessDeniedException {
    Role role = rolesByHash.get(hash);
    if (role == null) {
      throw new AccessDeniedException(false, "the token is unknown or has been revoked");
    }
    if (!role.includes(required)) {
      throw new AccessDeniedException(
          true,
          "the call requires the role %s, but the token has the role %s"
              .formatted(required.getName(), role.getName()));
    }
  }

  private static String computeHash(String token) {
    return Hashing.sha256().hashString(token, UTF_8).toString();
  }
}
