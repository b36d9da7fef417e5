package dev.factd.client;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.Condition;
import dev.factd.protocol.Definition;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import java.util.Iterator;
import java.util.List;

/**
 * The deletes and redefinitions of facts whose outcome is unknown. A define has no WriteId that
 * would order it after them, so it cancels them first. Thread-safe.
 */
final class AbandonedWrites {
  /** Past this count, the oldest entry is dropped. */
  private static final int MAX_ENTRY_COUNT = 100_000;

  private static final int MAX_CONCURRENT_CANCELLATION_COUNT = 64;
  private static final long UNMATCHABLE_VERSION = 1;

  private final SetMultimap<String, WriteId> idsByKey = LinkedHashMultimap.create();

  synchronized void addWrite(WriteRequest request) {
    for (Change change : request.getChangesList()) {
      if (change.hasDeleteFact() || change.hasRedefineFact()) {
        idsByKey.put(ChangeKeys.getKey(change), request.getId());
      }
      if (idsByKey.size() > MAX_ENTRY_COUNT) {
        Iterator<WriteId> ids = idsByKey.values().iterator();
        ids.next();
        ids.remove();
      }
    }
  }

  /**
   * Returns the next cancellations that {@code definitions} need. Each has an abandoned write's id
   * and a false condition. The cluster gives an id one outcome, so after any response to it, that
   * write can no longer be applied.
   */
  synchronized List<WriteRequest> listCancellations(List<Definition> definitions) {
    if (idsByKey.isEmpty()) {
      return List.of();
    }
    return definitions.stream()
        .map(Definition::getKey)
        .flatMap(key -> idsByKey.get(key).stream().map(id -> createCancellation(key, id)))
        .limit(MAX_CONCURRENT_CANCELLATION_COUNT)
        .toList();
  }

  synchronized void confirmCancellation(WriteRequest cancellation) {
    idsByKey.remove(cancellation.getConditions(0).getKey(), cancellation.getId());
  }

  private static WriteRequest createCancellation(String key, WriteId id) {
    return WriteRequest.newBuilder()
        .setId(id)
        .addConditions(Condition.newBuilder().setKey(key).setVersion(UNMATCHABLE_VERSION))
        .addChanges(Change.newBuilder().setInvalidateFact(key))
        .build();
  }
}
