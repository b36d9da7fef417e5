import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.factd.client.ClientOptions;
import dev.factd.worker.FactContext;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/** Runs the programs that fact_graph.py describes. Its argument is the endpoints. */
public class ModelWorker {
  public static void main(String[] arguments) throws IOException, InterruptedException {
    ClientOptions options = ClientOptions.of(arguments[0]);
    if (System.getenv("FACTD_CA_FILE") instanceof String caFile) {
      String token = Files.readString(Path.of(System.getenv("FACTD_TOKEN_FILE"))).strip();
      options = options.withCaFile(Path.of(caFile)).withToken(token);
    }
    Worker.Builder builder = Worker.builder(options).slots(32);
    builder.register("join", context -> ByteString.copyFromUtf8(runProgram(context)));
    for (String function : List.of("fa", "fb", "parity")) {
      for (int version : List.of(1, 2, 3)) {
        builder.register(function, version, context -> computeChecksum(function, version, context));
      }
    }
    builder.start();
    Thread.currentThread().join();
  }

  private static ByteString computeChecksum(String function, int version, FactContext context) {
    CRC32 checksum = new CRC32();
    String program = context.getParameters().toStringUtf8();
    checksum.update((function + version + program + runProgram(context)).getBytes(UTF_8));
    long value = function.equals("parity") ? checksum.getValue() % 2 : checksum.getValue();
    return ByteString.copyFromUtf8(Long.toString(value));
  }

  private static String runProgram(FactContext context) {
    return Stream.of(context.getParameters().toStringUtf8().split(" "))
        .map(step -> runStep(context, step))
        .collect(Collectors.joining("|"));
  }

  private static String runStep(FactContext context, String step) {
    String operand = step.substring(2);
    return switch (step.charAt(0)) {
      case 'e' -> readEvidence(context, operand);
      case 'p' -> readEvidence(context, readEvidence(context, operand));
      case 'f' -> context.readFact(operand).toStringUtf8();
      case 'b' ->
          context.readFacts(List.of(operand.split(","))).stream()
              .map(ByteString::toStringUtf8)
              .collect(Collectors.joining());
      case 'w' -> {
        List<String> keys =
            IntStream.range(0, Integer.parseInt(operand)).mapToObj(index -> "w" + index).toList();
        yield context.readEvidence(keys).stream()
            .map(ModelWorker::decodeValue)
            .collect(Collectors.joining());
      }
      case 's' -> {
        LockSupport.parkNanos(Long.parseLong(operand) * 1_000_000);
        yield "";
      }
      case '?' -> {
        String[] parts = operand.split(";");
        yield runStep(context, readEvidence(context, parts[0]).endsWith("1") ? parts[2] : parts[1]);
      }
      default -> throw new IllegalArgumentException("unknown step " + step);
    };
  }

  private static String readEvidence(FactContext context, String key) {
    String value = decodeValue(context.readEvidence(key));
    if (value.startsWith("fail")) {
      throw new IllegalStateException(key + " has the value " + value);
    }
    return value;
  }

  private static String decodeValue(Optional<ByteString> value) {
    return value.map(ByteString::toStringUtf8).orElse("-");
  }
}
