package dev.factd.simulation.model;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic code of one definition. Workers and the oracle both run it.
 *
 * @param resultModulus bounds the result; a small modulus makes early cutoff frequent
 */
public record Program(String function, List<Step> steps, int resultModulus, long computeNanos) {
  /** One instruction. Each reads {@link #key} first. */
  public sealed interface Step {
    Key key();
  }

  /** Adds the value of {@code key} to the result. */
  public record Read(Key key) implements Step {}

  /** Reads one of two further keys, by the parity of {@code key}: a dynamic dependency. */
  public record Branch(Key key, Key ifEven, Key ifOdd) implements Step {}

  /** Throws if {@code key} has {@code value}. */
  public record FailIf(Key key, long value) implements Step {}

  /** The end of a run. */
  public sealed interface Result {}

  /** The function returned {@code value}. */
  public record Returned(long value) implements Result {}

  /** The function threw because of the value of {@code key}. */
  public record Threw(Key key) implements Result {}

  /** The reader had no value for {@code key}. */
  public record Suspended(Key key) implements Result {}

  public Result run(int functionVersion, Function<Key, @Nullable Long> reader) {
    long hash = mixHash(function.hashCode(), functionVersion);
    for (Step step : steps) {
      Long value = reader.apply(step.key());
      if (value == null) {
        return new Suspended(step.key());
      }
      hash = mixHash(mixHash(hash, step.key().name().hashCode()), value);
      if (step instanceof FailIf failIf && value == failIf.value) {
        return new Threw(step.key());
      }
      if (step instanceof Branch branch) {
        Key selectedKey = value % 2 == 0 ? branch.ifEven : branch.ifOdd;
        Long selectedValue = reader.apply(selectedKey);
        if (selectedValue == null) {
          return new Suspended(selectedKey);
        }
        hash = mixHash(hash, selectedValue);
      }
    }
    return new Returned(Math.floorMod(hash, resultModulus));
  }

  private static long mixHash(long hash, long value) {
    long product = (hash ^ value) * 0x9E3779B97F4A7C15L + 1;
    return product ^ (product >>> 29);
  }
}
