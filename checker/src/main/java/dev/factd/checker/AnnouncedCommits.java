package dev.factd.checker;

import dev.factd.checker.history.Event;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The commits that notices announced, for one range of facts. It is all that a checker needs to
 * know of another partition. Immutable.
 *
 * @param ends for each fact, the index after its last commit
 * @param versions ascending within each fact
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record AnnouncedCommits(int firstFact, int[] ends, long[] versions, long[] revisions) {
  static AnnouncedCommits readRange(EventIndex index, int firstFact, int endFact) {
    int[] ends = new int[endFact - firstFact];
    LongStream.Builder versions = LongStream.builder();
    LongStream.Builder revisions = LongStream.builder();
    int commitCount = 0;
    for (int fact = firstFact; fact < endFact; fact++) {
      List<Event.Notice> notices = index.readNotices(fact);
      notices.sort(Comparator.comparingLong(Event.Notice::version));
      for (int i = 0; i < notices.size(); i++) {
        Event.Notice notice = notices.get(i);
        if (i == 0 || notices.get(i - 1).version() != notice.version()) {
          versions.add(notice.version());
          revisions.add(notice.revision());
          commitCount++;
        }
      }
      ends[fact - firstFact] = commitCount;
    }
    return new AnnouncedCommits(
        firstFact, ends, versions.build().toArray(), revisions.build().toArray());
  }

  /** Returns the revision in the notice of a commit, or -1 if no notice arrived. */
  long findRevision(int fact, long version) {
    int start = fact == firstFact ? 0 : ends[fact - firstFact - 1];
    int position = Arrays.binarySearch(versions, start, ends[fact - firstFact], version);
    return position < 0 ? -1 : revisions[position];
  }
}
