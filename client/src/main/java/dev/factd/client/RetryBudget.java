package dev.factd.client;

import java.util.concurrent.TimeUnit;

/**
 * The token bucket that pays for all retries and hedges of one client, with one token for each
 * call. Answers fill it, so a cluster that stops answering gets little extra load. I/O thread only.
 */
final class RetryBudget {
  /** Without traffic, the balance approaches this. An empty bucket gains 50 tokens a second. */
  private static final double RESTING_TOKEN_COUNT = 200;

  private static final double DECAY_NANOS = (double) TimeUnit.SECONDS.toNanos(4);
  private static final double TOKENS_PER_FIRST_ANSWER = 0.1;

  /** Above 1, so that the retries of a backlog double with each round trip after an outage. */
  private static final double TOKENS_PER_REPEATED_ANSWER = 2;

  private double tokenCount = RESTING_TOKEN_COUNT;
  private long updateNanos;

  RetryBudget(long nowNanos) {
    updateNanos = nowNanos;
  }

  /** Decays the balance, so that it reflects only the last seconds. */
  void advanceTime(long nowNanos) {
    double retainedFraction = Math.exp((double) (updateNanos - nowNanos) / DECAY_NANOS);
    tokenCount = RESTING_TOKEN_COUNT + (tokenCount - RESTING_TOKEN_COUNT) * retainedFraction;
    updateNanos = nowNanos;
  }

  /** {@code isRepeated} means that a retry or a hedge delivered the answer. */
  void recordAnswer(boolean isRepeated) {
    tokenCount += isRepeated ? TOKENS_PER_REPEATED_ANSWER : TOKENS_PER_FIRST_ANSWER;
  }

  int getTokenCount() {
    return (int) tokenCount;
  }

  /** Takes up to {@code requestedCount} tokens. */
  void takeTokens(int requestedCount) {
    tokenCount -= Math.min(requestedCount, getTokenCount());
  }
}
