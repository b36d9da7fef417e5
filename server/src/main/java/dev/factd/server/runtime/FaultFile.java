package dev.factd.server.runtime;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.base.Splitter;
import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls a properties file that names the faults to inject, on its own thread. */
public final class FaultFile implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(FaultFile.class);
  private static final long POLL_INTERVAL_MILLIS = 20;

  /** The values of the file's properties, which docs/configuration.md lists. */
  public record Faults(
      Set<Integer> droppedNodeIds,
      Set<Integer> delayedNodeIds,
      long delayNanos,
      long clientDelayNanos,
      long syncDelayNanos,
      boolean isDiskFull,
      boolean isRelayDisabled) {}

  private final Path path;
  private final Consumer<Faults> injector;
  private final ScheduledExecutorService poller =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().name("faults").factory());
  private Properties properties = new Properties();

  /** Injects the file's current faults before it returns. */
  public FaultFile(Path path, Consumer<Faults> injector) {
    this.path = path;
    this.injector = injector;
    pollFile();
    var _ =
        poller.scheduleWithFixedDelay(
            this::pollFile, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void pollFile() {
    try {
      Properties current = readProperties();
      if (!current.equals(properties)) {
        properties = current;
        Faults faults = parseFaults(current);
        injector.accept(faults);
        LOG.warn("Injecting {}", faults);
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.error("Ignoring {}: {}", path, e.toString());
    }
  }

  private Properties readProperties() throws IOException {
    try (Reader reader = Files.newBufferedReader(path)) {
      Properties current = new Properties();
      current.load(reader);
      return current;
    } catch (NoSuchFileException _) {
      return new Properties();
    }
  }

  private static Faults parseFaults(Properties properties) {
    return new Faults(
        parseNodeIds(properties, "drop_to"),
        parseNodeIds(properties, "delay_to"),
        parseDelayNanos(properties, "delay_ms"),
        parseDelayNanos(properties, "client_delay_ms"),
        parseDelayNanos(properties, "sync_delay_ms"),
        Boolean.parseBoolean(properties.getProperty("disk_full", "").trim()),
        Boolean.parseBoolean(properties.getProperty("relay_disabled", "").trim()));
  }

  private static Set<Integer> parseNodeIds(Properties properties, String name) {
    return Splitter.on(',')
        .trimResults()
        .omitEmptyStrings()
        .splitToStream(properties.getProperty(name, ""))
        .map(Integer::valueOf)
        .collect(toUnmodifiableSet());
  }

  private static long parseDelayNanos(Properties properties, String name) {
    return (long) (Double.parseDouble(properties.getProperty(name, "0")) * 1e6);
  }

  @Override
  public void close() {
    poller.close();
  }
}
