package dev.factd.cli.demo;

import com.google.protobuf.ByteString;
import dev.factd.worker.FactContext;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;

/** The functions of the demo. The parameters of each are a product name. */
final class PricingFunctions {
  static final String RATE_KEY = "rate/EUR-USD";

  /** Stands for an expensive computation, and makes the STALE state visible. */
  private static final Duration COMPUTE_TIME = Duration.ofMillis(600);

  private static final BigDecimal MARKUP = new BigDecimal("1.25");

  private PricingFunctions() {}

  /** The cost in dollars. */
  static ByteString computeCost(FactContext context) throws InterruptedException {
    String product = context.getParameters().toStringUtf8();
    BigDecimal price = parseDecimal(context.readEvidence("price/" + product).orElseThrow());
    BigDecimal rate = parseDecimal(context.readEvidence(RATE_KEY).orElseThrow());
    Thread.sleep(COMPUTE_TIME);
    return formatAmount(price.multiply(rate));
  }

  /** The cost with a markup. */
  static ByteString computeQuote(FactContext context) {
    String product = context.getParameters().toStringUtf8();
    return formatAmount(parseDecimal(context.readFact("cost/" + product)).multiply(MARKUP));
  }

  private static BigDecimal parseDecimal(ByteString bytes) {
    return new BigDecimal(bytes.toStringUtf8());
  }

  private static ByteString formatAmount(BigDecimal amount) {
    return ByteString.copyFromUtf8(amount.setScale(2, RoundingMode.HALF_EVEN).toPlainString());
  }
}
