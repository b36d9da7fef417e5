package dev.factd.raft;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.apache.commons.lang3.reflect.MethodUtils;

/**
 * Reaches the private members of SOFAJRaft, which are those of version 1.4.1. An upgrade must
 * recheck every caller. journal/consensus-library.md gives the reasons.
 */
final class PrivateMembers {
  private PrivateMembers() {}

  static VarHandle findField(Class<?> owner, String name) {
    try {
      return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
          .unreflectVarHandle(owner.getDeclaredField(name));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(owner.getName() + " has no field " + name, e);
    }
  }

  static void invokeMethod(Object target, String methodName, Object... arguments) {
    try {
      MethodUtils.invokeMethod(target, true, methodName, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(methodName + " of " + target + " failed", e);
    }
  }
}
