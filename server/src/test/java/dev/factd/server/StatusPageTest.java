package dev.factd.server;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.protocol.Change;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.RolloutChange;
import dev.factd.protocol.WriteRequest;
import dev.factd.worker.Worker;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.logging.Level;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Uses the page of a secured cluster in Chromium. Without Chromium on PATH, it is skipped. */
@Timeout(240)
final class StatusPageTest {
  private static final String MARKUP_KEY = "broken/<img src=x> #1";

  @TempDir Path directory;
  private final CountDownLatch stormEnd = new CountDownLatch(1);
  private ChromeDriver browser;

  @Test
  void showsTheClusterToAReader() throws Exception {
    browser = startBrowser();
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.enableSecurity();
      cluster.startAllNodes();
      try (FactdClient client =
              FactdClient.connect(
                  cluster.createClientOptions().withToken(cluster.readToken("admin")));
          Worker _ = startWorker(cluster)) {
        try {
          createStorm(client);
          browser.get("https://127.0.0.1:" + cluster.getHttpPort(0) + "/");
          waitForText("summary", "requires a token");
          browser.findElement(By.id("token")).sendKeys(cluster.readToken("reader"), Keys.ENTER);
          checkSections();
          checkIsReadOnly(cluster.readToken("admin"));

          cluster.getProcess(2).kill();
          waitForText("problems", "node 2 did not answer");
          cluster.getProcess(0).kill();
          waitForText("error", "Cannot read the status");
        } finally {
          stormEnd.countDown();
        }
      }
    } finally {
      browser.quit();
    }
  }

  private void checkSections() {
    waitForText("nodes", "0 127.0.0.1:", "1 127.0.0.1:", "2 127.0.0.1:", "leader");
    waitForText("storms", "evidence rate/EUR", " 300");
    waitForText("workers", "pricing-1 broken 1, quote 1");
    waitForText("rollouts", "idle 1 → 2");
    waitForText("subscriptions", "audit quote/ ");
    waitForText(
        "problems", "Prefix cost/ is guarded for a load", "Function broken has FAILED facts: 1");
    waitForText("valid-chart", "% at ");
    waitForText("backlog-chart", "301 at ");
    waitForText("failures", "<b>no price</b>", MARKUP_KEY);
    browser.findElement(By.linkText(MARKUP_KEY)).click();
    waitForText("explanation", MARKUP_KEY, "FAILED");
    browser.findElement(By.id("explain-key")).clear();
    browser.findElement(By.id("explain-key")).sendKeys("quote/7", Keys.ENTER);
    waitForText("explanation", "STALE", "Changed input", "evidence rate/EUR");

    assertThat(browser.findElements(By.cssSelector("img, b"))).isEmpty();
    assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
        .filteredOn(entry -> entry.getLevel().equals(Level.SEVERE))
        .map(LogEntry::getMessage)
        .as("errors of scripts or of the content security policy")
        .allMatch(message -> message.contains("the server responded with a status of"));
  }

  private void checkIsReadOnly(String adminToken) {
    assertThat(
            browser.executeScript(
                """
                return fetch('/v1/evidence/forged', {
                  method: 'PUT', body: '1', headers: {Authorization: 'Bearer ' + arguments[0]}
                }).then((response) => response.status)
                """,
                adminToken))
        .isEqualTo(403L);
  }

  private Worker startWorker(TestCluster cluster) throws Exception {
    return Worker.builder(cluster.createClientOptions().withToken(cluster.readToken("worker")))
        .name("pricing-1")
        .slots(8)
        .register(
            "broken",
            _ -> {
              throw new IllegalStateException("<b>no price</b>");
            })
        .register(
            "quote",
            context -> {
              if (context.readEvidence("rate/EUR").isPresent()) {
                stormEnd.await();
              }
              return copyFromUtf8("1");
            })
        .start();
  }

  private static void createStorm(FactdClient client) {
    client.subscribe("audit", "quote/");
    List<String> keys = IntStream.range(0, 300).mapToObj(index -> "quote/" + index).toList();
    client.defineAll(
        keys.stream()
            .map(key -> Definition.newBuilder().setKey(key).setFunction("quote").build())
            .toList());
    client.define(Definition.newBuilder().setKey(MARKUP_KEY).setFunction("broken").build());
    client.lookupAll(keys, LookupOptions.waitFor(Duration.ofMinutes(1)));
    TestCluster.createWait()
        .until(() -> client.lookup(MARKUP_KEY).getStatus() == FactStatus.FACT_STATUS_FAILED);
    client.putAll(
        Map.of("rate/EUR", copyFromUtf8("2"), "factd/guard/cost/", copyFromUtf8("a load")));
    client.write(
        WriteRequest.newBuilder()
            .addChanges(
                Change.newBuilder()
                    .setChangeRollout(RolloutChange.newBuilder().setFunction("idle").setVersion(2)))
            .build());
  }

  private void waitForText(String id, String... expectedParts) {
    TestCluster.createWait()
        .untilAsserted(
            () ->
                assertThat(browser.findElement(By.id(id)).getText())
                    .as(id)
                    .contains(expectedParts));
  }

  private ChromeDriver startBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--window-size=1400,1500",
                "--user-data-dir=" + directory.resolve("browser"));
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium does not start as root with its sandbox.
    }
    // The cluster's authority is new in each run.
    options.setAcceptInsecureCerts(true);
    return new ChromeDriver(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findProgram("chromedriver"))
            .build(),
        options);
  }

  private static File findProgram(String name) {
    List<Path> paths =
        Splitter.on(File.pathSeparatorChar)
            .splitToStream(System.getenv("PATH"))
            .map(pathDirectory -> Path.of(pathDirectory, name))
            .filter(Files::isExecutable)
            .toList();
    assumeTrue(!paths.isEmpty(), name + " is not on PATH");
    return paths.getFirst().toFile();
  }
}
