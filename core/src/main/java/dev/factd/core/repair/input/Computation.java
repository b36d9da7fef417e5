package dev.factd.core.repair.input;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.InputList;
import dev.factd.core.fact.InputRef;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;

/**
 * Everything that one run of a function depends on.
 *
 * @param keyRevision the version of the fact's own key in the evidence table
 * @param functionRevision the version of {@code functionHash} in the evidence table
 * @param functionVersion the version that the run's worker has announced
 * @param changeCount the evidence table's change count before any of the versions was checked
 * @param requestedKeys the keys of a read that was refused, which has ended the run
 */
public record Computation(
    long factHash,
    long keyRevision,
    long functionHash,
    long functionRevision,
    int functionVersion,
    long changeCount,
    InputList inputs,
    Closure requestedKeys) {
  /** Leaves out the inputs at {@code unreadIndexes}. Indexes out of range are ignored. */
  public Computation withoutInputs(List<Integer> unreadIndexes) {
    return selectInputs(unreadIndexes, List.of());
  }

  /** Like {@link #withoutInputs}, and puts the inputs at {@code readOrder} first, in that order. */
  public Computation selectInputs(List<Integer> unreadIndexes, List<Integer> readOrder) {
    if (unreadIndexes.isEmpty() && readOrder.isEmpty()) {
      return this;
    }
    int count = inputs.getCount();
    BitSet isExcluded = new BitSet();
    unreadIndexes.stream().filter(i -> i >= 0 && i < count).forEach(isExcluded::set);
    IntList readIndexes = new IntArrayList();
    for (int index : Iterables.concat(readOrder, ContiguousSet.closedOpen(0, count))) {
      if (index >= 0 && index < count && !isExcluded.get(index)) {
        isExcluded.set(index);
        readIndexes.add(index);
      }
    }
    return withReads(inputs.select(readIndexes), requestedKeys);
  }

  public Computation withoutAnyInput() {
    return withReads(new InputList(), Closure.EMPTY);
  }

  public Computation withRequestedKeys(Closure keys) {
    return withReads(inputs, keys);
  }

  private Computation withReads(InputList otherInputs, Closure otherRequestedKeys) {
    return new Computation(
        factHash,
        keyRevision,
        functionHash,
        functionRevision,
        functionVersion,
        changeCount,
        otherInputs,
        otherRequestedKeys);
  }

  public void addOwnEntries(ClosureBuilder closure) {
    closure.addEntry(factHash, keyRevision);
    closure.addEntry(functionHash, functionRevision);
  }

  public void addTo(ClosureBuilder closure) {
    inputs.addClosuresTo(closure);
    if (requestedKeys.getEntryCount() > 0) {
      closure.addClosure(requestedKeys);
    }
    addOwnEntries(closure);
  }

  public List<InputRef> getInputRefs() {
    return inputs.toRefs();
  }

  /** Returns the first revision at which all inputs are known to exist. */
  public long getNewestRevision() {
    return inputs.getNewestRevision();
  }

  public int getDepth() {
    return inputs.getMaxDepth() + 1;
  }
}
