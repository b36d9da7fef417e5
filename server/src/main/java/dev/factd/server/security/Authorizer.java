package dev.factd.server.security;

import org.jspecify.annotations.Nullable;

/** Checks the tokens of requests. Thread-safe. */
@FunctionalInterface
public interface Authorizer {
  /** For a node without a security directory. */
  Authorizer ALLOW_ALL = (_, _) -> () -> {};

  /** Returns the permission of a request with this {@code authorization} header, or throws. */
  Grant authorize(@Nullable String authorization, Role required) throws AccessDeniedException;

  /** Returns the token in an {@code authorization} header, or null if there is none. */
  static @Nullable String parseToken(@Nullable String authorization) {
    String scheme = "Bearer ";
    return authorization != null && authorization.regionMatches(true, 0, scheme, 0, scheme.length())
        ? authorization.substring(scheme.length()).strip()
        : null;
  }

  /** The permission of one request or stream. */
  @FunctionalInterface
  interface Grant {
    /** Throws if the token has been revoked since. It costs one hash table lookup. */
    void checkNotRevoked() throws AccessDeniedException;

    default Caller getCaller() {
      return Caller.ANONYMOUS;
    }
  }
}
