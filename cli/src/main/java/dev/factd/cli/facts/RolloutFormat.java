package dev.factd.cli.facts;

import dev.factd.cli.common.Text;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.RolloutState;
import dev.factd.protocol.ValueSample;
import dev.factd.server.http.ProtoJson;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Formats rollouts for a terminal. */
final class RolloutFormat {
  private RolloutFormat() {}

  static String formatState(Rollout rollout) {
    DecimalFormat percent = new DecimalFormat("0.#", DecimalFormatSymbols.getInstance(Locale.ROOT));
    return "%s -> %s %s, %s%% of %s%% moved%s"
        .formatted(
            rollout.getFromVersion(),
            rollout.getToVersion(),
            ProtoJson.formatEnum(rollout.getState().getValueDescriptor()),
            percent.format(rollout.getMovedPercent()),
            percent.format(rollout.getTargetPercent()),
            rollout.getDetail().isEmpty() ? "" : " (" + rollout.getDetail() + ")");
  }

  static String formatCounts(Rollout rollout) {
    return "%s facts moved: %s changed, %s unchanged, %s failed, %s stale"
        .formatted(
            Text.formatCount(rollout.getMovedCount()),
            Text.formatCount(rollout.getChangedCount()),
            Text.formatCount(rollout.getUnchangedCount()),
            Text.formatCount(rollout.getFailedCount()),
            Text.formatCount(rollout.getStaleCount()));
  }

  static String formatRollout(Rollout rollout) {
    String function = Text.escapeControls(rollout.getFunction());
    if (rollout.getState() == RolloutState.ROLLOUT_STATE_NONE) {
      return function + " has no rollout";
    }
    String text = function + " " + formatState(rollout) + "\n" + formatCounts(rollout);
    if (rollout.getSamplesCount() == 0) {
      return text;
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("SAMPLE", "OLD VALUE", "NEW VALUE"));
    for (ValueSample sample : rollout.getSamplesList()) {
      rows.add(
          List.of(
              sample.getKey(),
              Text.formatBytes(sample.getOldValue()),
              Text.formatBytes(sample.getNewValue())));
    }
    return text + "\n\n" + Text.formatTable(rows);
  }
}
