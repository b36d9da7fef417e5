package dev.factd.simulation.oracle;

import dev.factd.protocol.Definition;
import dev.factd.simulation.model.Catalog;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Computes facts from nothing but the evidence log at one revision. */
final class Recomputation {
  enum State {
    COMPUTED,
    /** The function threw, read a failed fact, or is part of a cycle. */
    FAILED,
    UNDEFINED,
    /** The function reads, directly or not, a fact without a definition. */
    PARKED,
    /** An input has several candidate values, because no client read its version. */
    AMBIGUOUS
  }

  /** The outcome for one fact. {@code closure} is that of rule 2. */
  static final class Evaluation {
    final Set<Key> directInputs = new LinkedHashSet<>();
    final Set<Key> closure = new LinkedHashSet<>();
    // A fact that is read during its own evaluation is part of a cycle.
    State state = State.FAILED;
    String function = "";
    int functionVersion;
    long value;

    @Override
    public String toString() {
      return state == State.COMPUTED ? "value " + value : state.name();
    }
  }

  private final EvidenceLog log;
  private final Catalog catalog;
  private final long revision;
  private final Predicate<String> isDefined;
  private final Map<String, Long> laterValues;
  private final Map<String, Evaluation> evaluations = new HashMap<>();

  Recomputation(EvidenceLog log, Catalog catalog, long revision, Predicate<String> isDefined) {
    this(log, catalog, revision, isDefined, Map.of());
  }

  /** {@code laterValues} replaces the values that evidence records have in {@code log}. */
  Recomputation(
      EvidenceLog log,
      Catalog catalog,
      long revision,
      Predicate<String> isDefined,
      Map<String, Long> laterValues) {
    this.laterValues = laterValues;
    this.log = log;
    this.catalog = catalog;
    this.revision = revision;
    this.isDefined = isDefined;
  }

  Evaluation evaluateFact(String factKey) {
    Evaluation known = evaluations.get(factKey);
    if (known != null) {
      return known;
    }
    Evaluation evaluation = new Evaluation();
    evaluations.put(factKey, evaluation);
    if (!isDefined.test(factKey)) {
      evaluation.state = State.UNDEFINED;
      return evaluation;
    }
    Program program = catalog.getProgram(getDefinition(factKey).getParameters());
    evaluation.function = program.function();
    Key bucket = Key.ofBucket(program.function(), factKey);
    evaluation.functionVersion = log.getFunctionVersion(bucket, revision);
    evaluation.closure.add(Key.ofFact(factKey));
    evaluation.closure.add(bucket);
    if (program.run(evaluation.functionVersion, key -> readInput(evaluation, key))
        instanceof Program.Returned returned) {
      evaluation.state = State.COMPUTED;
      evaluation.value = returned.value();
    }
    return evaluation;
  }

  Definition getDefinition(String factKey) {
    return Objects.requireNonNullElse(
        log.findRedefinition(factKey, revision), catalog.getInitialDefinition(factKey));
  }

  Set<Long> getCandidateValues(Key evidenceKey) {
    Long laterValue = laterValues.get(evidenceKey.name());
    return laterValue == null ? log.getCandidateValues(evidenceKey, revision) : Set.of(laterValue);
  }

  /** Returns null, and sets the state of {@code reader}, if the input has no value. */
  private @Nullable Long readInput(Evaluation reader, Key key) {
    reader.directInputs.add(key);
    if (key.isEvidence()) {
      reader.closure.add(key);
      Set<Long> candidates = getCandidateValues(key);
      if (candidates.size() == 1) {
        return candidates.iterator().next();
      }
      reader.state = State.AMBIGUOUS;
      return null;
    }
    Evaluation input = evaluateFact(key.name());
    if (input.state == State.COMPUTED) {
      reader.closure.addAll(input.closure);
      return input.value;
    }
    reader.state = input.state == State.UNDEFINED ? State.PARKED : input.state;
    return null;
  }
}
