package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.factd.core.api.MessageDecoder;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares the scanner of {@link FlatWrite} with the parser of Protocol Buffers. */
class FlatWriteTest {
  private static final MessageDecoder<RootEntry> DECODER = new MessageDecoder<>(RootEntry.parser());

  @Example
  void singlePutStaysEncoded() {
    WriteRequest.Builder request = WriteRequest.newBuilder().setMaxHoldMs(0);
    request.setLastAbandonedSequence(3).getIdBuilder().setClientId(-1).setSequence(9);
    request.addChangesBuilder().getPutBuilder().setKey("rate");

    assertThat(FlatWrite.of(FlatChange.encodeWrite(request.build())).isEncoded()).isTrue();
  }

  @Property(seed = "1", tries = 500)
  void entryHasTheBytesOfItsMessage(@ForAll long seed) throws IOException {
    RootEntry entry = drawEntry(new Random(seed));
    DecodedEntry parts = DecodedEntry.of(entry);

    byte[] payload = RootEntries.encodeEntry(parts.header(), parts.writes());

    assertThat(payload).isEqualTo(entry.toByteArray());
    assertEqualEntries(parts, entry);
    assertEqualEntries(RootEntries.decodeEntry(ByteString.copyFrom(payload)), entry);
  }

  @Property(seed = "1", tries = 20_000)
  void damagedEntryDecodesAsItsMessageDoes(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    byte[] bytes = drawEntry(random).toByteArray();
    bytes[random.nextInt(Math.min(bytes.length, 200))] = (byte) random.nextInt();
    ByteString payload = ByteString.copyFrom(bytes).substring(0, bytes.length - random.nextInt(2));

    RootEntry expected;
    try {
      expected = DECODER.decodeStored(payload.newCodedInput());
    } catch (InvalidProtocolBufferException _) {
      assertThatThrownBy(() -> RootEntries.decodeEntry(payload)).isInstanceOf(IOException.class);
      return;
    }

    assertEqualEntries(RootEntries.decodeEntry(payload), expected);
  }

  private static void assertEqualEntries(DecodedEntry actual, RootEntry expected) {
    assertThat(actual.header()).isEqualTo(expected.toBuilder().clearWrites().build());
    assertThat(actual.writes()).hasSize(expected.getWritesCount());
    for (int index = 0; index < expected.getWritesCount(); index++) {
      FlatWrite write = actual.writes().get(index);
      LoggedWrite message = expected.getWrites(index);
      WriteRequest request = message.getRequest();
      byte[] changes = new byte[write.getChangesSize()];
      write.copyChanges(changes, 0);

      assertThat(write.toMessage()).isEqualTo(message);
      assertThat(write.hasId()).isEqualTo(request.hasId());
      assertThat(write.getId()).isEqualTo(request.getId());
      assertThat(write.getLastAbandonedSequence()).isEqualTo(request.getLastAbandonedSequence());
      assertThat(write.getHeldMillis()).isEqualTo(message.getHeldMs());
      assertThat(write.hasStage()).isEqualTo(request.hasStage());
      assertThat(write.hasRequestChanges()).isEqualTo(request.getChangesCount() > 0);
      assertThat(write.getConditions()).isEqualTo(request.getConditionsList());
      assertThat(write.getPreviousSequences()).isEqualTo(request.getPreviousSequencesList());
      assertThat(IntStream.range(0, write.getKeyHashCount()).mapToObj(write::getKeyHash).toList())
          .isEqualTo(message.getKeyHashesList());
      assertThat(changes).isEqualTo(message.getChanges().toByteArray());
    }
  }

  private static RootEntry drawEntry(Random random) {
    List<LoggedWrite> writes =
        Stream.generate(() -> drawWrite(random)).limit(random.nextInt(4)).toList();
    return RootEntry.newBuilder()
        .addAllWrites(writes)
        .setFormatVersion(RootState.FORMAT_VERSION)
        .setStableRevision(drawNumber(random))
        .build();
  }

  private static LoggedWrite drawWrite(Random random) {
    WriteRequest.Builder request =
        WriteRequest.newBuilder().setLastAbandonedSequence(drawNumber(random));
    if (random.nextInt(10) > 0) {
      request.setId(
          WriteId.newBuilder()
              .setClientId(drawNumber(random))
              .setSequence(drawNumber(random))
              .setBaseRevision(drawNumber(random))
              .setOverlapsEarlierWrite(random.nextBoolean()));
    }
    switch (random.nextInt(10)) {
      case 0 -> request.addConditionsBuilder().setKey("lock");
      case 1 -> request.addPreviousSequences(drawNumber(random));
      case 2 -> request.getStageBuilder().setId(1);
      case 3, 4 -> request.setMaxHoldMs((int) drawNumber(random));
      default -> {}
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      byte[] value = new byte[random.nextInt(1 << random.nextInt(11))];
      random.nextBytes(value);
      request
          .addChangesBuilder()
          .getPutBuilder()
          .setKey("rate" + count)
          .setValue(ByteString.copyFrom(value));
    }
    return FlatChange.encodeWrite(request.build()).toBuilder()
        .setHeldMs((int) drawNumber(random))
        .build();
  }

  private static long drawNumber(Random random) {
    return random.nextInt(4) == 0 ? 0 : random.nextLong() >>> random.nextInt(Long.SIZE);
  }
}
