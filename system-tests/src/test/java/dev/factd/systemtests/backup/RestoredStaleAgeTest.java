package dev.factd.systemtests.backup;

import static dev.factd.systemtests.backup.Backups.createBackup;
import static dev.factd.systemtests.backup.Backups.createOptions;
import static dev.factd.systemtests.backup.Backups.defineFacts;
import static dev.factd.systemtests.backup.Backups.restoreCluster;
import static dev.factd.systemtests.backup.Backups.startCluster;
import static dev.factd.systemtests.backup.Backups.toBytes;
import static dev.factd.systemtests.backup.Backups.waitUntilValid;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.PortReservation;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stale age of a restored value covers the writes that the backup lacks. */
class RestoredStaleAgeTest {
  @TempDir private Path directory;
  @AutoClose private final PortReservation ports = PortReservation.reserveAny(3);

  RestoredStaleAgeTest() throws IOException {}

  @Test
  void ageCountsFromBeforeAWriteThatTheRestoreHasLost() throws Exception {
    Path backup = directory.resolve("backup");
    Stopwatch sinceLostWrite;
    try (LocalCluster original =
            startCluster(
                LocalCluster.builder(directory.resolve("original"))
                    .setBasePort(ports.getBasePort()));
        FactdClient client = FactdClient.connect(createOptions(original));
        Worker _ =
            Worker.builder(createOptions(original))
                .register("copy", context -> context.readEvidence("rate").orElseThrow())
                .start()) {
      client.put("rate", toBytes("saved"));
      defineFacts(client, List.of("quote"), "copy");
      waitUntilValid(client, List.of("quote"));
      createBackup(original, backup);
      client.put("rate", toBytes("lost"));
      sinceLostWrite = Stopwatch.createStarted();
    }

    try (LocalCluster restored =
            restoreCluster(backup, directory.resolve("restored"), ports.getBasePort(), 3);
        FactdClient client = FactdClient.connect(createOptions(restored))) {
      client.put("rate", toBytes("lost"));
      long minAgeMillis = sinceLostWrite.elapsed().toMillis();

      LookupResult result =
          client.lookup("quote", LookupOptions.DEFAULT.withStaleValue(Duration.ofHours(1)));

      assertThat(result.getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);
      assertThat(result.getStaleAgeMs()).isGreaterThanOrEqualTo(minAgeMillis);
    }
  }
}
