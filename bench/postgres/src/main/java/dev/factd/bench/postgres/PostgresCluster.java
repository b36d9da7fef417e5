package dev.factd.bench.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import dev.factd.launcher.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A primary and two synchronous standbys on loopback, in a temporary directory. Thread-safe. */
final class PostgresCluster implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final String ROLE = "baseline";
  private static final String PRIMARY = "primary";
  private static final List<String> STANDBYS = List.of("standby1", "standby2");
  private static final double TICKS_PER_SECOND = 100;

  private final PostgresOptions options;
  private final Path directory;
  private final String password = UUID.randomUUID().toString();
  private final PortReservation ports = PortReservation.reserveAny(1 + STANDBYS.size());
  private final int primaryPort = ports.getBasePort();
  private final Queue<String> startedServers = new ConcurrentLinkedQueue<>();

  PostgresCluster(PostgresOptions options, Path workDirectory) throws IOException {
    this.options = options;
    directory =
        Files.createTempDirectory(Files.createDirectories(workDirectory), "factd-postgres-")
            .toAbsolutePath();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Starts the primary, with the schema and no rows. */
  void startPrimary() throws IOException, InterruptedException, SQLException {
    options.transferOwnership(Files.writeString(directory.resolve("password"), password));
    options.transferOwnership(directory);
    runProgram(
        "initdb",
        "-D",
        getPath(PRIMARY),
        "-U",
        ROLE,
        "-A",
        "scram-sha-256",
        "--pwfile=" + getPath("password"),
        "--no-locale");
    Files.writeString(
        directory.resolve(PRIMARY).resolve("postgresql.conf"),
        readResource("postgresql.conf"),
        StandardOpenOption.APPEND);
    startServer(PRIMARY, primaryPort);
    executeSql(readResource("schema.sql"));
  }

  /** Copies the primary twice. Afterwards, each commit waits for one standby's flush. */
  void startStandbys() throws InterruptedException, SQLException, TimeoutException {
    Tasks tasks = new Tasks();
    for (String standby : STANDBYS) {
      tasks.startTask(
          standby,
          () -> {
            runProgram(
                "pg_basebackup",
                "-h",
                HOST,
                "-p",
                String.valueOf(primaryPort),
                "-U",
                ROLE,
                "-D",
                getPath(standby),
                "-R",
                "-c",
                "fast",
                "--no-manifest");
            startServer(standby, primaryPort + 1 + STANDBYS.indexOf(standby));
          });
    }
    tasks.joinAll();
    executeSql(
        "ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (%s)'"
            .formatted(String.join(", ", STANDBYS)));
    executeSql("SELECT pg_reload_conf()");
    waitUntil(
        "SELECT count(*) = 2 FROM pg_stat_replication WHERE sync_state = 'quorum' AND state = 'streaming'");
  }

  Session openSession() throws SQLException {
    String url =
        "jdbc:postgresql://%s:%s/postgres?prepareThreshold=-1&sslmode=disable"
            .formatted(HOST, primaryPort);
    return new Session(DriverManager.getConnection(url, ROLE, password));
  }

  void executeSql(String sql) throws SQLException {
    try (Session session = openSession()) {
      session.executeSql(sql);
    }
  }

  /** Polls a query that returns one boolean, for at most 5 minutes. */
  void waitUntil(String conditionSql) throws SQLException, InterruptedException, TimeoutException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(5);
    try (Session session = openSession()) {
      while (session.queryRows(conditionSql, row -> row.getBoolean(1)).equals(List.of(false))) {
        if (System.nanoTime() > deadlineNanos) {
          throw new TimeoutException("Still false after 5 minutes: " + conditionSql);
        }
        Thread.sleep(20);
      }
    }
  }

  /** Returns the user and system time of all servers' processes, including exited children. */
  double sumCpuSeconds() throws IOException {
    long tickCount = 0;
    for (String server : startedServers) {
      long pid =
          Long.parseLong(
              Files.readAllLines(directory.resolve(server).resolve("postmaster.pid")).getFirst());
      tickCount += readCpuTicks(pid);
      tickCount +=
          ProcessHandle.of(pid)
              .orElseThrow()
              .children()
              .mapToLong(child -> readCpuTicks(child.pid()))
              .sum();
    }
    return (double) tickCount / TICKS_PER_SECOND;
  }

  /** Stops the servers and deletes their data. Idempotent. */
  @Override
  public synchronized void close() {
    try (ports) {
      for (String server = startedServers.poll(); server != null; server = startedServers.poll()) {
        try {
          runProgram("pg_ctl", "-D", getPath(server), "-m", "immediate", "stop");
        } catch (IOException e) {
          System.err.println(e.getMessage());
        }
      }
      if (Files.exists(directory)) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("Cannot remove the cluster in " + directory, e);
    }
  }

  private synchronized void startServer(String server, int port)
      throws IOException, InterruptedException {
    Path logFile = directory.resolve(server + ".log");
    startedServers.add(server);
    try {
      runProgram(
          "pg_ctl",
          "-D",
          getPath(server),
          "-l",
          logFile.toString(),
          "-o",
          "-p %s -c cluster_name=%s".formatted(port, server),
          "start");
    } catch (IOException e) {
      throw new IOException(server + " did not start: " + Files.readString(logFile), e);
    }
  }

  private void runProgram(String... command) throws IOException, InterruptedException {
    var _ = options.runProgram(directory, password, List.of(command));
  }

  private String getPath(String name) {
    return directory.resolve(name).toString();
  }

  /** Returns utime + stime + cutime + cstime of proc_pid_stat(5). */
  private static long readCpuTicks(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
      List<String> fields = Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
      return fields.subList(11, 15).stream().mapToLong(Long::parseLong).sum();
    } catch (IOException _) {
      // The process has exited, so its parent's cutime and cstime include it.
      return 0;
    }
  }

  private static String readResource(String name) throws IOException {
    return Resources.toString(Resources.getResource(PostgresCluster.class, name), UTF_8);
  }
}
