package dev.factd.bench.agent;

import dev.factd.bench.control.ProcessAction;
import dev.factd.launcher.JavaProcess;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A child JVM that always starts with the same command line. Thread-safe. */
public final class ChildProcess implements ProcessControl, AutoCloseable {
  private final JavaProcess.Builder builder;
  private volatile @Nullable JavaProcess process;
  private boolean isExitExpected = true;
  private double earlierCpuSeconds;
  private long earlierPeakRssBytes;

  public ChildProcess(JavaProcess.Builder builder) {
    this.builder = builder;
  }

  @Override
  public synchronized void applyAction(ProcessAction action) throws IOException {
    switch (action) {
      case START -> {
        close();
        earlierCpuSeconds = getCpuSeconds();
        earlierPeakRssBytes = getPeakRssBytes();
        process = builder.start();
        isExitExpected = false;
      }
      case KILL -> close();
      case PAUSE -> Objects.requireNonNull(process).pause();
      case RESUME -> Objects.requireNonNull(process).resume();
    }
  }

  @Override
  public boolean isAlive() {
    return findProcess().filter(JavaProcess::isAlive).isPresent();
  }

  @Override
  public boolean isStopped() {
    return findProcess().filter(JavaProcess::isStopped).isPresent();
  }

  /** Describes an exit with a status other than 0 that no KILL has caused, once for each exit. */
  public synchronized Optional<String> pollFailure() {
    JavaProcess current = process;
    if (current == null || isExitExpected || current.isAlive() || current.getExitCode() == 0) {
      return Optional.empty();
    }
    isExitExpected = true;
    return Optional.of("exited with status " + current.getExitCode() + ":\n" + readLogTail());
  }

  public String readLogTail() {
    return findProcess().map(JavaProcess::readLogTail).orElse("");
  }

  /** The sum over all processes so far. */
  public synchronized double getCpuSeconds() {
    return earlierCpuSeconds + findProcess().map(JavaProcess::getCpuSeconds).orElse(0.0);
  }

  /** The maximum over all processes so far. */
  synchronized long getPeakRssBytes() {
    return Math.max(
        earlierPeakRssBytes, findProcess().map(JavaProcess::getPeakRssBytes).orElse(0L));
  }

  long getRssBytes() {
    return findProcess().map(JavaProcess::getRssBytes).orElse(0L);
  }

  /** Sends SIGKILL and waits for the exit. */
  @Override
  public synchronized void close() {
    isExitExpected = true;
    findProcess().ifPresent(JavaProcess::kill);
  }

  private Optional<JavaProcess> findProcess() {
    return Optional.ofNullable(process);
  }
}
