package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_NOT_FOUND;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinition;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinitions;
import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.client.FactdClient;
import dev.factd.client.PermanentException;
import dev.factd.client.RetryableException;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.Limits;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WorkRequest;
import dev.factd.worker.Worker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;

/**
 * Definitions past a limit are refused, and accepted again when there is room. A node learns of a
 * limit from a heartbeat, so each test defines new keys until one is refused.
 */
class DefinitionLimitsTest {
  private final AtomicInteger attemptCount = new AtomicInteger();

  @ConcurrentTest
  void bulkDefineWaitsWhileTheBacklogIsFull(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--max-stale-facts=1000")) {
      FactdClient client = cluster.getClient();
      client.defineAll(createDefinitions(createKeys("first/", 1000), "one"));

      waitUntilBacklogIsFull(client);
      assertLastKeyIsUndefined(client);

      List<String> keys = createKeys("second/", 10_000);
      CompletableFuture<DefineResponse> load =
          client.async().defineAll(createDefinitions(keys, "one"));
      try (Worker _ = cluster.buildWorker().register("one", _ -> encodeNumber(1)).start()) {
        assertThat(load.join().getConflictingKeysList()).isEmpty();
        cluster.waitForValues(keys, 1);
      }
    }
  }

  @ConcurrentTest
  void factsInAFullBacklogDefineTheirInputs(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--max-stale-facts=100")) {
      cluster.getClient().put(SystemKeys.DEFINE_ON_READ_PREFIX + "cost/", encodeNumber(0));
      List<String> keys = fillBacklog(cluster.getClient());

      try (Worker _ =
          cluster
              .buildWorker()
              .register("one", _ -> encodeNumber(1))
              .register(
                  "quote",
                  context ->
                      context.readOrDefineFact(createDefinition("cost/" + context.getKey(), "one")))
              .start()) {
        cluster.waitForValues(keys, 1);
      }
    }
  }

  @ConcurrentTest
  void undefinedInputOfAFullBacklogCanBeDefined(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--max-stale-facts=100")) {
      List<String> keys = fillBacklog(cluster.getClient());

      try (Worker _ =
          cluster
              .buildWorker()
              .register("one", _ -> encodeNumber(1))
              .register("quote", context -> context.readFact("cost"))
              .start()) {
        cluster.getClient().withTimeout(TIMEOUT).define(createDefinition("cost", "one"));

        cluster.waitForValues(keys, 1);
      }
    }
  }

  /** Returns the keys of 200 facts of the function {@code quote}, once defines are refused. */
  private List<String> fillBacklog(FactdClient client) {
    List<String> keys = createKeys("quote/", 200);
    client.defineAll(createDefinitions(keys, "quote"));
    waitUntilBacklogIsFull(client);
    return keys;
  }

  private void waitUntilBacklogIsFull(FactdClient client) {
    FactdClient shortTimeoutClient = client.withTimeout(Duration.ofMillis(500));
    waitUntilAsserted(
        () ->
            assertThatThrownBy(
                    () -> shortTimeoutClient.define(createDefinition(createKey(), "one")))
                .isInstanceOf(RetryableException.class)
                .hasMessageContaining("max-stale-facts"));
  }

  @ConcurrentTest
  void furtherFunctionIsRefusedUntilAnotherIsUnused(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      FactdClient client = cluster.getClient();
      List<String> names = createKeys("name/", Limits.MAX_FUNCTION_COUNT);
      client.defineAll(names.stream().map(name -> createDefinition(name, name)).toList());

      waitUntilAsserted(
          () -> {
            String key = createKey();
            assertThatThrownBy(() -> client.define(createDefinition(key, key)))
                .isInstanceOf(PermanentException.class)
                .hasMessageContaining("more than 16384 functions");
          });
      assertLastKeyIsUndefined(client);
      Definition further = createDefinition("further", "further");
      assertThatThrownBy(() -> client.redefine(further)).hasMessageContaining("16384 functions");
      assertThat(client.define(createDefinition("known", names.getLast())).getCreatedCount())
          .isOne();

      names.subList(0, attemptCount.get()).forEach(client::deleteFact);
      waitUntilAsserted(
          () -> assertThatCode(() -> client.define(further)).doesNotThrowAnyException());
    }
  }

  @ConcurrentTest
  void workerWithAFurtherFunctionIsRefusedUntilOthersDisconnect(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1");
        Channels channels = new Channels(cluster)) {
      List<String> names = createKeys("name/", Limits.MAX_FUNCTION_COUNT);
      cluster.getClient().define(createDefinition("known", names.getFirst()));
      cluster.getClient().define(createDefinition("further", "further"));
      Worker.Builder builder = cluster.buildWorker();
      names.forEach(name -> builder.register(name, _ -> encodeNumber(1)));
      try (Worker first = builder.start()) {
        cluster.waitForValue("known", 1);

        var call = FactdGrpc.newBlockingV2Stub(channels.getAll().getFirst()).work();
        WorkRequest.Builder request = WorkRequest.newBuilder().setCapacityPerShard(1);
        request.getHelloBuilder().addFunctionsBuilder().setFunction("further").setVersion(1);
        call.write(request.build());
        assertThatThrownBy(() -> call.read(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
            .hasMessageStartingWith("RESOURCE_EXHAUSTED")
            .hasMessageContaining("16385 distinct functions");

        // Another version of an offered function adds no name.
        cluster.getClient().setFunctionVersion(names.getFirst(), 2);
        try (Worker _ = cluster.buildWorker().register("further", _ -> encodeNumber(3)).start();
            Worker _ =
                cluster.buildWorker().register(names.getFirst(), 2, _ -> encodeNumber(2)).start()) {
          cluster.waitForValue("known", 2);
          cluster.assertStatusOnEveryNode("further", FACT_STATUS_STALE);
          first.close();
          cluster.waitForValue("further", 3);
        }
      }
    }
  }

  private String createKey() {
    return "attempt/" + attemptCount.incrementAndGet();
  }

  private void assertLastKeyIsUndefined(FactdClient client) {
    assertThat(client.lookup("attempt/" + attemptCount).getStatus())
        .isEqualTo(FACT_STATUS_NOT_FOUND);
  }
}
