package dev.factd.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SendWindowTest {
  private final SendWindow window = new SendWindow(4096);
  private long lastOffset;

  private int fillWindow() {
    int callCount = 0;
    for (; window.isOpen(); callCount++) {
      lastOffset = window.recordSend(1, 0);
    }
    return callCount;
  }

  @Test
  void answerToALaterCallFreesTheRoomOfEarlierOnes() {
    assertThat(fillWindow()).isEqualTo(4096);
    window.recordAnswer(lastOffset - 96, 0);
    assertThat(fillWindow()).isEqualTo(4000);
  }

  @Test
  void windowReopensWithoutAnAnswer() {
    fillWindow();
    window.reopenIfStalled(SendWindow.STALL_NANOS - 1);
    assertThat(window.isOpen()).isFalse();
    window.reopenIfStalled(SendWindow.STALL_NANOS);
    assertThat(fillWindow()).isEqualTo(4096);
  }

  @Test
  void windowSettlesATenthAboveWhatTheNodeAccepts() {
    int acceptedCount = 500;
    for (int round = 0; round < 20; round++) {
      int callCount = fillWindow();
      for (int index = callCount - 1; index >= 0; index--) {
        if (index >= acceptedCount) {
          window.recordOverload();
        } else {
          window.recordAnswer(lastOffset, 0);
        }
      }
    }
    assertThat(fillWindow()).isBetween(545, 555);
  }
}
