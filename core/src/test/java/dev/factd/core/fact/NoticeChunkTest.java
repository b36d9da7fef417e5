package dev.factd.core.fact;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.table.ByteWriter;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.VersionedKey;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class NoticeChunkTest {
  private static final Notice DELETE = Notice.newBuilder().setKey("qu").setIsDeleted(true).build();
  private static final Notice COMMIT =
      Notice.newBuilder().setKey("quote/é").setVersion(300).setCommitTimeMs(5).build();
  private static final Notice COMMIT_WITH_VALUE =
      COMMIT.toBuilder()
          .setValue(ByteString.copyFromUtf8("v".repeat(200)))
          .addInputs(VersionedKey.newBuilder().setKey("rate"))
          .build();

  private final NoticeChunk chunk =
      new NoticeChunk(
          NoticeBatch.newBuilder()
              .setShard(3)
              .addNotices(DELETE)
              .addNotices(COMMIT_WITH_VALUE)
              .setLastVersion(300)
              .build()
              .toByteArray());

  @Test
  void copiesTheNoticesThatASubscriptionSelects() throws IOException {
    assertThat(chunk.getLastVersion()).isEqualTo(300);
    assertThat(copyNotices("", true)).containsExactly(DELETE, COMMIT_WITH_VALUE);
    assertThat(copyNotices("qu", false)).containsExactly(DELETE, COMMIT);
    assertThat(copyNotices("quote/é", true)).containsExactly(COMMIT_WITH_VALUE);
    assertThat(copyNotices("quote/e", true)).isEmpty();
  }

  private List<Notice> copyNotices(String prefix, boolean includesValues) throws IOException {
    ByteWriter writer = new ByteWriter();
    boolean hasMatch =
        chunk.copyNotices(prefix.getBytes(StandardCharsets.UTF_8), includesValues, writer);
    List<Notice> notices = NoticeBatch.parseFrom(writer.takeBytes()).getNoticesList();
    assertThat(hasMatch).isEqualTo(!notices.isEmpty());
    return notices;
  }
}
