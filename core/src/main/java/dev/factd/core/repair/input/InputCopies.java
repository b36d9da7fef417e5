package dev.factd.core.repair.input;

import dev.factd.core.fact.Dictionary;
import dev.factd.core.fact.InputCursor;
import dev.factd.core.fact.RecordBuffer;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.LongTable;
import dev.factd.core.table.NativeMemory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commits that other nodes' leaders have sent as inputs. The leaders of a node share them, so a
 * version is fetched once. A copy may be stale, and its reader checks its closure at each use. The
 * copies are in pages of bytes, which a garbage collection need not trace. Thread-safe.
 */
public final class InputCopies {
  /** The result of {@link #readCopy} for a fact that has no copy. */
  static final long ABSENT = -1;

  private static final int STRIPE_COUNT = 8;

  // The headers of few pages stay in the CPU cache.
  private static final int MAX_PAGE_BYTES = 128 << 10;
  private static final int MAX_SMALL_COPY_BYTES = 4 << 10;
  private static final int MIN_PAGE_COUNT = 16;
  private static final int CACHE_LINE_BYTES = 64;
  // A slot in the map of positions.
  private static final int OVERHEAD_BYTES = 32;
  // Bounds the fields of a copy other than its key and its record.
  private static final int MAX_HEADER_BYTES = 40;

  /**
   * Each copy is its hash, its checked revision, its key and its record. A large record has a page
   * to itself, and is in an array that readers share.
   */
  private static final class Page {
    final ByteWriter copies;
    final byte @Nullable [] largeRecord;
    long byteCount;

    Page(int capacity, byte @Nullable [] largeRecord) {
      this.copies = new ByteWriter(capacity);
      this.largeRecord = largeRecord;
    }
  }

  private final class Stripe {
    // The page's number in the high half, and the offset after the hash in the low half.
    final LongTable positions = new LongTable(0);
    // A ring, indexed by page number. Only a prefetch reads it and positions without the lock.
    volatile @Nullable Page[] pages = new Page[MIN_PAGE_COUNT];
    int pageCount;
    int firstPageNumber;
    // The page that takes small copies. It is closed once it is in the older half.
    int openPageNumber = -1;
    long byteCount;

    synchronized long readCopy(InputCursor input, RecordBuffer output) {
      long position = positions.get(input.getHash());
      if (position == 0) {
        return ABSENT;
      }
      int pageNumber = (int) (position >>> 32);
      Page page = getPage(pageNumber);
      byte[] bytes = page.copies.getArray();
      ByteReader reader = new ByteReader(bytes, (int) position);
      long checkedRevision = reader.readVarint();
      int keyOffset = reader.skip(reader.readInt());
      byte[] key = input.getKeyArray();
      if (!Arrays.equals(bytes, keyOffset, reader.getPosition(), key, 0, input.getKeyLength())) {
        return ABSENT;
      }
      byte[] source = page.largeRecord != null ? page.largeRecord : bytes;
      int length = page.largeRecord != null ? source.length : reader.readInt();
      int offset = page.largeRecord != null ? 0 : reader.getPosition();
      output.copyFrom(input.getHash(), source, offset, length, Dictionary.EMPTY);
      // A copy that is in use moves to the newest page before its own is dropped.
      if (pageNumber - firstPageNumber < pageCount / 4 && byteCount > getMaxStripeBytes() / 2) {
        addCopy(
            input.getHash(),
            Arrays.copyOf(key, input.getKeyLength()),
            length == source.length ? source : Arrays.copyOfRange(source, offset, offset + length),
            checkedRevision);
      }
      return checkedRevision;
    }

    private Page getPage(int number) {
      return Objects.requireNonNull(findPage(number));
    }

    private @Nullable Page findPage(int number) {
      @Nullable Page[] ring = pages;
      return ring[number & (ring.length - 1)];
    }

    /** Returns the number of {@code page}. */
    private int appendPage(Page page) {
      @Nullable Page[] ring = pages;
      if (pageCount == ring.length) {
        ring = new Page[2 * pageCount];
        for (int index = 0; index < pageCount; index++) {
          ring[(firstPageNumber + index) & (ring.length - 1)] = getPage(firstPageNumber + index);
        }
      }
      int number = firstPageNumber + pageCount++;
      ring[number & (ring.length - 1)] = page;
      pages = ring;
      return number;
    }

    synchronized void addCopyIfNewer(long hash, byte[] key, byte[] record, long checkedRevision) {
      long position = positions.get(hash);
      if (position == 0
          || ByteReader.readVarintAt(
                  getPage((int) (position >>> 32)).copies.getArray(), (int) position)
              < checkedRevision) {
        addCopy(hash, key, record, checkedRevision);
      }
    }

