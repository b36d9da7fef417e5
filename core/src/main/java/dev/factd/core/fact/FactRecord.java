package dev.factd.core.fact;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.wire.FactAnnotations;
import dev.factd.core.wire.RunOutcome;
import dev.factd.protocol.Definition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable record of a fact. {@link RecordView} describes the encoding. */
public final class FactRecord extends RecordView {
  private final Closure listedClosure;
  private @Nullable List<InputRef> inputs;

  public FactRecord(long hash, byte[] bytes, Dictionary dictionary) {
    super(bytes, dictionary);
    parseFields(hash, bytes.length);
    listedClosure = new Closure(bytes, closureOffset);
  }

  /**
   * Makes the commit stale whatever the evidence table says. On a fact without a commit, the mark
   * says that a run has failed, or has asked for an undefined input.
   */
  public FactRecord withStaleMark() {
    byte[] marked = bytes.clone();
    marked[0] |= STALE_MARK_FLAG;
    return new FactRecord(getHash(), marked, dictionary);
  }

  /** Withdraws any value, and replaces an earlier withdrawal. The result has a stale mark. */
  public FactRecord withWithdrawal(long withdrawalVersion) {
    ByteWriter writer = new ByteWriter().writeRaw(bytes, 0, getWithdrawalOffset());
    byte[] withdrawn = writer.writeLong(withdrawalVersion).takeBytes();
    withdrawn[0] |= STALE_MARK_FLAG | WITHDRAWN_FLAG;
    return new FactRecord(getHash(), withdrawn, dictionary);
  }

  /** Returns the version at which a withdrawn fact lost its value. A recovery does not raise it. */
  public long getFirstWithdrawalVersion() {
    long firstVersion = getAnnotations().getFirstWithdrawalVersion();
    return firstVersion != 0 ? firstVersion : getVersion();
  }

  /** Makes {@link #getFirstWithdrawalVersion} outlast further withdrawals. */
  public FactRecord withFirstWithdrawalVersion() {
    return withAnnotations(
        getAnnotations().toBuilder()
            .setFirstWithdrawalVersion(getFirstWithdrawalVersion())
            .build());
  }

  /** Records that the fact's withdrawal is not the result of a run that read other keys. */
  FactRecord withoutFailedRun() {
    return withAnnotations(
        getAnnotations().toBuilder()
            .clearRunKeys()
            .setOutcome(RunOutcome.getDefaultInstance())
            .build());
  }

  /** Replaces the annotations. The result has a stale mark. */
  public FactRecord withAnnotations(FactAnnotations annotations) {
    byte[] encoding = annotations.toByteArray();
    ByteWriter writer = new ByteWriter().writeRaw(bytes, 0, getAnnotationsOffset());
    if (encoding.length > 0) {
      writer.writeRaw(encoding, 0, encoding.length).writeLong(encoding.length);
    }
    int withdrawalOffset = getWithdrawalOffset();
    byte[] annotated =
        writer.writeRaw(bytes, withdrawalOffset, bytes.length - withdrawalOffset).takeBytes();
    annotated[0] &= ~ANNOTATED_FLAG;
    annotated[0] |= (byte) (STALE_MARK_FLAG | (encoding.length > 0 ? ANNOTATED_FLAG : 0));
    return new FactRecord(getHash(), annotated, dictionary);
  }

  public FactAnnotations getAnnotations() {
    if (!hasFlag(ANNOTATED_FLAG)) {
      return FactAnnotations.getDefaultInstance();
    }
    int offset = getAnnotationsOffset();
    try {
      return FactAnnotations.parseFrom(slice(offset, getWithdrawalOffset() - Long.BYTES - offset));
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("invalid annotations of fact " + getKeyText(), exception);
    }
  }

  /** The caller must not modify the result. */
  public byte[] getBytes() {
    return bytes;
  }

  public ByteString getParameters() {
    return slice(parametersOffset, parametersLength);
  }

  /** Returns the definition without its hints. */
  public Definition getDefinition() {
    return Definition.newBuilder()
        .setKey(getKeyText())
        .setFunction(getFunction())
        .setParameters(getParameters())
        .build();
  }

  @Override
  public ByteString getValue() {
    return slice(valueOffset, valueLength);
  }

  @Override
  public Closure getListedClosure() {
    return listedClosure;
  }

  /** The caller must not modify the result. */
  public List<InputRef> getInputs() {
    if (inputs == null) {
      List<InputRef> refs = new ArrayList<>();
      for (InputCursor input = readInputs(); input.advance(); ) {
        refs.add(input.toRef());
      }
      inputs = refs;
    }
    return inputs;
  }

  @Override
  InputCursor readInputs() {
    return new InputCursor().wrap(this);
  }

  @Override
  public FactRecord toRecord() {
    return this;
  }

  private ByteString slice(int offset, int count) {
    return UnsafeByteOperations.unsafeWrap(bytes, offset, count);
  }
}
