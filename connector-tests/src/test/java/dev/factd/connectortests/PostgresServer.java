package dev.factd.connectortests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.factd.launcher.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL server from POSTGRES_BIN on loopback. Without that variable, the test is skipped.
 */
final class PostgresServer implements AutoCloseable {
  private static final String ROLE = "tester";
  // PostgreSQL refuses to run as root.
  private static final String ACCOUNT = "nobody";
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final Path binDirectory;
  private final Path directory;
  private final PortReservation ports;
  private final String sourceUrl;
  private final String password = UUID.randomUUID().toString();

  /** With {@code tls}, a source verifies the server's certificate. */
  PostgresServer(@Nullable TlsFiles tls) throws IOException, InterruptedException {
    assumeTrue(System.getenv("POSTGRES_BIN") != null, "POSTGRES_BIN is not set");
    binDirectory = Path.of(System.getenv("POSTGRES_BIN"));
    ports = PortReservation.reserveAny(1);
    directory = Files.createTempDirectory("factd-source-");
    sourceUrl = getUrl() + (tls == null ? "" : "?sslmode=verify-full&sslrootcert=" + tls.caFile());
    setOwner(directory);
    setOwner(Files.writeString(getPasswordFile(), password + "\n"));
    runProgram(
        "initdb",
        "-D",
        "data",
        "-U",
        ROLE,
        "-A",
        "scram-sha-256",
        "--pwfile=password",
        "--no-locale",
        "--no-sync",
        "-E",
        "UTF8");
    Files.writeString(
        directory.resolve("data/postgresql.conf"),
        """
        listen_addresses = '127.0.0.1'
        unix_socket_directories = ''
        port = %s
        wal_level = logical
        max_replication_slots = 50
        max_wal_size = 4GB
        ssl = %s
        ssl_key_file = 'server.crt'
        """
            .formatted(ports.getBasePort(), tls != null),
        StandardOpenOption.APPEND);
    if (tls != null) {
      setOwner(Files.copy(tls.serverFile(), directory.resolve("data/server.crt")));
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    startServer();
  }

  /** Returns a configuration file for a source. {@code fields} has at least its tables. */
  Path writeSourceConfig(Path file, String name, String fields) throws IOException {
    return Files.writeString(
        file,
        """
        {"name": "%s", "url": "%s", "user": "%s", "password_file": "%s", %s}
        """
            .formatted(name, sourceUrl, ROLE, getPasswordFile(), fields));
  }

  int getPort() {
    return ports.getBasePort();
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(getUrl() + "?sslmode=disable", ROLE, password);
  }

  /** Several statements form one transaction. */
  void executeSql(String sql) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns the second column of each row by its first. */
  Map<String, String> queryMap(String sql) throws SQLException {
    Map<String, String> values = new HashMap<>();
    try (Connection connection = connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        values.put(rows.getString(1), rows.getString(2));
      }
    }
    return values;
  }

  String readCurrentLsn() throws SQLException {
    return queryMap("SELECT 'lsn', pg_current_wal_lsn()").get("lsn");
  }

  /** Stops the server without a checkpoint, as a crash does, and starts it again. */
  void crashAndRestart() throws IOException, InterruptedException {
    runProgram("pg_ctl", "-D", "data", "-l", "log", "-t", "120", "-m", "immediate", "restart");
  }

  /** Copies the data directory, as a snapshot of its volume does. The server stops meanwhile. */
  void copyDataDirectory() throws IOException, InterruptedException {
    runWhileStopped("rm -rf copy && cp -a data copy");
  }

  /** Returns to that copy, which has the timeline and the slots of its time. */
  void restoreDataDirectory() throws IOException, InterruptedException {
    runWhileStopped("rm -r data && mv copy data");
  }

  /** Returns to that copy on a new timeline, as after the promotion of a standby that lags. */
  void promoteCopy() throws IOException, InterruptedException {
    runWhileStopped("rm -r data && mv copy data && touch data/standby.signal");
    runProgram("pg_ctl", "-D", "data", "-t", "120", "promote");
  }

  /** Sends STOP or CONT to the server's processes. */
  void sendSignal(String signal) throws IOException, InterruptedException {
    String pid = Files.readAllLines(directory.resolve("data/postmaster.pid")).getFirst();
    // Each child has a process group of its own.
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().waitFor();
    for (ProcessHandle child :
        ProcessHandle.of(Long.parseLong(pid)).orElseThrow().children().toList()) {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + child.pid()).start().waitFor();
    }
  }

  @Override
  public synchronized void close() {
    try (ports) {
      if (Files.exists(directory.resolve("data/postmaster.pid"))) {
        sendSignal("CONT");
        runProgram("pg_ctl", "-D", "data", "-m", "immediate", "stop");
      }
      if (Files.exists(directory)) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("Cannot remove the server in " + directory, e);
    }
  }

  private void startServer() throws IOException, InterruptedException {
    runProgram("pg_ctl", "-D", "data", "-l", "log", "-t", "120", "start");
  }

  private void runWhileStopped(String script) throws IOException, InterruptedException {
    runProgram("pg_ctl", "-D", "data", "-t", "120", "stop");
    runProgram("/bin/sh", "-c", script);
    startServer();
  }

  private static void setOwner(Path path) throws IOException {
    if (IS_ROOT) {
      Files.setOwner(
          path,
          path.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(ACCOUNT));
    }
  }

  private String getUrl() {
    return "jdbc:postgresql://127.0.0.1:" + ports.getBasePort() + "/postgres";
  }

  private Path getPasswordFile() {
    return directory.resolve("password");
  }

  private void runProgram(String program, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", ACCOUNT, "--") : List.of());
    command.add(binDirectory.resolve(program).toAbsolutePath().toString());
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(command + " failed: " + output);
    }
  }
}
