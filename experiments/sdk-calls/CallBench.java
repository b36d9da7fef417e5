import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.Definition;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs the same {@link CallLoad} phases with several builds of the client SDK against three nodes.
 * Usage: CallBench DATA_DIRECTORY "PHASE..." CLIENT_CLASS_DIRECTORY...
 */
public class CallBench {
  private static final int SLOW_NODE_DELAY_MILLIS = 75;

  public static void main(String[] arguments) throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(Path.of(arguments[0])).startAndWait(Duration.ofMinutes(1))) {
      defineFacts(String.join(",", cluster.getEndpoints()));
      runLoad(cluster, ":valid:3:c8:3 :valid:3:c2000:1", arguments[2]);
      for (int index = 2; index < arguments.length; index++) {
        runLoad(cluster, arguments[1], arguments[index]);
      }
    }
  }

  private static void defineFacts(String endpoints) {
    try (FactdClient client = FactdClient.connect(endpoints);
        Worker _ = Worker.builder(endpoints).register("valid", _ -> ByteString.copyFrom(new byte[40])).start()) {
      client.defineAll(
          Stream.of(CallLoad.VALID_KEYS, CallLoad.STALE_KEYS)
              .flatMap(Stream::of)
              .map(key -> Definition.newBuilder().setKey(key).setFunction(key.split("/")[0]).build())
              .toList());
      client.lookupAll(List.of(CallLoad.VALID_KEYS), LookupOptions.waitFor(Duration.ofMinutes(1)));
    }
  }

  private static void runLoad(LocalCluster cluster, String phases, String clientClasses) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseZGC",
                "-cp",
                clientClasses + ":" + System.getProperty("java.class.path"),
                "CallLoad",
                String.join(",", cluster.getEndpoints()),
                cluster.getNodes().stream()
                    .map(node -> Long.toString(node.getProcess().getPid()))
                    .collect(Collectors.joining(","))));
    command.addAll(List.of(phases.split(" ")));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    for (String line : (Iterable<String>) process.inputReader().lines()::iterator) {
      if (line.equals("slow")) {
        setDelay(cluster.getNode(2), SLOW_NODE_DELAY_MILLIS);
      } else {
        System.out.println(Path.of(clientClasses).getFileName() + " " + line);
      }
    }
    setDelay(cluster.getNode(2), 0);
  }

  private static void setDelay(LocalNode node, int delayMillis) throws IOException {
    node.setDelayMillis(delayMillis);
    node.setClientDelayMillis(delayMillis);
  }
}
