package dev.factd.core.root;

import java.util.Arrays;

/** A tournament tree that finds the lowest value among a power of two of leaves. */
final class MinimumTree {
  // Element 1 is the root, element i is the minimum of 2i and 2i + 1, and leaf b is element
  // getLeafCount() + b.
  private long[] values = new long[2];

  int getLeafCount() {
    return values.length / 2;
  }

  long getMemoryBytes() {
    return (long) values.length * Long.BYTES;
  }

  long getMinimum() {
    return values[1];
  }

  int findMinimumLeaf() {
    int index = 1;
    while (index < getLeafCount()) {
      index = values[2 * index] == values[1] ? 2 * index : 2 * index + 1;
    }
    return index - getLeafCount();
  }

  /** Does nothing if the leaf is already below {@code value}. */
  void lowerLeaf(int leaf, long value) {
    for (int index = getLeafCount() + leaf; index > 0 && values[index] > value; index /= 2) {
      values[index] = value;
    }
  }

  void setLeaf(int leaf, long value) {
    int index = getLeafCount() + leaf;
    values[index] = value;
    for (index /= 2; index > 0; index /= 2) {
      values[index] = Math.min(values[2 * index], values[2 * index + 1]);
    }
  }

  void setAllLeaves(long value) {
    Arrays.fill(values, value);
  }

  /** Replaces each leaf by two with its value. */
  void splitLeaves() {
    values = Arrays.copyOf(values, 2 * values.length);
    for (int index = getLeafCount(); index < values.length; index++) {
      values[index] = values[index / 2];
    }
  }
}
