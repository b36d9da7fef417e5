package dev.factd.client;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.LongFunction;

/**
 * Iterates over a scan, and blocks for each page. After a page has failed, the next call reads it
 * again. One thread at a time may use it.
 */
final class PageIterator<T> implements Iterator<T> {
  record Page<T>(List<T> items, long nextCursor) {}

  private final LongFunction<Page<T>> pageReader;
  private Iterator<T> items = Collections.emptyIterator();
  private long cursor;
  private boolean isLastPage;

  PageIterator(LongFunction<Page<T>> pageReader) {
    this.pageReader = pageReader;
  }

  @Override
  public boolean hasNext() {
    while (!items.hasNext() && !isLastPage) {
      Page<T> page = pageReader.apply(cursor);
      items = page.items().iterator();
      cursor = page.nextCursor();
      isLastPage = cursor == 0;
    }
    return items.hasNext();
  }

  @Override
  public T next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return items.next();
  }
}
