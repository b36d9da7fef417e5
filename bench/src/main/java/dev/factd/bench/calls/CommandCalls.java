package dev.factd.bench.calls;

import static dev.factd.bench.calls.Dataset.BATCH_KEYS;
import static dev.factd.bench.calls.Dataset.BATCH_KEY_COUNT;
import static dev.factd.bench.calls.Dataset.COPY_FUNCTION;
import static dev.factd.bench.calls.Dataset.KEY_COUNT;
import static dev.factd.bench.calls.Dataset.LARGE_KEY;
import static dev.factd.bench.calls.Dataset.LARGE_VALUE;
import static dev.factd.bench.calls.Dataset.RECORD_BYTES;
import static dev.factd.bench.calls.Dataset.SMALL_KEY;
import static dev.factd.bench.calls.Dataset.WIDE_KEY;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.factd.bench.calls.Floors.Work;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** The timed commands of the command line, each a new process. */
final class CommandCalls {
  private static final String ONE = "1 key";
  private static final String BATCH = "10,000 keys";
  private static final String ALL = "100,000 keys";
  private static final Work READ = Work.ofRead(1, RECORD_BYTES);
  private static final Work WRITE = Work.ofWrite(1, RECORD_BYTES);
  private static final Work BATCH_READ = Work.ofRead(BATCH_KEY_COUNT, RECORD_BYTES);
  private static final Work FULL_READ = Work.ofRead(KEY_COUNT, RECORD_BYTES);

  private final Path program;
  private final List<String> endpoints;
  private final Path directory;

  CommandCalls(Path program, List<String> endpoints, Path directory) {
    this.program = program;
    this.endpoints = endpoints;
    this.directory = directory;
  }

  /** Throws unless the exit status is 0. */
  static void runProgram(List<String> command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "%s exited with status %d: %s",
              command.get(1),
              process.exitValue(),
              errors));
    }
  }

  List<Call> listReads() {
    return List.of(
        createCall("status", "", Work.ofRequest(), _ -> List.of()),
        createCall("node list", "", Work.ofRequest(), _ -> List.of()),
        createCall("subscription list", "", Work.ofRequest(), _ -> List.of()),
        createCall("get", ONE, READ, _ -> List.of(SMALL_KEY)),
        createCall("get", "1 MiB", Work.ofRead(1, LARGE_VALUE.size()), _ -> List.of(LARGE_KEY)),
        createCall("get", BATCH, BATCH_READ, _ -> BATCH_KEYS),
        createCall("lookup", ONE, READ, _ -> List.of(SMALL_KEY)),
        createCall("lookup", BATCH, BATCH_READ, _ -> BATCH_KEYS),
        createCall("explain", "1 input", READ, _ -> List.of(SMALL_KEY)),
        createCall("explain", "10,000 inputs", BATCH_READ, _ -> List.of(WIDE_KEY)),
        createCall("export evidence", ALL, FULL_READ, _ -> List.of("--format=csv")),
        createCall("export definitions", ALL, FULL_READ, _ -> List.of("--format=csv")),
        createCall(
            "backup create",
            ALL,
            FULL_READ.add(FULL_READ),
            index -> List.of(directory.resolve("backup-" + index).toString())));
  }

  List<Call> listWrites() throws IOException {
    Path valueFile = Files.write(directory.resolve("value"), LARGE_VALUE.toByteArray());
    String smallFile = writeImportFile(1);
    String largeFile = writeImportFile(KEY_COUNT);
    return List.of(
        createCall("put", ONE, WRITE, _ -> List.of("written", "value")),
        createCall(
            "put",
            "1 MiB",
            Work.ofWrite(1, LARGE_VALUE.size()),
            _ -> List.of("written", "--value-file=" + valueFile)),
        createCall("delete", ONE, WRITE, _ -> List.of("written")),
        createCall("define", ONE, WRITE, index -> List.of("command/" + index, COPY_FUNCTION)),
        createCall("redefine", ONE, WRITE, _ -> List.of("command/0", COPY_FUNCTION)),
        createCall("invalidate", ONE, WRITE, _ -> List.of("command/0")),
        createCall(
            "function set-version",
            "",
            WRITE,
            index -> List.of("--force", "command", Integer.toString(index + 1))),
        createCall("hold set", "", WRITE, _ -> List.of("held/", "0s")),
        createCall("subscription create", "", WRITE, _ -> List.of("command", "--prefix=unused/")),
        createCall("import", ONE, WRITE, _ -> List.of(smallFile)),
        createCall("import", ALL, Work.ofWrite(KEY_COUNT, RECORD_BYTES), _ -> List.of(largeFile)));
  }

  private String writeImportFile(int rowCount) throws IOException {
    Stream<String> rows =
        Dataset.listKeys("imported/", rowCount).stream().map(key -> key + ",value");
    Path file = directory.resolve(rowCount + ".csv");
    return Files.write(file, Stream.concat(Stream.of("key,value"), rows).toList()).toString();
  }

  Call createCall(String name, String input, Work work, IntFunction<List<String>> arguments) {
    return new Call(
        "factd " + name,
        input,
        work,
        iteration -> {
          List<String> command = new ArrayList<>(List.of(program.toString()));
          command.addAll(List.of(name.split(" ")));
          command.add("--endpoints=" + String.join(",", endpoints));
          command.addAll(arguments.apply(iteration));
          runProgram(command);
        });
  }
}
