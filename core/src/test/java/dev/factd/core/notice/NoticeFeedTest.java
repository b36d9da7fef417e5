package dev.factd.core.notice;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.RequestException;
import dev.factd.core.api.Session;
import dev.factd.core.fact.NoticeChunk;
import dev.factd.core.fact.Outbox;
import dev.factd.core.table.ByteWriter;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.ConsumerHello;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NoticeFeedTest {
  private static final class RecordingSink implements Session.Sink<ConsumeResponse> {
    final List<NoticeBatch> batches = new ArrayList<>();
    final ConsumerSession session =
        new ConsumerSession(
            ConsumerHello.newBuilder().setAcceptsRevocations(true).build(), this, _ -> {});

    @Override
    public void sendResponse(ConsumeResponse response) {
      batches.addAll(response.getBatchesList());
    }

    @Override
    public void fail(RequestException error) {
      throw error;
    }
  }

  private final NoticeFeed feed =
      new NoticeFeed(1, new Outbox.Subscription("cache", 1, "", false, 0), 0);

  @Test
  void moveToAnAddedConsumerRevokesTheUnacknowledgedBatches() {
    RecordingSink first = new RecordingSink();
    RecordingSink second = new RecordingSink();
    feed.setConsumers(List.of(first.session), 0);
    sendNextBatch();

    feed.setConsumers(List.of(first.session, second.session), 0);
    sendNextBatch();

    assertThat(first.batches).map(NoticeBatch::getIsRevocation).containsExactly(false, true);
    assertThat(second.batches).containsExactly(first.batches.getFirst());
  }

  private void sendNextBatch() {
    assertThat(feed.canSend(2, Long.MAX_VALUE)).isTrue();
    feed.sendBatches(
        version ->
            new StoredBatch(
                new NoticeChunk(
                    NoticeBatch.newBuilder()
                        .addNotices(Notice.getDefaultInstance())
                        .setLastVersion(version + 1)
                        .build()
                        .toByteArray())),
        new ByteWriter(),
        2,
        1,
        0,
        0);
  }
}
