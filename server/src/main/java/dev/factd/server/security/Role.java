package dev.factd.server.security;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** What a token permits. Every role includes {@link #READER}, and {@link #ADMIN} includes all. */
public enum Role {
  READER,
  WRITER,
  DEPLOYER,
  WORKER,
  SUBSCRIBER,
  ADMIN;

  /** A deployer makes a writer's calls, and {@link Caller} checks each change in them. */
  boolean includes(Role required) {
    return this == required
        || this == ADMIN
        || required == READER
        || (this == DEPLOYER && required == WRITER);
  }

  /** Returns the name that files and messages use. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  static Optional<Role> findByName(String name) {
    return Arrays.stream(values()).filter(role -> role.getName().equals(name)).findAny();
  }
}
