package dev.factd.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import dev.factd.core.fact.ShardBackup;
import dev.factd.server.config.NodeInfoConverter;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Release 0.4.0 wrote the backup after a recovery, a split and another recovery. The token terms of
 * shard 1 are therefore the sum of two clock values.
 */
class StoredBackupTest {
  private BackupDirectory backup;
  private BackupDirectory.Contents contents;
  private Instant creationTime;

  @BeforeEach
  void readBackup() throws Exception {
    backup =
        new BackupDirectory(
            Path.of(Resources.getResource(StoredBackupTest.class, "release-0.4.0").toURI()));
    contents = backup.readContents();
    creationTime = contents.summary().creationTime();
  }

  @Test
  void backupIsRestoredAndItsTokensIncrease(@TempDir Path directory) throws IOException {
    Restorer restorer =
        new Restorer(directory, List.of(new NodeInfoConverter().convert("0=a:7400:7500")), null)
            .skipProbe();

    Restorer.Result result = restorer.restoreBackup(backup, creationTime.plus(1, ChronoUnit.HOURS));

    assertThat(result.backup().factCount()).isEqualTo(10);
    long base = result.baseVersion();
    ShardBackup shard = backup.readShard(contents.manifest(), 1);
    long storedTerm = shard.getFact(shard.collectHashes().getLong(0)).getTokenTerm();
    shard.prepareRestore(base, LongSet.of(), Set.of());
    assertThat(storedTerm)
        .isGreaterThan(base)
        .isLessThan(base + shard.getSplitState().termOffset());
  }

  @Test
  void verificationRefusesAClockThatARestoreRefuses() {
    assertThatThrownBy(() -> backup.verifyBackup(creationTime.minusSeconds(1)))
        .hasMessageContaining("is behind the backup");
  }
}
