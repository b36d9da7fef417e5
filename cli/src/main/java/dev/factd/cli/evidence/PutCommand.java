package dev.factd.cli.evidence;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.DurationConverter;
import dev.factd.cli.common.WriteCommand;
import dev.factd.protocol.Change;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Put;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "put", description = "Write evidence records, atomically.")
public final class PutCommand extends WriteCommand {
  @Parameters(
      arity = "1..*",
      paramLabel = "KEY VALUE [KEY VALUE]...",
      hideParamSyntax = true,
      description = "Pairs of a key and its value.")
  private List<String> arguments = new ArrayList<>();

  @Option(
      names = "--value-file",
      paramLabel = "FILE",
      description = "Read the value of a single key from a file; - is standard input.")
  private @Nullable Path valueFile;

  @Option(
      names = "--ttl",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Delete the records after this time, unless they are written again.")
  private @Nullable Duration ttl;

  @Override
  protected List<Change> createChanges() throws IOException {
    if (ttl != null && ttl.isZero()) {
      throw CommandException.createInvalidInput(
          "--ttl must be positive; omit it for a record that does not expire");
    }
    if (valueFile != null) {
      if (arguments.size() != 1) {
        throw CommandException.createInvalidInput("--value-file expects one key and no value");
      }
      return List.of(createPut(arguments.getFirst(), readValue(valueFile)));
    }
    if (arguments.size() % 2 != 0) {
      throw CommandException.createInvalidInput(
          "The key '" + arguments.getLast() + "' has no value");
    }
    return Lists.partition(arguments, 2).stream()
        .map(pair -> createPut(pair.get(0), ByteString.copyFromUtf8(pair.get(1))))
        .toList();
  }

  private Change createPut(String key, ByteString value) {
    Put.Builder put = Put.newBuilder().setKey(key).setValue(value);
    return Change.newBuilder()
        .setPut(ttl == null ? put : put.setTtlMs((int) ttl.toMillis()))
        .build();
  }

  private static ByteString readValue(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw CommandException.createInvalidInput(
          "--value-file must name a file, got '" + file + "'");
    }
    try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      byte[] value = input.readNBytes(Limits.MAX_VALUE_BYTES + 1);
      if (value.length > Limits.MAX_VALUE_BYTES) {
        throw CommandException.createInvalidInput(
            file + " exceeds the value limit of " + Limits.MAX_VALUE_BYTES + " bytes");
      }
      return ByteString.copyFrom(value);
    }
  }
}
