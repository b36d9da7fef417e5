package dev.factd.checker;

import static dev.factd.checker.Rule.P1_DURABILITY;
import static dev.factd.checker.Rule.P4_NOTICE;

import dev.factd.checker.history.Event.Deletion;
import dev.factd.checker.history.Event.Lookup;
import dev.factd.checker.history.Event.Status;
import dev.factd.checker.history.Times;
import java.util.List;

/** P1 and P4: a fact is absent exactly while it is deleted, and its notices say so. */
final class DeletionValidator implements Validator {
  @Override
  public void checkFact(FactHistory history) {
    history.lookups.forEach(lookup -> checkLookup(history, lookup));
    checkNotices(history);
  }

  private static void checkLookup(FactHistory history, Lookup lookup) {
    Deletion deletion = history.findLastDeletion(lookup);
    if (lookup.status() == Status.NOT_FOUND) {
      if (deletion == null || Times.isBefore(deletion.createEndNanos(), lookup.startNanos())) {
        history.report(P1_DURABILITY, "a defined fact was not found", lookup);
      }
    } else if (deletion != null
        && deletion.revision() <= history.getRequiredRevision(lookup)
        && Times.isBefore(lookup.endNanos(), deletion.createSendNanos())) {
      history.report(P1_DURABILITY, "a deleted fact was found", lookup, deletion);
    }
  }

  /** Compares each notice with the deletes since the revision of the previous one. */
  private static void checkNotices(FactHistory history) {
    Commit previous = null;
    for (Commit commit : history.commits.values()) {
      if (commit.notices.isEmpty()) {
        continue;
      }
      List<Deletion> deletions =
          listDeletions(
              history, previous == null ? 0 : previous.getRevision(), commit.getRevision());
      if (commit.isDelete()) {
        if (deletions.isEmpty()) {
          history.report(P4_NOTICE, "a delete was announced that no write caused", commit);
        }
      } else if (previous != null && !previous.isDelete()) {
        for (Deletion deletion : deletions) {
          history.report(P4_NOTICE, "a delete was not announced", deletion, previous, commit);
        }
      }
      previous = commit;
    }
  }

  private static List<Deletion> listDeletions(
      FactHistory history, long afterRevision, long lastRevision) {
    // Avoids a stream for each commit of a large history.
    if (history.deletions.isEmpty()) {
      return List.of();
    }
    return history.deletions.stream()
        .filter(each -> afterRevision < each.revision() && each.revision() <= lastRevision)
        .toList();
  }
}
