package dev.factd.raft.jraft;

import com.alipay.sofa.jraft.util.LogThreadPoolExecutor;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;

/**
 * The pool for the callbacks of SOFAJRaft's groups. SOFAJRaft wakes one pool thread for each
 * follower to send it a new entry; here the appending thread can run those tasks. Thread-safe.
 */
final class GroupPool extends LogThreadPoolExecutor {
  private static final GroupPool INSTANCE = new GroupPool();
  private static final ScopedValue<List<Runnable>> CAPTURED_TASKS = ScopedValue.newInstance();

  /** SOFAJRaft's registry is process-wide, and rejects a second registration of a name. */
  private static final Set<String> REGISTERED_GROUP_NAMES = new HashSet<>();

  private GroupPool() {
    super(
        0,
        Integer.MAX_VALUE,
        1,
        TimeUnit.MINUTES,
        new SynchronousQueue<>(),
        Thread.ofPlatform().daemon().name("raft-callback-", 0).factory(),
        "raft-callback");
  }

  static synchronized void registerGroup(String groupName) {
    if (REGISTERED_GROUP_NAMES.add(groupName)) {
      ThreadPoolsFactory.registerThreadPool(groupName, INSTANCE);
    }
  }

  /** Runs {@code action}, and then the tasks that it submitted, on the calling thread. */
  static void runWithSubmittedTasks(Runnable action) {
    List<Runnable> tasks = new ArrayList<>();
    ScopedValue.where(CAPTURED_TASKS, tasks).run(action);
    for (Runnable task : tasks) {
      task.run();
      // The task is a future that nobody reads, and this logs its exception.
      INSTANCE.afterExecute(task, null);
    }
  }

  @Override
  public void execute(Runnable task) {
    if (CAPTURED_TASKS.isBound()) {
      CAPTURED_TASKS.get().add(task);
    } else {
      super.execute(task);
    }
  }
}
