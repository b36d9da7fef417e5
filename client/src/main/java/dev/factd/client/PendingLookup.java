package dev.factd.client;

import dev.factd.protocol.LookupResult;

/** The lookup of one key. Its batch has the {@link LookupOptions}. */
final class PendingLookup extends Call<LookupResult> {
  final String key;

  PendingLookup(String key, boolean isSheddable) {
    super(isSheddable);
    this.key = key;
  }
}
