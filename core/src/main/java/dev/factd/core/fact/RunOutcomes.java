package dev.factd.core.fact;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.factd.core.wire.FactAnnotations;
import dev.factd.core.wire.RunOutcome;
import java.util.List;

/** Decodes and encodes the parts of a {@link RunOutcome}. */
public final class RunOutcomes {
  private static final RunOutcome INCOMPLETE =
      RunOutcome.newBuilder().setIsIncomplete(true).build();

  private RunOutcomes() {}

  /** Returns the default instance if the fact has had no unsuccessful run since its commit. */
  public static RunOutcome getOutcome(RecordView record) {
    FactAnnotations annotations = record.toRecord().getAnnotations();
    if (annotations.hasOutcome() || record.hasValue() || !record.hasStaleMark()) {
      return annotations.getOutcome();
    }
    if (!annotations.hasRunKeys()) {
      return INCOMPLETE;
    }
    ClosureBuilder builder = new ClosureBuilder();
    annotations.getRunKeys().getHashesList().forEach(hash -> builder.addEntry(hash, 0));
    return RunOutcome.newBuilder().setReads(ByteString.copyFrom(builder.takeBytes())).build();
  }

  public static Closure getReads(RunOutcome outcome) {
    return outcome.getReads().isEmpty() ? getRunClosure(outcome) : Closure.of(outcome.getReads());
  }

  public static Closure getRunClosure(RunOutcome outcome) {
    return Closure.of(outcome.getRunClosure());
  }

  /** Whether the outcome has a run, and nothing that this run read has changed. */
  public static boolean hasCurrentRun(RunOutcome outcome, SegmentStore segments) {
    return !outcome.getRunClosure().isEmpty() && segments.isCurrent(getRunClosure(outcome));
  }

  /** Returns what remains of the outcome once its run is superseded. */
  public static RunOutcome withoutRun(RunOutcome outcome) {
    return RunOutcome.newBuilder()
        .setReads(getReads(outcome).toByteString())
        .setIsIncomplete(outcome.getIsIncomplete())
        .addAllHints(outcome.getHintsList())
        .build();
  }

  public static List<InputRef> decodeInputs(List<RunOutcome.Input> inputs) {
    return inputs.stream()
        .map(input -> InputRef.of(input.getKind(), input.getKey().toByteArray()))
        .toList();
  }

  public static List<RunOutcome.Input> encodeInputs(List<InputRef> inputs) {
    return Lists.transform(
        inputs,
        input ->
            RunOutcome.Input.newBuilder().setKind(input.getKind()).setKey(input.copyKey()).build());
  }
}
