package dev.factd.protocol;

import java.util.Objects;

/** Identifies this build. */
public final class Release {
  /** The version in the jar's manifest, or "unknown" for classes outside a jar. */
  public static final String VERSION =
      Objects.requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "unknown");

  private Release() {}
}
