package dev.factd.bench.verify;

import dev.factd.bench.workload.Event;
import dev.factd.bench.workload.Workload;
import dev.factd.bench.workload.Workload.EvidenceFamily;
import dev.factd.bench.workload.Workload.FactFamily;
import dev.factd.bench.workload.Workload.Input;
import dev.factd.bench.workload.Workload.Lookups;
import dev.factd.bench.workload.Workload.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Draws the graph, traffic, worker faults and subscriber faults of a run from its seed. */
final class VerifyWorkload {
  static final String RATE = "rate";
  static final String PRICE = "price";
  static final String ROUTE = "route";

  /** cost/i reads price/i. */
  static final String COST = "cost";

  /** Only {@link ChangeTraffic} writes these records. */
  static final String DISCOUNT = "discount";

  private static final String OFFER = "offer";
  private static final String BASKET = "basket";
  private static final String CATALOG = "catalog";

  /** The facts that {@link ChangeTraffic} changes. Each reads the previous one at its own index. */
  static final List<String> CHANGED_FAMILIES = List.of(OFFER, BASKET, CATALOG);

  /** The size of {@link #DISCOUNT} and of each of {@link #CHANGED_FAMILIES}. */
  static final int CHAIN_COUNT = 48;

  static final int PRICE_COUNT = 400;

  /** The workload's events stop the other subscriber. */
  static final int ABSENT_SUBSCRIBER = 1;

  static final String QUOTE = "quote";
  private static final int RATE_COUNT = 4;
  private static final int WORKER_PROCESS_COUNT = 2;
  private static final int LEASE_MILLIS = 2_000;
  private static final Selector MODULO = new Selector(Selector.Kind.MODULO, 0);
  private static final Selector UNIFORM = new Selector(Selector.Kind.UNIFORM, 0);
  private static final Selector ZIPF = new Selector(Selector.Kind.ZIPF, 0.99);

  private VerifyWorkload() {}

  static Workload createWorkload(long seed, double durationSeconds, Workload.Cluster cluster) {
    return new Workload(
        "verify",
        seed,
        durationSeconds,
        cluster,
        List.of(
            new EvidenceFamily(RATE, RATE_COUNT, 16),
            new EvidenceFamily(PRICE, PRICE_COUNT, 200),
            new EvidenceFamily(ROUTE, 40, 16),
            new EvidenceFamily(DISCOUNT, CHAIN_COUNT, 16)),
        listFacts(),
        new Workload.Workers(WORKER_PROCESS_COUNT, 2, 16, LEASE_MILLIS, false),
        List.of(
            new Lookups(QUOTE, 800, ZIPF, 0, 1, null, 0),
            new Lookups(QUOTE, 100, ZIPF, 500, 1, null, 0)),
        List.of(new Workload.Writes(PRICE, 10, ZIPF), new Workload.Writes(ROUTE, 2, UNIFORM)),
        2,
        drawEvents(new SplittableRandom(seed), durationSeconds),
        /* isVerification= */ true);
  }

  private static List<FactFamily> listFacts() {
    List<Input> costInputs = List.of(createInput(RATE, 1, MODULO), createInput(PRICE, 1, MODULO));
    List<Input> taxInputs = List.of(new Input(COST, 1, MODULO, ROUTE));
    List<Input> marginInputs = List.of(new Input(PRICE, 2, UNIFORM, ROUTE));
    List<Input> quoteInputs =
        List.of(
            createInput(COST, 1, MODULO),
            createInput("tax", 1, MODULO),
            createInput("margin", 1, UNIFORM));
    // Closures of more than 40 entries are stored in another way.
    List<Input> totalInputs = List.of(createInput(COST, 48, UNIFORM));
    List<Input> reportInputs =
        List.of(createInput("total", 1, MODULO), createInput(QUOTE, 1, ZIPF));
    List<Input> offerInputs = List.of(createInput(DISCOUNT, 1, MODULO));
    List<Input> basketInputs =
        List.of(createInput(OFFER, 1, MODULO), new Input(COST, 1, MODULO, DISCOUNT));
    List<Input> catalogInputs =
        List.of(createInput(BASKET, 1, MODULO), createInput(DISCOUNT, 40, MODULO));
    return List.of(
        new FactFamily(COST, PRICE_COUNT, 24, 2, 10, costInputs, 0.2, 0, 0),
        new FactFamily("tax", 400, 24, 3, 20, taxInputs, 0.3, 0.01, 0),
        new FactFamily("margin", 200, 16, 20, 200, marginInputs, 0, 0, 0),
        new FactFamily(QUOTE, 2_000, 48, 2, 15, quoteInputs, 0, 0, 0),
        new FactFamily("total", 4, 2_000, 2, 10, totalInputs, 0, 0, 0),
        new FactFamily("report", 20, 48, 2, 10, reportInputs, 0, 0, 0),
        new FactFamily(OFFER, CHAIN_COUNT, 24, 10, 200, offerInputs, 0.2, 0.01, 0),
        new FactFamily(BASKET, CHAIN_COUNT, 24, 3, 50, basketInputs, 0, 0, 0),
        new FactFamily(CATALOG, CHAIN_COUNT, 24, 2, 10, catalogInputs, 0, 0, 0));
  }

  private static Input createInput(String from, int count, Selector selector) {
    return new Input(from, count, selector, null);
  }

  /**
   * Draws one event of each type in every period of 20 s, and an upgrade or a rollout in every
   * third.
   */
  private static List<Event> drawEvents(SplittableRandom random, double durationSeconds) {
    List<Event> events = new ArrayList<>();
    double workerFraction = 1.0 / WORKER_PROCESS_COUNT;
    for (int period = 0; period * 20 < durationSeconds; period++) {
      double start = period * 20;
      for (int storm = 0; storm < 4; storm++) {
        events.add(new Event.Storm(start + random.nextDouble(20), RATE, drawRates(random)));
      }
      events.add(new Event.Churn(start + random.nextDouble(15), RATE, drawRates(random), 50, 4));
      Lookups burst =
          new Lookups(QUOTE, 400, UNIFORM, 1_000, 4, RATE + "/" + period % RATE_COUNT, 0);
      events.add(new Event.LookupBurst(start + random.nextDouble(15), burst, 3));
      // Pauses are shorter or longer than a lease, and begin while a storm is repaired.
      double pauseAt = start + random.nextDouble(3);
      events.add(new Event.Storm(pauseAt, RATE, List.of(0, 1, 2, 3)));
      events.add(
          new Event.WorkerFault(
              pauseAt + 0.1,
              Event.WorkerFault.Kind.PAUSE_WORKERS,
              workerFraction,
              random.nextDouble(1, 7)));
      events.add(
          new Event.WorkerFault(
              start + random.nextDouble(11, 15),
              Event.WorkerFault.Kind.KILL_WORKERS,
              workerFraction,
              random.nextDouble(2)));
      events.add(new Event.StopSubscriber(start + random.nextDouble(10), 0, random.nextDouble(3)));
      if (period % 3 == 1 && start + 40 < durationSeconds) {
        events.add(
            random.nextBoolean()
                ? new Event.RolloutFunction(start + 19, COST)
                : new Event.UpgradeFunction(start + 19, random.nextBoolean() ? COST : QUOTE));
      }
    }
    return events.stream().filter(event -> event.atSeconds() < durationSeconds).toList();
  }

  private static List<Integer> drawRates(SplittableRandom random) {
    return random.ints(2, 0, RATE_COUNT).distinct().boxed().toList();
  }
}