    synchronized void addCopy(long hash, byte[] key, byte[] record, long checkedRevision) {
      long maxBytes = getMaxStripeBytes();
      int pageBytes = (int) Math.min(MAX_PAGE_BYTES, maxBytes / MIN_PAGE_COUNT);
      int copyBytes = MAX_HEADER_BYTES + key.length + record.length;
      boolean isLarge = copyBytes > Math.min(pageBytes / 4, MAX_SMALL_COPY_BYTES);
      int pageNumber = openPageNumber;
      int index = pageNumber - firstPageNumber;
      Page page = index >= pageCount / 2 && index < pageCount ? getPage(pageNumber) : null;
      long addedBytes = OVERHEAD_BYTES;
      if (isLarge) {
        page = new Page(MAX_HEADER_BYTES + key.length, record);
        pageNumber = appendPage(page);
        addedBytes += copyBytes + 4L * OVERHEAD_BYTES;
      } else if (page == null
          || page.copies.getLength() + copyBytes > page.copies.getArray().length) {
        page = new Page(pageBytes, null);
        pageNumber = appendPage(page);
        openPageNumber = pageNumber;
        addedBytes += pageBytes;
      }
      positions.put(hash, (long) pageNumber << 32 | page.copies.writeLong(hash).getLength());
      page.copies.writeVarint(checkedRevision).writeBytes(key);
      page.copies.writeVarint(isLarge ? 0 : record.length);
      page.copies.writeRaw(record, 0, isLarge ? 0 : record.length);
      page.byteCount += addedBytes;
      byteCount += addedBytes;
      // The newest copy stays for its reader, whatever its size.
      while (firstPageNumber != pageNumber && byteCount > maxBytes) {
        dropOldestPage();
      }
    }

    private void dropOldestPage() {
      Page page = getPage(firstPageNumber);
      LongArrayList hashes = new LongArrayList();
      ByteReader reader = new ByteReader(page.copies.getArray(), 0);
      while (reader.getPosition() < page.copies.getLength()) {
        hashes.add(reader.readLong());
        reader.readVarint();
        reader.skip(reader.readInt());
        reader.skip(reader.readInt());
      }
      hashes.forEach(positions::prefetch);
      for (int index = 0; index < hashes.size(); index++) {
        if ((int) (positions.get(hashes.getLong(index)) >>> 32) == firstPageNumber) {
          positions.remove(hashes.getLong(index));
        }
      }
      pages[firstPageNumber & (pages.length - 1)] = null;
      pageCount--;
      firstPageNumber++;
      byteCount -= page.byteCount;
    }
  }

  private final List<Stripe> stripes = Stream.generate(Stripe::new).limit(STRIPE_COUNT).toList();
  private final HeapBudgets budgets;

  public InputCopies(HeapBudgets budgets) {
    this.budgets = budgets;
  }

  /** Returns a revision at which the input's leader found the copy current, or {@link #ABSENT}. */
  long readCopy(InputCursor input, RecordBuffer output) {
    return getStripe(input.getHash()).readCopy(input, output);
  }

  /** The caller must not modify {@code record} afterwards. */
  void addCopy(long hash, byte[] key, byte[] record, long checkedRevision) {
    getStripe(hash).addCopy(hash, key, record, checkedRevision);
  }

  /** Like {@link #addCopy}, but a late reply does not replace a copy of a later revision. */
  void addCopyIfNewer(long hash, byte[] key, byte[] record, long checkedRevision) {
    getStripe(hash).addCopyIfNewer(hash, key, record, checkedRevision);
  }

  /** Starts to load the copies of a few facts into the CPU cache, so that their misses overlap. */
  void prefetchCopies(LongList hashes) {
    hashes.forEach(hash -> getStripe(hash).positions.prefetch(hash));
    byte[][] arrays = new byte[hashes.size()][];
    int[] offsets = new int[hashes.size()];
    int count = 0;
    for (int index = 0; index < hashes.size(); index++) {
      Stripe stripe = getStripe(hashes.getLong(index));
      long position = stripe.positions.get(hashes.getLong(index));
      Page page = position == 0 ? null : stripe.findPage((int) (position >>> 32));
      if (page != null) {
        arrays[count] = page.copies.getArray();
        offsets[count++] = (int) position;
      }
    }
    for (int index = 0; index < count; index++) {
      // Another page may have replaced that of the copy.
      byte[] bytes = arrays[index];
      int last = bytes.length - 1;
      NativeMemory.retainLoad(
          bytes[Math.min(offsets[index], last)]
              ^ bytes[Math.min(offsets[index] + CACHE_LINE_BYTES, last)]
              ^ bytes[Math.min(offsets[index] + 2 * CACHE_LINE_BYTES, last)]);
    }
  }

  private long getMaxStripeBytes() {
    return budgets.getMaxInputCopyBytes() / STRIPE_COUNT;
  }

  private Stripe getStripe(long hash) {
    return stripes.get(KeyHash.getTag(hash) & (STRIPE_COUNT - 1));
  }
}
