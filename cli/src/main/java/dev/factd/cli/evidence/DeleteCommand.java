package dev.factd.cli.evidence;

import dev.factd.cli.common.WriteCommand;
import dev.factd.protocol.Change;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "delete", description = "Delete evidence records or facts, atomically.")
public final class DeleteCommand extends WriteCommand {
  @Parameters(arity = "1..*", paramLabel = "KEY", description = "The keys to delete.")
  private List<String> keys = new ArrayList<>();

  @Option(names = "--fact", description = "The keys name facts, not evidence records.")
  private boolean isFact;

  @Override
  protected List<Change> createChanges() {
    return keys.stream().map(this::createDelete).toList();
  }

  private Change createDelete(String key) {
    Change.Builder change = Change.newBuilder();
    return (isFact ? change.setDeleteFact(key) : change.setDeleteEvidence(key)).build();
  }
}
