package dev.factd.server.security;

/** A request has no valid token, or its token lacks a role. The message never has the token. */
public final class AccessDeniedException extends Exception {
  private static final long serialVersionUID = 1;

  private final boolean isAuthenticated;

  public AccessDeniedException(boolean isAuthenticated, String message) {
    super(message, null, false, false);
    this.isAuthenticated = isAuthenticated;
  }

  /** Returns whether the token is valid, so that only its role is wrong. */
  public boolean isAuthenticated() {
    return isAuthenticated;
  }
}
