package dev.factd.core.fact;

import com.google.protobuf.ByteString;
import java.util.List;

/** A commit as plain values. It has no time and no function version. */
public record TestCommit(
    long version,
    long valueVersion,
    int depth,
    long validatedRevision,
    long term,
    long counter,
    ByteString value,
    Closure closure,
    List<InputRef> inputs) {

  /** Returns {@code stored} with {@code commit} in place of its last one. */
  public static FactRecord encode(RecordEncoder encoder, FactRecord stored, TestCommit commit) {
    CommitHeader header =
        new CommitHeader(
            commit.version,
            commit.valueVersion,
            commit.depth,
            commit.validatedRevision,
            commit.term,
            commit.counter,
            0,
            0);
    ClosureBuilder builder = new ClosureBuilder();
    builder.addClosure(commit.closure);
    return encoder
        .encodeCommit(stored, header, commit.value, builder, InputList.of(commit.inputs))
        .toRecord();
  }
}
