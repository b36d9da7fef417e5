package dev.factd.core.fact;

import com.google.protobuf.ByteString;
import dev.factd.consensus.raft.Entry;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Definition;
import dev.factd.protocol.InputKey;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the encoding that {@link RecordView} describes. One thread uses an instance. */
public final class RecordEncoder {
  private final NameEncoder names;
  private final ByteWriter writer = new ByteWriter();
  private final ByteWriter functionHashes = new ByteWriter();
  // The fields after the function hashes, which decide what the listed closure has.
  private final ByteWriter impliedFields = new ByteWriter();
  private final ClosureBuilder closureBuilder = new ClosureBuilder();
  private final RecordBuffer output = new RecordBuffer();
  private final InputList hints = new InputList();
  private final InputCursor hintCursor = new InputCursor();
  // By index in the closure that is being written.
  private boolean[] isImplied = {};

  /**
   * Starts from the shard's {@code dictionary}. {@code onNewWord} must log each word ahead of the
   * record that uses it; if it is null, no words are added.
   */
  public RecordEncoder(Dictionary dictionary, @Nullable Consumer<byte[]> onNewWord) {
    names = new NameEncoder(dictionary, onNewWord);
  }

  /** Creates a fact that has no commit. It reflects root entries up to {@code revision}. */
  public FactRecord create(long hash, Definition definition, long revision) {
    for (InputKey hint : definition.getInputHintsList()) {
      hints.addKey(hintCursor.moveTo(InputRef.of(hint)), 0, false);
    }
    writeDefinition(0, definition, revision);
    writeCommit(hash, CommitHeader.NONE, ByteString.EMPTY, closureBuilder, hints);
    hints.clear();
    return takeRecord(hash);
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

  /**
   * Replaces the commit of {@code stored}, and empties {@code closure}. The result is valid until
   * the next call of any method.
   */
  public RecordView encodeCommit(
      RecordView stored,
      CommitHeader header,
      ByteString value,
      ClosureBuilder closure,
      InputList inputs) {
    writer
        .clear()
        .writeVarint(RecordView.UNIQUE_REVISION_FLAG | RecordView.TIMED_FLAG)
        .writeRaw(stored.bytes, 1, stored.commitOffset - 1);
    writeCommit(stored.getHash(), header, value, closure, inputs);
    return viewRecord(stored.getHash());
  }

  /** Copies what a dependent needs from a current record: no definition, token, time or inputs. */
  public FactRecord copyResult(RecordView record) {
    record.addClosureTo(closureBuilder);
    int flags = (record.bytes[0] & RecordView.UNIQUE_REVISION_FLAG) | RecordView.TIMED_FLAG;
    writeDefinition(flags, Definition.getDefaultInstance(), 0);
    CommitHeader header =
        new CommitHeader(
            record.getVersion(),
            record.getValueVersion(),
            record.getDepth(),
            record.getValidatedRevision(),
            0,
            0,
            0,
            0);
    writeCommit(record.getHash(), header, record.getValue(), closureBuilder, hints);
    return takeRecord(record.getHash());
  }

  private void writeDefinition(int flags, Definition definition, long revision) {
    byte[] key = definition.getKey().getBytes(StandardCharsets.UTF_8);
    byte[] function = definition.getFunction().getBytes(StandardCharsets.UTF_8);
    names.writeKey(key, 0, key.length, writer.clear().writeVarint(flags));
    names.writeWord(function, function.length, writer);
    writer.writeBytes(definition.getParameters()).writeVarint(revision);
  }

  private void writeCommit(
      long hash, CommitHeader header, ByteString value, ClosureBuilder closure, InputList inputs) {
    isImplied = BooleanArrays.grow(isImplied, closure.getEntryCount());
    writeFunctions(closure);
    writeKeyRevision(hash, closure);
    writeInputs(inputs, closure);
    closure.removeEntries(isImplied);

    writer
        .writeVarint(header.version())
        .writeVarint(header.version() - header.valueVersion())
        .writeVarint(header.depth())
        .writeVarint(header.validatedRevision())
        .writeBytes(value);
    int closureStart = writer.beginBytes();
    closure.drainTo(writer);
    writer.endBytes(closureStart).writeVarint(header.term()).writeVarint(header.counter());
    if ((writer.getArray()[0] & RecordView.TIMED_FLAG) != 0) {
      writer.writeVarint(header.timeMillis()).writeVarint(header.functionVersion());
    }
    names.writeWord(functionHashes.getArray(), functionHashes.getLength(), writer);
    writer.writeRaw(impliedFields.getArray(), 0, impliedFields.getLength());
    functionHashes.clear();
    impliedFields.clear();
  }

  private void writeFunctions(ClosureBuilder closure) {
    for (int index = 0; index < closure.getEntryCount(); index++) {
      long hash = closure.getHash(index);
      isImplied[index] = KeyHash.getKind(hash) == KeyHash.FUNCTION;
      if (isImplied[index]) {
        functionHashes.writeLong(hash & ~FunctionBuckets.BUCKET_MASK);
        impliedFields
            .writeVarint((hash & FunctionBuckets.BUCKET_MASK) >>> FunctionBuckets.BUCKET_SHIFT)
            .writeVarint(Closure.decodeVersion(closure.getEncodedVersion(index)));
      }
    }
  }

  private void writeInputs(InputList inputs, ClosureBuilder closure) {
    impliedFields.writeVarint(inputs.getCount());
    for (InputList.Entry input = inputs.new Entry(); input.advance(); ) {
      writeInputName(input.getArray(), input.nameOffset, input.nameEnd);
      impliedFields.writeVarint(input.packedVersion);
      if (KeyHash.getKind(input.hash) == KeyHash.FACT) {
        writeKeyRevision(input.hash, closure);
      }
    }
  }

  /** A name that has a word or a number is already in its shortest form. */
  private void writeInputName(byte[] bytes, int offset, int end) {
    ByteReader reader = new ByteReader(bytes, offset);
    if (reader.readInt() == 0) {
      names.writeKey(bytes, end - reader.readInt(), end, impliedFields);
    } else {
      impliedFields.writeRaw(bytes, offset, end - offset);
    }
  }

  private void writeKeyRevision(long hash, ClosureBuilder closure) {
    int index = closure.findEntry(hash);
    if (index < 0) {
      impliedFields.writeVarint(0);
    } else {
      isImplied[index] = true;
      impliedFields.writeVarint(Closure.decodeVersion(closure.getEncodedVersion(index)) + 1);
    }
  }

  /** Ends the use of the result of {@link #encodeCommit}, and frees the space of a large one. */
  public void release() {
    writer.clear();
    output.release();
  }

  private FactRecord takeRecord(long hash) {
    return new FactRecord(hash, writer.takeBytes(), names.getDictionary());
  }

  private RecordView viewRecord(long hash) {
    return output.wrap(hash, writer.getArray(), writer.getLength(), names.getDictionary());
  }
}
