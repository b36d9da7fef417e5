package dev.factd.cli.facts;

import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.DurationConverter;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.RepairWait;
import dev.factd.client.FactdClient;
import dev.factd.protocol.BucketRange;
import dev.factd.protocol.GetRolloutRequest;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.RolloutChange;
import dev.factd.protocol.RolloutState;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.server.http.ProtoJson;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code factd function} that start, follow and change a rollout. */
final class RolloutCommands {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  private RolloutCommands() {}

  abstract static class RolloutCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "FUNCTION", description = "The name of the function.")
    String function = "";

    WaitForRepairsRequest createWaitRequest(long revision) {
      WaitForRepairsRequest.Builder request =
          WaitForRepairsRequest.newBuilder().setRevision(revision);
      request.addKeysBuilder().setKind(KeyKind.KEY_KIND_FUNCTION).setKey(function);
      return request.build();
    }

    void printRollout(Rollout rollout) {
      printResult(RolloutFormat.formatRollout(rollout), () -> ProtoJson.toObject(rollout));
    }
  }

  abstract static class WaitingCommand extends RolloutCommand {
    @Option(
        names = "--wait",
        description = "Wait until the rollout reaches its percentage, or stops.")
    private boolean isWaiting;

    @Option(
        names = "--wait-timeout",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "How long to wait. The rollout goes on afterwards. Default: 1h.")
    private Duration timeout = Duration.ofHours(1);

    /**
     * A wait succeeds only for {@code version}, or with 0, for that of the present rollout.
     *
     * @param revision that of the command's own write, or 0
     */
    int followRollout(FactdClient client, int version, long revision) {
      Rollout rollout = client.getRollout(function);
      int expectedVersion = version == 0 ? rollout.getToVersion() : version;
      long startNanos = System.nanoTime();
      while (isWaiting && rollout.getState() == RolloutState.ROLLOUT_STATE_RUNNING) {
        Duration remaining = timeout.minusNanos(System.nanoTime() - startNanos);
        if (!remaining.isPositive() || rollout.getToVersion() != expectedVersion) {
          break;
        }
        printDiagnostic(
            RolloutFormat.formatState(rollout) + "; " + RolloutFormat.formatCounts(rollout));
        rollout =
            client.waitForRollout(
                function,
                remaining.compareTo(PROGRESS_INTERVAL) < 0 ? remaining : PROGRESS_INTERVAL);
      }
      printRollout(rollout);
      boolean isAtTarget =
          rollout.getState() == RolloutState.ROLLOUT_STATE_COMPLETE
              || rollout.getState() == RolloutState.ROLLOUT_STATE_AT_TARGET;
      if (!isWaiting) {
        return ExitStatus.OK;
      }
      if (!isAtTarget || rollout.getToVersion() != expectedVersion) {
        return ExitStatus.NOT_VALID;
      }
      // Only a rollout that set-version has completed has a detail. It has awaited no repair.
      return rollout.getDetail().isEmpty()
          ? ExitStatus.OK
          : waitForDeployment(client, revision, timeout.minusNanos(System.nanoTime() - startNanos));
    }

    private int waitForDeployment(FactdClient client, long revision, Duration remaining) {
      GetRolloutRequest.Builder request =
          GetRolloutRequest.newBuilder().setFunction(function).setIncludeRanges(true);
      long lastRevision =
          client.getRollout(request.build()).getRangesList().stream()
              .mapToLong(BucketRange::getRevision)
              .reduce(revision, Math::max);
      if (lastRevision == 0) {
        return ExitStatus.OK;
      }
      RepairProgress progress = client.waitForRepairs(createWaitRequest(lastRevision), remaining);
      printDiagnostic(RepairWait.formatResult(progress));
      return RepairWait.getExitStatus(progress);
    }
  }

  @Command(
      name = "rollout",
      description = "Move the function's facts to a version, a few at a time.")
  static final class StartCommand extends WaitingCommand {
    @Parameters(index = "1", paramLabel = "VERSION", description = "The new version, from 1.")
    private int version;

    @Option(
        names = "--percent",
        paramLabel = "N",
        description =
            "Move only this share of the facts, in steps of 0.1, and no less than has moved. Default: 100.")
    private double percent = 100;

    @Option(
        names = "--max-failed",
        paramLabel = "COUNT",
        description = "Pause when more facts and dependents than this newly fail. Default: 0.")
    private long maxFailedCount;

    @Option(names = "--force", description = "Start although no connected worker has the version.")
    private boolean isForced;

    @Override
    protected int execute(FactdClient client) {
      if (version < 1) {
        throw CommandException.createInvalidInput("VERSION must be at least 1, but is " + version);
      }
      if (maxFailedCount < 0) {
        throw CommandException.createInvalidInput(
            "--max-failed must not be negative, but is " + maxFailedCount);
      }
      WriteResponse response =
          client.changeRollout(
              RolloutChange.newBuilder()
                  .setFunction(function)
                  .setVersion(version)
                  .setPercent(percent)
                  .setMaxFailedCount(maxFailedCount)
                  .setRequireWorker(!isForced)
                  .build());
      return followRollout(client, version, response.getRevision());
    }
  }

  @Command(name = "status", description = "Show the function's last rollout, with sample values.")
  static final class StatusCommand extends WaitingCommand {
    @Override
    protected int execute(FactdClient client) {
      return followRollout(client, 0, 0);
    }
  }

  @Command(name = "pause", description = "Move no further fact of the function's rollout.")
  static final class PauseCommand extends RolloutCommand {
    @Override
    protected int execute(FactdClient client) {
      client.pauseRollout(function);
      printRollout(client.getRollout(function));
      return ExitStatus.OK;
    }
  }

  @Command(
      name = "resume",
      description = "Continue a paused rollout, and accept its failures so far.")
  static final class ResumeCommand extends WaitingCommand {
    @Override
    protected int execute(FactdClient client) {
      return followRollout(client, 0, client.resumeRollout(function).getRevision());
    }
  }

  @Command(name = "abort", description = "Return the moved facts to the previous version, at once.")
  static final class AbortCommand extends RolloutCommand {
    @Option(
        names = "--wait",
        description = "Then wait until those facts and their dependents are repaired or FAILED.")
    private boolean isWaiting;

    @Mixin private final RepairWait wait = new RepairWait();

    @Override
    protected int execute(FactdClient client) {
      WaitForRepairsRequest request =
          createWaitRequest(client.abortRollout(function).getRevision());
      printRollout(client.getRollout(function));
      if (!isWaiting) {
        return ExitStatus.OK;
      }
      RepairProgress progress = wait.waitForWrite(client, request, this::printDiagnostic);
      printResult(RepairWait.formatResult(progress), () -> ProtoJson.toObject(progress));
      return RepairWait.getExitStatus(progress);
    }
  }
}
