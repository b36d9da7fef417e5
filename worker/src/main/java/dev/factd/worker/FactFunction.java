package dev.factd.worker;

import com.google.protobuf.ByteString;

/**
 * Computes a fact's value. It must read every input through the context, and may run more than once
 * for the same inputs. Slot threads call it concurrently.
 */
@FunctionalInterface
public interface FactFunction {
  /** An exception makes the fact FAILED, and the server retries it with backoff. */
  ByteString compute(FactContext context) throws Exception;
}
