package dev.factd.transport;

import dev.factd.transport.incarnation.Announcement;
import dev.factd.transport.incarnation.Incarnation;
import java.util.Map;

/** Keeps the fences of replaced processes across a restart. Methods may block. */
public interface IncarnationStore {
  /** For a transport without a data directory. Each start then has an empty disk. */
  IncarnationStore NONE =
      new IncarnationStore() {
        @Override
        public Map<Integer, Incarnation> getLoadedIncarnations() {
          return Map.of();
        }

        @Override
        public void writeState(Announcement state) {}
      };

  Map<Integer, Incarnation> getLoadedIncarnations();

  /** Returns only if {@code state} is durable. */
  void writeState(Announcement state);
}
