package dev.factd.core.repair.input;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputCursor;
import dev.factd.core.fact.InputRef;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.table.KeyHash;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commits that other nodes' leaders have sent as inputs. The leaders of a node share them, so a
 * version is fetched once. A copy may be stale, and its reader checks its closure at each use.
 * Thread-safe.
 */
public final class InputCopies {
  private static final int STRIPE_COUNT = 8;
  private static final int OVERHEAD_BYTES = 256;

  /** The input's leader found {@code record} current at {@code checkedRevision}. */
  record Copy(InputRef input, FactRecord record, long checkedRevision) {
    long getByteCount() {
      return (long) record.getLength() + input.getKey().length + OVERHEAD_BYTES;
    }
  }

  private static final class Stripe {
    // Least recently used first.
    final Long2ObjectLinkedOpenHashMap<Copy> copies = new Long2ObjectLinkedOpenHashMap<>();
    long byteCount;
  }

  private final List<Stripe> stripes = Stream.generate(Stripe::new).limit(STRIPE_COUNT).toList();
  private final HeapBudgets budgets;

  public InputCopies(HeapBudgets budgets) {
    this.budgets = budgets;
  }

  @Nullable Copy find(InputCursor input) {
    Stripe stripe = getStripe(input.getHash());
    Copy copy;
    synchronized (stripe) {
      copy = stripe.copies.getAndMoveToLast(input.getHash());
    }
    if (copy == null) {
      return null;
    }
    byte[] key = copy.input().getKey();
    return Arrays.equals(key, 0, key.length, input.getKeyArray(), 0, input.getKeyLength())
        ? copy
        : null;
  }

  void add(Copy copy) {
    long hash = copy.input().getHash();
    long maxBytes = budgets.getMaxInputCopyBytes() / STRIPE_COUNT;
    Stripe stripe = getStripe(hash);
    synchronized (stripe) {
      Copy replaced = stripe.copies.putAndMoveToLast(hash, copy);
      stripe.byteCount += copy.getByteCount() - (replaced == null ? 0 : replaced.getByteCount());
      // The newest copy stays for its reader, whatever its size.
      while (stripe.copies.size() > 1 && stripe.byteCount > maxBytes) {
        stripe.byteCount -= stripe.copies.removeFirst().getByteCount();
      }
    }
  }

  private Stripe getStripe(long hash) {
    return stripes.get(KeyHash.getTag(hash) & (STRIPE_COUNT - 1));
  }
}
