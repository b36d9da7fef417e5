package dev.factd.cli.evidence;

import com.google.common.collect.Iterators;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.Text;
import dev.factd.cli.common.WriteCommand;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Change;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "delete", description = "Delete evidence records or facts.")
public final class DeleteCommand extends WriteCommand {
  @Parameters(arity = "0..*", paramLabel = "KEY", description = "The keys to delete, atomically.")
  private List<String> keys = new ArrayList<>();

  @Option(names = "--fact", description = "The keys name facts, not evidence records.")
  private boolean isFact;

  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      description = "Delete every key with this prefix, in batches, which is not atomic.")
  private @Nullable String prefix;

  @Option(names = "--dry-run", description = "With --prefix: count the keys, and delete none.")
  private boolean isDryRun;

  @Override
  protected int execute(FactdClient client) throws IOException {
    if ((prefix == null) == keys.isEmpty()) {
      throw CommandException.createInvalidInput("Give either keys or --prefix");
    }
    if (prefix == null && isDryRun) {
      throw CommandException.createInvalidInput("--dry-run requires --prefix");
    }
    return prefix == null ? super.execute(client) : deletePrefix(client, prefix);
  }

  private int deletePrefix(FactdClient client, String keyPrefix) {
    // An unset shell variable must not delete everything.
    if (keyPrefix.isEmpty()) {
      throw CommandException.createInvalidInput("--prefix must not be empty");
    }
    if (hasWriteOptions()) {
      throw CommandException.createInvalidInput("--prefix excludes --if, --max-hold and --wait");
    }
    long count = isDryRun ? countKeys(client, keyPrefix) : deleteKeys(client, keyPrefix);
    printResult(
        (isDryRun ? "would delete " : "deleted ")
            + Text.formatCount(count)
            + (isFact ? " facts" : " records"),
        () -> Map.of(isDryRun ? "matching_count" : "deleted_count", count));
    return ExitStatus.OK;
  }

  private long countKeys(FactdClient client, String keyPrefix) {
    return Iterators.size(isFact ? client.scanFacts(keyPrefix) : client.scanEvidence(keyPrefix));
  }

  private long deleteKeys(FactdClient client, String keyPrefix) {
    return isFact ? client.deleteFactsByPrefix(keyPrefix) : client.deleteByPrefix(keyPrefix);
  }

  @Override
  protected List<Change> createChanges() {
    return keys.stream().map(this::createDelete).toList();
  }

  private Change createDelete(String key) {
    Change.Builder change = Change.newBuilder();
    return (isFact ? change.setDeleteFact(key) : change.setDeleteEvidence(key)).build();
  }
}
