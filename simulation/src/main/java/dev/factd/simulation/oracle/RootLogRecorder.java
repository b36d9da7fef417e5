package dev.factd.simulation.oracle;

import com.google.common.reflect.Reflection;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.factd.consensus.ConsensusFactory;
import dev.factd.consensus.StateMachine;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.wire.RootEntry;
import java.lang.reflect.InvocationTargetException;
import java.util.function.BiConsumer;

/**
 * Records the committed root entries. No response shows the changes that the cluster makes by
 * itself, so the oracle reads them from the log, and derives their effects on its own.
 */
public final class RootLogRecorder {
  private RootLogRecorder() {}

  public static ConsensusFactory wrapFactory(ConsensusFactory factory, History history) {
    return interceptCalls(
        ConsensusFactory.class,
        factory,
        (method, arguments) -> {
          if (method.equals("openGroup") && (int) arguments[0] == LeaderDirectory.ROOT_GROUP) {
            arguments[3] = wrapStateMachine((StateMachine) arguments[3], history);
          }
        });
  }

  private static StateMachine wrapStateMachine(StateMachine root, History history) {
    return interceptCalls(
        StateMachine.class,
        root,
        (method, arguments) -> {
          if (method.equals("applyEntry")) {
            history.rootEntries.computeIfAbsent(
                (long) arguments[0],
                _ ->
                    new History.LoggedEntry(
                        parseEntry((byte[]) arguments[2]), history.getInstant()));
          }
        });
  }

  private static RootEntry parseEntry(byte[] payload) {
    try {
      return RootEntry.parseFrom(payload).toBuilder().clearWrites().build();
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("undecodable root entry", exception);
    }
  }

  /** {@code observer} gets each call's method name first, and may replace its arguments. */
  private static <T> T interceptCalls(
      Class<T> type, T target, BiConsumer<String, Object[]> observer) {
    return Reflection.newProxy(
        type,
        (_, method, arguments) -> {
          observer.accept(method.getName(), arguments);
          try {
            return method.invoke(target, arguments);
          } catch (InvocationTargetException exception) {
            throw exception.getCause();
          }
        });
  }
}
