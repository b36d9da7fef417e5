package dev.factd.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * A child JVM with the current java binary and class path. Unless it is detached, it ends when this
 * JVM ends. Thread-safe.
 */
public final class JavaProcess implements AutoCloseable {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final int LOG_TAIL_BYTES = 4096;

  /** A paused child cannot notice its parent's exit, so a shutdown hook kills it. */
  private static final Set<Process> ATTACHED_PROCESSES = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> ATTACHED_PROCESSES.forEach(Process::destroyForcibly)));
  }

  private final Process process;
  private final Path logFile;
  private final ProcessCounters counters;
  private volatile boolean isPaused;
  private double cpuSeconds;
  private long rssBytes;
  private long peakRssBytes;

  private JavaProcess(Process process, Path logFile) {
    this.process = process;
    this.counters = new ProcessCounters(process);
    this.logFile = logFile;
  }

  /** Standard output and standard error are appended to {@code logFile}. */
  public static Builder builder(String mainClass, Path logFile) {
    return new Builder(mainClass, logFile);
  }

  /** Describes a process. {@link #start} may be called again, to restart it. */
  public static final class Builder {
    private final String mainClass;
    private final Path logFile;
    private final List<String> arguments = new ArrayList<>();
    private final List<String> jvmOptions = new ArrayList<>();
    private JvmProfile profile = JvmProfile.CLIENT;
    private boolean isDetached;
    private final Map<String, String> variables = new HashMap<>();

    private Builder(String mainClass, Path logFile) {
      this.mainClass = mainClass;
      this.logFile = logFile;
    }

    public Builder addArguments(List<String> values) {
      arguments.addAll(values);
      return this;
    }

    public Builder addArguments(String... values) {
      return addArguments(List.of(values));
    }

    /** These follow the options of the profile, and so override them. */
    public Builder addJvmOptions(List<String> values) {
      jvmOptions.addAll(values);
      return this;
    }

    /** The default is {@link JvmProfile#CLIENT}. */
    public Builder setProfile(JvmProfile value) {
      profile = value;
      return this;
    }

    /** Sets an environment variable. CLASSPATH replaces the current class path. */
    public Builder setVariable(String name, String value) {
      variables.put(name, value);
      return this;
    }

    /** A detached process keeps running after this JVM ends. */
    public Builder setDetached(boolean value) {
      isDetached = value;
      return this;
    }

    public JavaProcess start() throws IOException {
      List<String> command = new ArrayList<>();
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      command.addAll(profile.readOptions());
      command.addAll(jvmOptions);
      if (!isDetached) {
        command.add(ChildMain.class.getName());
        command.add(Long.toString(ProcessHandle.current().pid()));
      }
      command.add(mainClass);
      command.addAll(arguments);
      Files.createDirectories(logFile.toAbsolutePath().getParent());
      ProcessBuilder builder =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
      // As a variable, the class path keeps the command line short enough for ProcessHandle.Info.
      builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
      if (profile == JvmProfile.NODE) {
        builder.environment().putIfAbsent("GLIBC_TUNABLES", JvmProfile.readMallocTunables());
      }
      builder.environment().putAll(variables);
      Process process = builder.start();
      if (!isDetached) {
        ATTACHED_PROCESSES.add(process);
        var _ = process.onExit().thenAccept(ATTACHED_PROCESSES::remove);
      }
      return new JavaProcess(process, logFile);
    }
  }

  public ProcessCounters getCounters() {
    return counters;
  }

  public long getPid() {
    return process.pid();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  public boolean isPaused() {
    return isPaused;
  }

  /**
   * Returns whether the last {@link #pause} is still in effect. Unlike {@link #isPaused}, it
   * detects another sender's SIGCONT, such as Linux sends to a process group whose shell exits.
   */
  public boolean isStopped() {
    return isPaused && !hasRunningThread() && process.isAlive();
  }

  /** The pipe to the standard input of the process. */
  public OutputStream getStandardInput() {
    return process.getOutputStream();
  }

  /** Returns whether the process exited within {@code timeout}. */
  public boolean waitForExit(Duration timeout) throws InterruptedException {
    return process.waitFor(timeout);
  }

  /** The process must have exited. */
  public int getExitCode() {
    return process.exitValue();
  }

  /** Sends SIGKILL and waits for the exit. Does nothing if the process has exited. */
  public void kill() {
    sendKillSignal();
    process.onExit().join();
    isPaused = false;
  }

  /** Like {@link #kill}, but does not wait. */
  public void sendKillSignal() {
    counters.sampleBeforeKill();
    sampleUsage();
    process.destroyForcibly();
  }

  /** Sends SIGTERM, then SIGKILL if the process has not exited after {@code timeout}. */
  public void stop(Duration timeout) throws IOException, InterruptedException {
    sampleUsage();
    process.destroy();
    if (isPaused) {
      resume();
    }
    if (!process.waitFor(timeout)) {
      kill();
    }
  }

  /** Sends SIGSTOP, and waits until it takes effect. Does nothing if the process has exited. */
  public void pause() throws IOException {
    sendSignal("STOP");
    isPaused = true;
    // A thread first finishes its system call. The timeout covers a concurrent resume.
    long startNanos = System.nanoTime();
    while (hasRunningThread() && System.nanoTime() - startNanos < STOP_TIMEOUT.toNanos()) {
      LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
    }
  }

  /** Sends SIGCONT. Does nothing if the process has exited. */
  public void resume() throws IOException {
    sendSignal("CONT");
    isPaused = false;
  }

  /** User and system time. After the exit, the last value that was sampled. */
  public synchronized double getCpuSeconds() {
    sampleUsage();
    return cpuSeconds;
  }

  /** After the exit, the last value that was sampled. 0 on a system without /proc. */
  public synchronized long getPeakRssBytes() {
    sampleUsage();
    return peakRssBytes;
  }

  /** 0 after the exit, and on a system without /proc. */
  public synchronized long getRssBytes() {
    sampleUsage();
    return process.isAlive() ? rssBytes : 0;
  }

  /** Returns the end of the log, for error messages. */
  public String readLogTail() {
    try (RandomAccessFile file = new RandomAccessFile(logFile.toFile(), "r")) {
      long length = file.length();
      byte[] tail = new byte[(int) Math.min(length, LOG_TAIL_BYTES)];
      file.seek(length - tail.length);
      file.readFully(tail);
      return new String(tail, UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    kill();
  }

  private void sendSignal(String signal) throws IOException {
    if (!process.isAlive()) {
      return;
    }
    Process kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + getPid()).start();
    if (kill.onExit().join().exitValue() != 0 && process.isAlive()) {
      throw new IOException("Cannot send SIG" + signal + " to process " + getPid());
    }
  }

  /** Returns false after the exit, and on a system without /proc. */
  private boolean hasRunningThread() {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + getPid() + "/task"))) {
      return threads.anyMatch(JavaProcess::isThreadRunning);
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  private static boolean isThreadRunning(Path threadDirectory) {
    try {
      // The state follows the thread's name in parentheses.
      String fields = Files.readString(threadDirectory.resolve("stat"));
      return "RSD".indexOf(fields.charAt(fields.lastIndexOf(')') + 2)) >= 0;
    } catch (IOException _) {
      return false;
    }
  }

  private static long parseBytes(String statusLine) {
    return Long.parseLong(statusLine.replaceAll("\\D", "")) * 1024;
  }

  private synchronized void sampleUsage() {
    if (!process.isAlive()) {
      return;
    }
    process.info().totalCpuDuration().ifPresent(total -> cpuSeconds = total.toNanos() / 1e9);
    try {
      for (String line : Files.readAllLines(Path.of("/proc/" + getPid() + "/status"))) {
        if (line.startsWith("VmHWM:")) {
          peakRssBytes = parseBytes(line);
        } else if (line.startsWith("VmRSS:")) {
          rssBytes = parseBytes(line);
        }
      }
    } catch (IOException _) {
      // The process has just exited, or the system has no /proc: the last sample stands.
    }
  }
}
