package dev.factd.checker;

import dev.factd.checker.history.Event.Status;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class NeedlessStaleValidatorTest extends HistoryFixture {
  @Test
  void detectsStaleAfterNotice() throws IOException {
    addLookup(COST, 50, Status.STALE, 1, 0);
    addWrite(RATE, 2, 100, 2);
    assertBrokenRules(Rule.NEEDLESS_STALE);
  }

  @Test
  void detectsStaleAfterUnrelatedWrite() throws IOException {
    addWrite(OTHER_RATE, 2, 100, 2);
    addLookup(COST, 150, Status.STALE, 1, 0);
    assertBrokenRules(Rule.NEEDLESS_STALE);
  }

  @Test
  void acceptsStaleBeforeNotice() throws IOException {
    addLookup(COST, 25, Status.STALE, 0, 0);
    assertLegal();
  }

  @Test
  void acceptsStaleWhenWriteIsSentDuringLookup() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addLookup(COST, 99, Status.STALE, 1, 0);
    assertLegal();
  }

  @Test
  void acceptsStaleAfterUnknownWrite() throws IOException {
    addUnknownWrite(RATE, 2, 100);
    addLookup(COST, 150, Status.STALE, 1, 0);
    assertLegal();
  }
}
