package dev.factd.client;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.Condition;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.util.List;

/** One write. After submission, the I/O thread owns the mutable fields. */
final class PendingWrite extends Call<WriteResponse> {
  final List<String> keys;
  final ImmutableSet<String> conditionKeys;
  final int byteCount;

  /** Has its WriteId from the first attempt on. */
  WriteRequest request;

  /** 0 while the write is not registered in {@link WriteOverlaps}. */
  long sequence;

  boolean overlapsEarlierWrite;

  PendingWrite(WriteRequest request, boolean isSheddable) {
    super(isSheddable);
    this.request = request.toBuilder().clearId().build();
    this.byteCount = this.request.getSerializedSize();
    this.keys = request.getChangesList().stream().map(ChangeKeys::getKey).toList();
    this.conditionKeys =
        ImmutableSet.copyOf(Lists.transform(request.getConditionsList(), Condition::getKey));
  }
}
