package dev.factd.raft.jraft;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Method;

/**
 * Reaches the private members of SOFAJRaft, which are those of version 1.4.1. Callers look them up
 * in static fields, so a missing member fails at the start.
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

  static Class<?> findNestedClass(Class<?> owner, String name) {
    try {
      return Class.forName(owner.getName() + "$" + name);
    } catch (ClassNotFoundException e) {
      throw new LinkageError(owner.getName() + " has no class " + name, e);
    }
  }

  static Method findMethod(Class<?> owner, String name, Class<?>... parameterTypes) {
    try {
      Method method = owner.getDeclaredMethod(name, parameterTypes);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw new LinkageError(owner.getName() + " has no method " + name, e);
    }
  }

  static void invokeMethod(Object target, Method method, Object... arguments) {
    try {
      method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(method.getName() + " of " + target + " failed", e);
    }
  }
}
