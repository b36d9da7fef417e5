package dev.factd.core.repair.input;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Everything that one run of a function depends on.
 *
 * @param keyRevision the version of the fact's own key in the evidence table
 * @param functionHash the entry of the function for the fact's bucket
 * @param functionRevision the version of that entry in the evidence table
 * @param changeCount the evidence table's change count before any of the versions was checked
 */
public record Computation(
    long factHash,
    long keyRevision,
    long functionHash,
    long functionRevision,
    long changeCount,
    List<ResolvedInput> inputs) {

  /** Leaves out the inputs at {@code unreadIndexes}. Indexes out of range are ignored. */
  public Computation withoutInputs(List<Integer> unreadIndexes) {
    return selectInputs(unreadIndexes, List.of());
  }

  /** Like {@link #withoutInputs}, and puts the inputs at {@code readOrder} first, in that order. */
  public Computation selectInputs(List<Integer> unreadIndexes, List<Integer> readOrder) {
    if (unreadIndexes.isEmpty() && readOrder.isEmpty()) {
      return this;
    }
    BitSet isExcluded = new BitSet();
    unreadIndexes.stream().filter(i -> i >= 0 && i < inputs.size()).forEach(isExcluded::set);
    List<ResolvedInput> read = new ArrayList<>();
    for (int index : Iterables.concat(readOrder, ContiguousSet.closedOpen(0, inputs.size()))) {
      if (index >= 0 && index < inputs.size() && !isExcluded.get(index)) {
        isExcluded.set(index);
        read.add(inputs.get(index));
      }
    }
    return new Computation(
        factHash, keyRevision, functionHash, functionRevision, changeCount, read);
  }

  public Computation withoutAnyInput() {
    return new Computation(
        factHash, keyRevision, functionHash, functionRevision, changeCount, List.of());
  }

  public void addOwnEntries(ClosureBuilder closure) {
    closure.addEntry(factHash, keyRevision);
    closure.addEntry(functionHash, functionRevision);
  }

  public void addTo(ClosureBuilder closure) {
    for (ResolvedInput input : inputs) {
      input.addTo(closure);
    }
    addOwnEntries(closure);
  }

  public List<InputRef> getInputRefs() {
    List<InputRef> refs = new ArrayList<>(inputs.size());
    for (ResolvedInput input : inputs) {
      refs.add(input.ref());
    }
    return refs;
  }

  /** Returns the first revision at which all inputs are known to exist. */
  public long getNewestRevision() {
    long revision = 0;
    for (ResolvedInput input : inputs) {
      FactRecord fact = input.fact();
      revision =
          Math.max(revision, fact == null ? input.ref().getVersion() : fact.getValidatedRevision());
    }
    return revision;
  }

  public int getDepth() {
    int depth = 1;
    for (ResolvedInput input : inputs) {
      depth = Math.max(depth, input.fact() == null ? 1 : input.fact().getDepth() + 1);
    }
    return depth;
  }
}
