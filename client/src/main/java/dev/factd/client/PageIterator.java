package dev.factd.client;

import com.google.common.collect.AbstractIterator;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Iterates over a scan, and blocks for each page. One thread at a time may use it. */
final class PageIterator<T> extends AbstractIterator<T> {
  record Page<T>(List<T> items, long nextCursor) {}

  private final LongFunction<Page<T>> pageReader;
  private Iterator<T> items = Collections.emptyIterator();
  private long cursor;
  private boolean isLastPage;

  PageIterator(LongFunction<Page<T>> pageReader) {
    this.pageReader = pageReader;
  }

  @Override
  protected @Nullable T computeNext() {
    while (!items.hasNext() && !isLastPage) {
      Page<T> page = pageReader.apply(cursor);
      items = page.items().iterator();
      cursor = page.nextCursor();
      isLastPage = cursor == 0;
    }
    return items.hasNext() ? items.next() : endOfData();
  }
}
