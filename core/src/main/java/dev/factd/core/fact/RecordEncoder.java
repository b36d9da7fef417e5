package dev.factd.core.fact;

import com.google.protobuf.ByteString;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Definition;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the encoding that {@link FactRecord} describes. One thread uses an instance. */
public final class RecordEncoder {
  /**
   * The part of a record that a commit replaces.
   *
   * @param valueVersion the version that last changed the value
   * @param depth 1 more than the greatest depth of an input fact
   */
  public record Commit(
      long version,
      long valueVersion,
      int depth,
      long validatedRevision,
      long term,
      long counter,
      ByteString value,
      Closure closure,
      List<InputRef> inputs) {}

  private final NameEncoder names;
  private final ByteWriter writer = new ByteWriter();
  private final ByteWriter functionHashes = new ByteWriter();
  private final ClosureBuilder closureBuilder = new ClosureBuilder();
  // The encoded versions of the closure that is being written.
  private long[] versions = {};

  /**
   * Starts from the shard's {@code dictionary}. {@code onNewWord} must log each word ahead of the
   * record that uses it; if it is null, no words are added.
   */
  public RecordEncoder(Dictionary dictionary, @Nullable Consumer<byte[]> onNewWord) {
    names = new NameEncoder(dictionary, onNewWord);
  }

  /** Creates a fact that has no commit. It reflects root entries up to {@code revision}. */
  public FactRecord create(long hash, Definition definition, long revision) {
    List<InputRef> hints = definition.getInputHintsList().stream().map(InputRef::of).toList();
    writeDefinition(0, definition, revision);
    return writeCommit(hash, new Commit(0, 0, 0, 0, 0, 0, ByteString.EMPTY, Closure.EMPTY, hints));
  }

  /** Replaces the definition. The last commit or withdrawal is kept, and is stale. */
  public FactRecord redefine(FactRecord record, Definition definition, long revision) {
    if (!record.isCommitted() && !record.isWithdrawn()) {
      return create(record.getHash(), definition, revision);
    }
    byte[] bytes = record.getBytes();
    writeDefinition(bytes[0] | FactRecord.STALE_MARK_FLAG, definition, revision);
    writer.writeRaw(bytes, record.commitOffset, bytes.length - record.commitOffset);
    FactRecord redefined = takeRecord(record.getHash());
    // The new definition has had no run.
    return record.isWithdrawn() || record.getAnnotations().hasOutcome()
        ? redefined.withoutFailedRun()
        : redefined;
  }

  public FactRecord commit(FactRecord record, Commit commit) {
    writer
        .writeVarint(FactRecord.UNIQUE_REVISION_FLAG)
        .writeRaw(record.getBytes(), 1, record.commitOffset - 1);
    return writeCommit(record.getHash(), commit);
  }

  /** Copies what a dependent needs from a current record: no definition, token or inputs. */
  public FactRecord copyResult(FactRecord record) {
    record.addClosureTo(closureBuilder);
    int flags = record.getBytes()[0] & FactRecord.UNIQUE_REVISION_FLAG;
    writeDefinition(flags, Definition.getDefaultInstance(), 0);
    return writeCommit(
        record.getHash(),
        new Commit(
            record.getVersion(),
            record.getValueVersion(),
            record.getDepth(),
            record.getValidatedRevision(),
            0,
            0,
            record.getValue(),
            closureBuilder.takeClosure(),
            List.of()));
  }

  private void writeDefinition(int flags, Definition definition, long revision) {
    writer.writeVarint(flags);
    names.writeKey(definition.getKeyBytes().toByteArray(), writer);
    names.writeWord(definition.getFunctionBytes().toByteArray(), writer);
    writer.writeBytes(definition.getParameters()).writeVarint(revision);
  }

  private FactRecord writeCommit(long hash, Commit commit) {
    writer
        .writeVarint(commit.version())
        .writeVarint(commit.version() - commit.valueVersion())
        .writeVarint(commit.depth())
        .writeVarint(commit.validatedRevision())
        .writeBytes(commit.value());
    writeClosureAndInputs(hash, commit);
    return takeRecord(hash);
  }

  private void writeClosureAndInputs(long hash, Commit commit) {
    Closure closure = commit.closure();
    int entryCount = closure.getEntryCount();
    versions = LongArrays.grow(versions, entryCount);
    ByteReader reader = closure.readVersions();
    for (int index = 0; index < entryCount; index++) {
      long entryHash = closure.getHash(index);
      versions[index] = reader.readVarint();
      if (KeyHash.getKind(entryHash) == KeyHash.FUNCTION) {
        functionHashes.writeLong(entryHash);
      } else if (entryHash != hash && !isInputFact(entryHash, commit.inputs())) {
        closureBuilder.addEncodedEntry(entryHash, versions[index]);
      }
    }
    for (int index = 0; index < closure.getSegmentCount(); index++) {
      closureBuilder.addSegment(closure.getSegmentId(index));
    }
    writer.writeBytes(closureBuilder.takeBytes());
    writer.writeVarint(commit.term()).writeVarint(commit.counter());

    names.writeWord(functionHashes.takeBytes(), writer);
    for (int index = 0; index < entryCount; index++) {
      if (KeyHash.getKind(closure.getHash(index)) == KeyHash.FUNCTION) {
        writer.writeVarint(Closure.decodeVersion(versions[index]));
      }
    }
    writeKeyRevision(hash, closure);

    writer.writeVarint(commit.inputs().size());
    for (InputRef input : commit.inputs()) {
      names.writeKey(input.getKey(), writer);
      writer.writeVarint(
          input.getVersion() << 2
              | input.getKind()
              | (input.isAbsent() ? FactRecord.ABSENT_INPUT : 0));
      if (input.isFact()) {
        writeKeyRevision(input.getHash(), closure);
      }
    }
  }

  private static boolean isInputFact(long hash, List<InputRef> inputs) {
    for (int index = 0; KeyHash.getKind(hash) == KeyHash.FACT && index < inputs.size(); index++) {
      if (inputs.get(index).getHash() == hash) {
        return true;
      }
    }
    return false;
  }

  private void writeKeyRevision(long hash, Closure closure) {
    int index = closure.findEntry(hash);
    writer.writeVarint(index < 0 ? 0 : Closure.decodeVersion(versions[index]) + 1);
  }

  private FactRecord takeRecord(long hash) {
    return new FactRecord(hash, writer.takeBytes(), names.getDictionary());
  }
}
