package dev.factd.core.table;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.LongToIntFunction;

/** Cuts the pages of {@link LongTable#collectPage} to the size of a response. */
public final class Pages {
  /** The number of hashes to collect for one response. */
  public static final int PAGE_SIZE = 1024;

  private static final int MAX_PAGE_BYTES = 2 << 20;

  private Pages() {}

  /**
   * Visits {@code hashes} in cursor order until the response is full, and returns the next cursor.
   *
   * @param visitor returns the number of bytes that it added to the response
   */
  public static long visitPage(LongList hashes, long pageEnd, LongToIntFunction visitor) {
    hashes.sort(Long::compareUnsigned);
    long byteCount = 0;
    for (int index = 0; index < hashes.size(); index++) {
      long tag = hashes.getLong(index) >>> 32;
      if (byteCount > MAX_PAGE_BYTES && tag != hashes.getLong(index - 1) >>> 32) {
        return tag;
      }
      byteCount += visitor.applyAsInt(hashes.getLong(index));
    }
    return pageEnd;
  }
}
