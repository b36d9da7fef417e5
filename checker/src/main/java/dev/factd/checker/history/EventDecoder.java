package dev.factd.checker.history;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Decodes consecutive events of one file. Owned by one thread. */
final class EventDecoder {
  static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final Event.WriteOutcome[] WRITE_OUTCOMES = Event.WriteOutcome.values();
  private static final Event.Status[] STATUSES = Event.Status.values();
  private static final Event.AttemptOutcome[] ATTEMPT_OUTCOMES = Event.AttemptOutcome.values();
  private static final Event.NoticeKind[] NOTICE_KINDS = Event.NoticeKind.values();
  private static final Event.FaultKind[] FAULT_KINDS = Event.FaultKind.values();

  private final MemorySegment file;
  private final long baseTime;
  private long offset;
  private long lastTime;

  /** {@code baseTime} is the file's creation time in the representation of {@link Times}. */
  EventDecoder(MemorySegment file, long baseTime, long offset) {
    this.file = file;
    this.baseTime = baseTime;
    this.offset = offset;
  }

  long getOffset() {
    return offset;
  }

  Event readEvent() {
    byte tag = file.get(ValueLayout.JAVA_BYTE, offset++);
    int id = readInt();
    return switch (tag) {
      case Format.LOOKUP -> readLookup(id);
      case Format.ATTEMPT -> readAttempt(id);
      case Format.NOTICE ->
          new Event.Notice(
              id,
              readInt(),
              readTime(),
              readLong(),
              readLong(),
              NOTICE_KINDS[readInt()],
              readLong() ^ Event.NO_DIGEST);
      case Format.DELETION ->
          new Event.Deletion(
              id, readLong(), readTime(), readEnd(), readTime(), readEnd(), readInt() != 0);
      case Format.WRITE -> readWrite(id);
      case Format.LOAD ->
          new Event.Load(id, readInt(), readInt(), readLong(), readTime(), readEnd(), readLong());
      case Format.EVIDENCE_READ ->
          new Event.EvidenceRead(id, readInt(), readTime(), readEnd(), readLong(), readDigest());
      case Format.SUBSCRIPTION -> new Event.Subscription(id, readTime());

      case Format.FAULT -> new Event.Fault(FAULT_KINDS[readInt()], id, readTime(), readEnd());
      case Format.FINAL_FACT ->
          new Event.FinalFact(id, STATUSES[readInt()], readLong(), readDigest());
      case Format.FINAL_EVIDENCE -> new Event.FinalEvidence(id, readLong(), readDigest());
      default -> throw new IllegalArgumentException("Unknown history event tag " + tag);
    };
  }

  private Event.Write readWrite(int evidence) {
    return new Event.Write(
        evidence,
        readDigest(),
        readInt(),
        readLong(),
        readInt(),
        readTime(),
        readEnd(),
        WRITE_OUTCOMES[readInt()],
        readLong());
  }

  private Event.Lookup readLookup(int fact) {
    return new Event.Lookup(
        fact,
        readInt(),
        readTime(),
        readEnd(),
        STATUSES[readInt()],
        readLong(),
        readDigest(),
        readLong(),
        readLong(),
        readLong());
  }

  private Event.Attempt readAttempt(int fact) {
    Event.Lease lease =
        new Event.Lease(readInt(), readInt(), readLong(), readLong(), readInt(), readTime());
    Event.Input[] inputs = new Event.Input[readInt()];
    for (int i = 0; i < inputs.length; i++) {
      int id = readInt();
      inputs[i] = new Event.Input(id < 0, id < 0 ? ~id : id, readLong(), readDigest());
    }
    return new Event.Attempt(
        fact,
        lease,
        Arrays.asList(inputs),
        readDigest(),
        readTime(),
        readEnd(),
        ATTEMPT_OUTCOMES[readInt()],
        readLong(),
        readLong());
  }

  private long readTime() {
    lastTime = baseTime + readLong();
    return lastTime;
  }

  /** Reads the end of the interval that began at the last time read. */
  private long readEnd() {
    return lastTime + readLong();
  }

  private long readDigest() {
    long digest = file.get(LONG, offset);
    offset += Long.BYTES;
    return digest;
  }

  private int readInt() {
    return (int) readLong();
  }

  private long readLong() {
    long bits = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = file.get(ValueLayout.JAVA_BYTE, offset++);
      bits |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
  }
}
