package dev.factd.launcher;

import com.sun.management.ThreadMXBean;
import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Pattern;
import javax.management.remote.JMXConnector;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;

/** Reads the counters of a child JVM from outside, so that it may be any build. Thread-safe. */
public final class ProcessCounters {
  /** What distinguishes the threads of a pool. Linux cuts a name after 15 bytes. */
  private static final Pattern NUMBER_SUFFIX = Pattern.compile("[-#_ \\d]+$");

  private record ThreadSample(String kind, ThreadUsage usage) {}

  private final Process process;
  private final Map<String, ThreadSample> samplesByThreadId = new HashMap<>();

  ProcessCounters(Process process) {
    this.process = process;
  }

  /**
   * Adds the usage since the start to {@code usagesByKind}, whose keys are thread names without
   * numbers. A thread that has ended counts as last sampled. Adds nothing without /proc.
   */
  public synchronized void addThreadUsages(Map<String, ThreadUsage> usagesByKind) {
    sampleThreads();
    for (ThreadSample sample : samplesByThreadId.values()) {
      usagesByKind.merge(sample.kind(), sample.usage(), ThreadUsage::plus);
    }
  }

  /** Returns the heap bytes allocated since the start. The process must run, and not be paused. */
  @SuppressWarnings("BanJNDI") // The address and the replies come from a child of this process.
  public long readAllocatedBytes() throws IOException {
    try (JMXConnector connector = JMXConnectorFactory.connect(startManagementAgent())) {
      return ManagementFactory.getPlatformMXBean(
              connector.getMBeanServerConnection(), ThreadMXBean.class)
          .getTotalThreadAllocatedBytes();
    }
  }

  /** Takes a last sample. Skips that if nobody reads the usage, because it delays the signal. */
  synchronized void sampleBeforeKill() {
    if (!samplesByThreadId.isEmpty()) {
      sampleThreads();
    }
  }

  private void sampleThreads() {
    if (!process.isAlive()) {
      return;
    }
    File[] directories = new File("/proc/" + process.pid() + "/task").listFiles();
    for (File directory : Objects.requireNonNullElse(directories, new File[0])) {
      try {
        samplesByThreadId.put(directory.getName(), readThread(directory.toPath()));
      } catch (IOException _) {
        // The thread has just ended, so its last sample stands.
      }
    }
  }

  private static ThreadSample readThread(Path directory) throws IOException {
    Properties status = new Properties();
    try (InputStream input = Files.newInputStream(directory.resolve("status"))) {
      status.load(input);
    }
    String schedulerFields = Files.readString(directory.resolve("schedstat"));
    return new ThreadSample(
        NUMBER_SUFFIX.matcher(status.getProperty("Name")).replaceFirst(""),
        new ThreadUsage(
            Long.parseLong(schedulerFields.substring(0, schedulerFields.indexOf(' '))),
            Long.parseLong(status.getProperty("voluntary_ctxt_switches"))
                + Long.parseLong(status.getProperty("nonvoluntary_ctxt_switches"))));
  }

  private JMXServiceURL startManagementAgent() throws IOException {
    try {
      VirtualMachine machine = VirtualMachine.attach(Long.toString(process.pid()));
      try {
        return new JMXServiceURL(machine.startLocalManagementAgent());
      } finally {
        machine.detach();
      }
    } catch (AttachNotSupportedException e) {
      throw new IOException("Cannot attach to process " + process.pid(), e);
    }
  }
}
