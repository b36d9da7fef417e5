package dev.factd.systemtests.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.factd.cli.common.ExitStatus;
import dev.factd.launcher.LocalCluster;
import dev.factd.protocol.Release;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands against one cluster. Each test has its own keys. */
@Timeout(300)
class CommandsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static Worker worker;
  private static String endpoints;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = LocalCluster.builder(directory.resolve("cluster")).startAndWait(TIMEOUT);
    cluster.waitUntilBalanced(TIMEOUT);
    endpoints = String.join(",", cluster.getEndpoints());
    worker =
        Worker.builder(endpoints)
            .register("echo", context -> context.getParameters())
            .register("upgraded", context -> context.getParameters())
            .register(
                "read-fact", context -> context.readFact(context.getParameters().toStringUtf8()))
            .register(
                "read-evidence",
                context ->
                    context
                        .readEvidence(context.getParameters().toStringUtf8())
                        .orElseThrow(() -> new IllegalStateException("the record is absent")))
            .start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (LocalCluster _ = cluster) {
      worker.close();
    }
  }

  @Test
  void writesEvidenceAtomicallyAndConditionally() throws IOException {
    long revision =
        runOk("put e/a -1.5 e/b @two --if e/a=0 --json").parseJson().get("version").asLong();
    assertThat(run("put e/a 3 e/c 4 --if e/a=0").assertStatus(ExitStatus.CONFLICT).error())
        .contains("e/a did not have version 0");
    assertThat(run("get e/a e/b e/c").assertStatus(ExitStatus.NOT_FOUND).output().lines())
        .containsExactly(
            "e/a  version " + revision + "  -1.5",
            "e/b  version " + revision + "  @two",
            "e/c  NOT_FOUND");
    runOk("delete e/a --max-hold 0 --if e/a=" + revision);
    assertThat(run("get e/a --json").assertStatus(ExitStatus.NOT_FOUND).output())
        .isEqualTo("{\"key\":\"e/a\",\"version\":0}\n");
    runOk("hold set e/ 200ms");
    assertThat(run("hold set e/ 17s").assertStatus(ExitStatus.INVALID_INPUT).error())
        .contains("16000ms");
    runOk("hold remove e/");
  }

  @Test
  void listsTheReleaseOfEachNode() throws IOException {
    assertThat(runOk("node list").output().lines().skip(1))
        .hasSize(3)
        .allMatch(line -> line.strip().endsWith(Release.VERSION));
    assertThat(runOk("node list --json").parseJson().at("/releases/2").asText())
        .isEqualTo(Release.VERSION);
  }

  @Test
  void neverPrintsControlCharactersOrBinaryValuesAsText() throws IOException {
    runOk("put c/escape \u001b[2J");
    assertThat(runOk("get c/escape").output()).endsWith("\"\\u001B[2J\"\n");
    assertThat(runOk("subscription create \u001b[2J --prefix none").output())
        .doesNotContain("\u001b");
    runOk("subscription delete \u001b[2J");
    runOk("put c/escape \u009b2J");
    assertThat(runOk("get c/escape").output()).endsWith("\"\\u009B2J\"\n");
    runOk("put c/binary --value-file " + Files.write(directory.resolve("value"), new byte[] {-1}));
    assertThat(runOk("get c/binary --json").parseJson().get("value_base64").asText())
        .isEqualTo("/w==");
  }

  @Test
  void namesTheFileThatCannotBeUsed() throws IOException {
    assertThat(
            run("put a --value-file " + directory).assertStatus(ExitStatus.INVALID_INPUT).error())
        .contains("--value-file must name a file");
    assertThat(
            run("export evidence --output " + directory.resolve("absent/a.csv"))
                .assertStatus(ExitStatus.INVALID_INPUT)
                .error())
        .contains("absent: no such file or directory");
    Path file = Files.createFile(directory.resolve("regular"));
    assertThat(
            CommandResult.runFactd("cluster", "start", "--base-port=0", "--directory=" + file)
                .error())
        .contains("regular: a file with this name exists");
  }

  @Test
  void managesTheLifeCycleOfAFact() throws IOException {
    runOk("define f/a echo one");
    assertThat(runOk("define f/a echo one").output()).startsWith("already defined");
    run("define f/a echo two").assertStatus(ExitStatus.CONFLICT);
    assertThat(waitForFact("f/a").get("value").asText()).isEqualTo("one");

    runOk("redefine f/a echo two");
    JsonNode redefined = waitForFact("f/a");
    assertThat(redefined.get("value").asText()).isEqualTo("two");
    runOk("invalidate f/a");
    assertThat(waitForFact("f/a").get("version").asLong())
        .isGreaterThan(redefined.get("version").asLong());

    runOk("delete --fact f/a");
    assertThat(run("lookup f/a --wait 10m").assertStatus(ExitStatus.INVALID_INPUT).error())
        .contains("--wait must be at most 300s");
    run("lookup f/a").assertStatus(ExitStatus.NOT_FOUND);
    run("explain f/a").assertStatus(ExitStatus.NOT_FOUND);
  }

  @Test
  void definesOnReadOnlyUnderAnEnabledPrefix() {
    String lookup = "lookup --wait 60s --define echo --parameters ";
    assertThat(run(lookup + "one n/a").assertStatus(ExitStatus.NOT_FOUND).output())
        .contains("define on read is not enabled");
    runOk("define-on-read enable n/");
    assertThat(runOk("define-on-read list").output()).isEqualTo("n/*\n");
    assertThat(runOk(lookup + "one n/a").output()).endsWith("  one\n");

    runOk("define-on-read disable n/");

    assertThat(runOk(lookup + "two n/a").output()).endsWith("  one\n");
    run(lookup + "two n/b").assertStatus(ExitStatus.NOT_FOUND);
  }

  @Test
  void deletesByPrefix() {
    runOk("put p/a 1 p/b 2 p-other 3");
    runOk("define p/a echo one");
    runOk("delete --prefix p/ --dry-run");
    runOk("get p/a p/b");

    runOk("delete --prefix p/");

    assertThat(run("get p/a p/b").output().lines())
        .hasSize(2)
        .allMatch(line -> line.endsWith("NOT_FOUND"));
    runOk("get p-other");
    runOk("explain p/a");
    runOk("delete --fact --prefix p/");
    run("lookup p/a").assertStatus(ExitStatus.NOT_FOUND);
  }

  @Test
  void namesAMissingWorkerVersion() throws IOException {
    runOk("define u/a upgraded old");
    waitForFact("u/a");
    runOk("function set-version upgraded 2 --force");
    JsonNode stale =
        run("lookup u/a --stale-value --json").assertStatus(ExitStatus.NOT_VALID).parseJson();
    assertThat(stale.has("value")).isFalse();
    assertThat(stale.get("stale_value").asText()).isEqualTo("old");
    assertThat(run("lookup u/a --max-stale-age 1d").output()).contains("outdated for", "old");
    waitForOutput("explain u/a", "by function version 1", "outdated for at most");
    assertThat(run("lookup u/a --max-stale-age 1ms").output()).doesNotContain("old");
    waitForOutput("function list", "upgraded", "read-evidence");
    waitForOutput("worker list", "upgraded");
    waitForOutput("status", "No worker has version 2 of function upgraded");
    waitForOutput("explain u/a", "stale because of:\n  function upgraded", "repair: NO_WORKER");
    run("function rollout upgraded 2 --force --wait --wait-timeout 200ms")
        .assertStatus(ExitStatus.NOT_VALID);
  }

  @Test
  void namesUndefinedInputsAndFailures() throws IOException {
    runOk("define w/outer read-fact w/inner");
    waitForOutput("status", "wait for an undefined input fact: 1");
    waitForOutput("explain w/outer", "repair: INPUT_UNDEFINED", "waits for:\n  w/inner");
    runOk("define w/inner read-evidence w/source");
    waitForOutput("lookup w/inner", "FAILED", "the record is absent");
    runOk("put w/source 7");
    waitForOutput("lookup w/outer", "VALID", "  7\n");
    assertThat(runOk("lookup --consistent --json w/outer").parseJson().get("revision").asLong())
        .isGreaterThanOrEqualTo(runOk("get --json w/source").parseJson().get("version").asLong());
    waitForOutput("lookup --consistent w/inner w/outer", "w/inner  VALID", "  7  at revision ");
    waitForOutput("explain w/outer", "direct inputs:\n  fact w/inner", "evidence w/source");
  }

  @Test
  void durableSubscriptionKeepsNotices() throws IOException {
    runOk("subscription create billing --prefix s/");
    run("subscription create billing --prefix t/").assertStatus(ExitStatus.CONFLICT);
    runOk("define s/a echo one");
    long version = waitForFact("s/a").get("version").asLong();
    JsonNode notice = runOk("watch --subscription billing --count 1 --json").parseJson();
    assertThat(notice.get("key").asText()).isEqualTo("s/a");
    assertThat(notice.get("version").asLong()).isEqualTo(version);
    waitForOutput("subscription list", "billing");
    runOk("subscription delete billing");
    run("watch --subscription billing").assertStatus(ExitStatus.NOT_FOUND);
  }

  @Test
  void watchFromCurrentStateUsesTheStoredPrefix() throws IOException {
    runOk("subscription create mirror --prefix m/");
    runOk("define m/a echo one");
    waitForFact("m/a");
    assertThat(runOk("watch --subscription mirror --from-current-state --count 1").output())
        .matches("m/a  VALID.*\nm/a  changed.*\n");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void watchFromCurrentStateCreatesNoDurableSubscription() {
    run("watch --subscription mistyped --from-current-state").assertStatus(ExitStatus.NOT_FOUND);
  }

  @Test
  void watchDeletesItsTemporarySubscription() throws IOException {
    runOk("define t/a echo one");
    waitForFact("t/a");
    CompletableFuture<CommandResult> watch =
        CompletableFuture.supplyAsync(
            () -> runOk("watch --prefix t/ --from-current-state --count 1"),
            Thread.ofPlatform().daemon()::start);
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              runOk("invalidate t/a");
              waitForFact("t/a");
              return watch.isDone();
            });
    assertThat(watch.join().output()).containsPattern("^t/a  (VALID|STALE).*\nt/a  (un)?changed");
    assertThat(runOk("subscription list").output()).doesNotContain("temporary/");
  }

  @Test
  void importResumesWithoutRewritingAndRoundTripsThroughExport() throws IOException {
    List<String> lines =
        IntStream.range(0, 9000)
            .mapToObj("{\"key\":\"i/%1$s\",\"value\":\"%1$s\"}"::formatted)
            .toList();
    Path file = directory.resolve("evidence.jsonl");
    runOk("import " + Files.write(file, lines.subList(0, 2500)));
    String firstRecord = runOk("get i/0").output();
    assertThat(runOk("import " + Files.write(file, lines)).output())
        .contains("6,500 written, 2,500 unchanged");
    assertThat(runOk("get i/0").output()).isEqualTo(firstRecord);

    runOk("export evidence --prefix i/ --output " + file);
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(Files.readAllLines(file).stream().sorted().toList())
        .isEqualTo(lines.stream().sorted().toList());
  }

  @Test
  void importMakesAnExpiringRecordWithTheSameValuePermanent() throws IOException {
    runOk("put pegged/rate 7.8 --ttl 10m");
    Path file = Files.writeString(directory.resolve("pegged.csv"), "key,value\npegged/rate,7.8\n");

    assertThat(runOk("import " + file).output()).contains("1 written");

    // An export omits the records that expire.
    runOk("export evidence --prefix pegged/ --output " + file);
    assertThat(file).content().contains("pegged/rate");
  }

  @Test
  void importReplacesStoredValuesThatExceedOneResponse() throws IOException {
    Path value = Files.write(directory.resolve("large"), new byte[1 << 20]);
    StringBuilder text = new StringBuilder("key,value\n");
    for (int i = 0; i < 70; i++) {
      runOk("put l/" + i + " --value-file " + value);
      text.append("l/" + i + ",small\n");
    }
    assertThat(runOk("import " + Files.writeString(directory.resolve("small.csv"), text)).output())
        .contains("70 written");
  }

  @Test
  void exportRefusesTheExtensionOfASpreadsheet() {
    Path file = directory.resolve("evidence.XLSX");

    assertThat(
            run("export evidence --output " + file).assertStatus(ExitStatus.INVALID_INPUT).error())
        .contains("names a spreadsheet");
    assertThat(file).doesNotExist();
  }

  @Test
  void sourceWaitNamesAnUnknownSourceBeforeItsTimeout() {
    assertThat(
            CommandResult.runFactd(
                    "source",
                    "wait",
                    "misspelled",
                    "0/1",
                    "--timeout=5s",
                    "--endpoints=" + endpoints)
                .assertStatus(ExitStatus.FAILURE)
                .error())
        .startsWith("Waiting for the first start of a source named 'misspelled'");
  }

  @Test
  void exportOmitsRecordsThatExpire() throws IOException {
    runOk("put expiring/a 1");
    runOk("put expiring/b 2 --ttl 1h");
    Path file = directory.resolve("permanent.jsonl");

    assertThat(runOk("export evidence --prefix expiring/ --output " + file).error())
        .contains("they have a time to live: 1");

    assertThat(Files.readAllLines(file))
        .containsExactly("{\"key\":\"expiring/a\",\"value\":\"1\"}");
  }

  @Test
  void exportHasTheHintsOfADefinition() throws IOException {
    runOk("define h/a unregistered --evidence-hint rate --fact-hint cost");
    Path file = directory.resolve("hints.jsonl");
    runOk("export definitions --prefix h/ --output " + file);
    assertThat(file)
        .content()
        .contains("\"evidence_hints\":[\"rate\"]", "\"fact_hints\":[\"cost\"]");
    runOk("delete h/a --fact");
  }

  @Test
  void importWritesNothingIfARowIsBad() throws IOException {
    Path file = Files.writeString(directory.resolve("bad.csv"), "key,value\nb/a,1\n,2\n");
    assertThat(run("import " + file).assertStatus(ExitStatus.INVALID_INPUT).error())
        .contains("line 3: key is empty");
    run("get b/a").assertStatus(ExitStatus.NOT_FOUND);
  }

  @Test
  void importReplacesDefinitionsOnlyOnRequest() throws IOException {
    runOk("define d/a echo old");
    Path file =
        Files.writeString(
            directory.resolve("facts.csv"), "key;function;parameters\nd/a;echo;new\nd/b;echo;b\n");
    assertThat(run("import " + file).assertStatus(ExitStatus.CONFLICT).error())
        .contains("line 2: d/a");
    runOk("import --redefine " + file);
    assertThat(waitForFact("d/a").get("value").asText()).isEqualTo("new");
    runOk("export definitions --prefix d/ --output " + file);
    assertThat(runOk("import " + file).output()).contains("0 written, 2 unchanged");
  }

  private static JsonNode waitForFact(String key) throws IOException {
    return runOk("lookup --json --wait 2m " + key).parseJson();
  }

  private static void waitForOutput(String command, String... expectedTexts) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(run(command).output()).contains(expectedTexts));
  }

  private static CommandResult runOk(String command) {
    return run(command).assertStatus(ExitStatus.OK);
  }

  private static CommandResult run(String command) {
    return CommandResult.runFactd((command + " --timeout 1m --endpoints " + endpoints).split(" "));
  }
}
