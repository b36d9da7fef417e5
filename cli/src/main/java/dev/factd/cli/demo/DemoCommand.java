package dev.factd.cli.demo;

import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.OutputCommand;
import dev.factd.cli.common.ShutdownAction;
import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.worker.Worker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;

@Command(name = "demo", description = "Show a pricing example on a temporary three-node cluster.")
public final class DemoCommand extends OutputCommand {
  @Override
  public Integer call() throws Exception {
    Path directory = Files.createTempDirectory("factd-demo-");
    printLine("Starting three nodes and two workers.");
    try (LocalCluster cluster = LocalCluster.builder(directory).start();
        ShutdownAction _ = new ShutdownAction(() -> cleanUp(cluster, directory))) {
      cluster.waitUntilReady(PricingDemo.TIMEOUT);
      String endpoints = String.join(",", cluster.getEndpoints());
      try (FactdClient client = FactdClient.connect(endpoints);
          Worker _ = startWorker(endpoints, "worker-1");
          Worker _ = startWorker(endpoints, "worker-2")) {
        new PricingDemo(cluster, client, directory, this::printLine).run();
      }
    }
    printLine("");
    printLine("Done. The cluster and its files are gone. Next: docs/tutorial.md");
    return ExitStatus.OK;
  }

  private void printLine(String line) {
    if (!isJson() || !line.isEmpty()) {
      printResult(line, () -> Map.of("message", line.strip()));
    }
  }

  private static Worker startWorker(String endpoints, String name) {
    return Worker.builder(endpoints)
        .name(name)
        .slots(4)
        .register("cost", PricingFunctions::computeCost)
        .register("quote", PricingFunctions::computeQuote)
        .start();
  }

  private static void cleanUp(LocalCluster cluster, Path directory) {
    cluster.getNodes().forEach(LocalNode::kill);
    FileUtils.deleteQuietly(directory.toFile());
  }
}
