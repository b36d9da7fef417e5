package dev.factd.simulation.model;

import static dev.factd.simulation.runtime.Scheduler.MICROSECOND;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import dev.factd.protocol.Definition;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Draws a dependency graph, and further definitions for its facts. */
public final class RandomGraph {
  public static final List<String> FUNCTIONS = List.of("price", "tax", "total");
  public static final List<String> FACT_PREFIXES = List.of("a/", "b/", "{tag}c/");

  /** Programs fail on this evidence value, and writers draw values below twice this. */
  public static final int FAILURE_VALUE = 3;

  /** The form of the graph. */
  public enum Shape {
    /** At most 4 facts, so that operations often collide. */
    TINY,
    MIXED,
    /** Closures have more than 64 evidence records. */
    WIDE,
    /** Each fact reads its predecessor. */
    DEEP,
    /** Hundreds of facts, which exceed a small window of tasks. */
    MEDIUM,
    /** Thousands of facts, so that queues, batches and windows reach their limits. */
    LARGE
  }

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Catalog catalog;
  private final Shape shape;
  private final List<String> evidenceKeys;
  private final List<String> factKeys;
  private final double cycleProbability;
  private final double failureProbability;
  private final long maxComputeNanos;

  /** Adds the initial definitions to {@code catalog}. */
  public RandomGraph(Scheduler scheduler, Catalog catalog, Shape shape) {
    this.scheduler = scheduler;
    this.random = scheduler.getRandom();
    this.catalog = catalog;
    this.shape = shape;
    int evidenceCount =
        switch (shape) {
          case TINY -> random.nextInt(1, 4);
          case MIXED, DEEP, MEDIUM, LARGE -> random.nextInt(3, 16);
          case WIDE -> random.nextInt(80, 140);
        };
    int factCount =
        switch (shape) {
          case TINY -> random.nextInt(1, 5);
          case MIXED -> random.nextInt(5, 30);
          case WIDE -> random.nextInt(4, 12);
          case DEEP -> random.nextInt(15, 45);
          case MEDIUM -> random.nextInt(100, 500);
          case LARGE -> random.nextInt(1_000, 6_000);
        };
    evidenceKeys = IntStream.range(0, evidenceCount).mapToObj(index -> "e" + index).toList();
    factKeys =
        IntStream.range(0, factCount)
            .mapToObj(index -> scheduler.drawElement(FACT_PREFIXES) + index)
            .toList();
    // In a large graph, nearly every fact would otherwise depend on a cycle or a failure.
    double defectScale = shape == Shape.LARGE ? 0.01 : 1;
    // The facts of a cycle keep their tasks, so they must fit into the window.
    double cycleScale = shape == Shape.MEDIUM ? 0.1 : defectScale;
    cycleProbability = cycleScale * scheduler.drawElement(List.of(0.0, 0.0, 0.05, 0.3));
    failureProbability = defectScale * scheduler.drawElement(List.of(0.0, 0.0, 0.1));
    maxComputeNanos = scheduler.drawElement(List.of(2L, 20L, 20L, 400L)) * MILLISECOND;
    factKeys.forEach(key -> catalog.addInitialDefinition(drawDefinition(key)));
  }

  public Shape getShape() {
    return shape;
  }

  public List<String> getEvidenceKeys() {
    return evidenceKeys;
  }

  /** Draws an evidence key, with a strong bias toward the first keys. */
  public String drawEvidenceKey() {
    return evidenceKeys.get((int) scheduler.drawLogUniform(1, evidenceKeys.size() + 1L) - 1);
  }

  public String drawFactKey() {
    return scheduler.drawElement(factKeys);
  }

  public Definition drawDefinition(String factKey) {
    int factIndex = factKeys.indexOf(factKey);
    List<Program.Step> steps = new ArrayList<>();
    if (shape == Shape.WIDE && (factIndex == 0 || scheduler.drawBoolean(0.3))) {
      int readCount = random.nextInt(factIndex == 0 ? 65 : 30, 80);
      int offset = random.nextInt(evidenceKeys.size() - readCount);
      for (String key : evidenceKeys.subList(offset, offset + readCount)) {
        steps.add(new Program.Read(Key.ofEvidence(key)));
      }
    }
    if (shape == Shape.DEEP && factIndex > 0) {
      steps.add(new Program.Read(Key.ofFact(factKeys.get(factIndex - 1))));
    }
    for (int count = random.nextInt(shape == Shape.DEEP ? 2 : 5); count > 0; count--) {
      steps.add(random.nextInt(steps.size() + 1), drawStep(factIndex));
    }
    Program program =
        new Program(
            scheduler.drawElement(FUNCTIONS),
            steps,
            scheduler.drawBoolean(0.3) ? 2 : Integer.MAX_VALUE,
            drawComputeNanos());
    List<Key> hints = new ArrayList<>();
    if (scheduler.drawBoolean(0.4)) {
      steps.stream().map(Program.Step::key).distinct().forEach(hints::add);
    } else if (scheduler.drawBoolean(0.2)) {
      hints.add(drawInput(factIndex, cycleProbability));
    }
    Definition definition = catalog.createDefinition(factKey, program, hints);
    scheduler.trace(
        () ->
            "program %s of %s: %s hints=%s"
                .formatted(definition.getParameters().toStringUtf8(), factKey, program, hints));
    return definition;
  }

  /** A large graph has few slow facts, so that one slot can repair it within a step's timeout. */
  private long drawComputeNanos() {
    boolean mayBeSlow =
        (shape != Shape.MEDIUM && shape != Shape.LARGE) || scheduler.drawBoolean(0.02);
    return scheduler.drawLogUniform(
        100 * MICROSECOND, mayBeSlow ? maxComputeNanos : 2 * MILLISECOND);
  }

  private Program.Step drawStep(int factIndex) {
    if (scheduler.drawBoolean(failureProbability)) {
      return new Program.FailIf(Key.ofEvidence(drawEvidenceKey()), FAILURE_VALUE);
    }
    if (scheduler.drawBoolean(0.3)) {
      return new Program.Branch(
          drawInput(factIndex, 0), drawInput(factIndex, cycleProbability), drawInput(factIndex, 0));
    }
    return new Program.Read(drawInput(factIndex, cycleProbability / 10));
  }

  /** Only an edge to the same or a later fact can close a cycle. */
  private Key drawInput(int factIndex, double forwardEdgeProbability) {
    if (scheduler.drawBoolean(forwardEdgeProbability)) {
      return Key.ofFact(factKeys.get(random.nextInt(factIndex, factKeys.size())));
    }
    return factIndex > 0 && random.nextBoolean()
        ? Key.ofFact(factKeys.get(random.nextInt(factIndex)))
        : Key.ofEvidence(drawEvidenceKey());
  }
}
