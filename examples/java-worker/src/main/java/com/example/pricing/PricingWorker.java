package com.example.pricing;

import com.google.protobuf.ByteString;
import dev.factd.client.ClientOptions;
import dev.factd.worker.FactContext;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;

/** A worker with two functions. The parameters of each are a product name. */
public final class PricingWorker {
  private PricingWorker() {}

  public static void main(String[] arguments) throws IOException {
    Worker worker =
        Worker.builder(readClientOptions())
            .register("cost", PricingWorker::computeCost)
            .register("quote", PricingWorker::computeQuote)
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(worker::close));
    worker.getTermination().join();
  }

  /** The product's price in euros, converted to dollars. */
  private static ByteString computeCost(FactContext context) {
    String product = context.getParameters().toStringUtf8();
    BigDecimal price = readDecimal(context, "price/" + product);
    return formatAmount(price.multiply(readDecimal(context, "rate/EUR-USD")));
  }

  /** The product's cost, which is another fact, times the markup. */
  private static ByteString computeQuote(FactContext context) {
    String product = context.getParameters().toStringUtf8();
    BigDecimal cost = new BigDecimal(context.readFact("cost/" + product).toStringUtf8());
    return formatAmount(cost.multiply(readDecimal(context, "markup")));
  }

  /** Throwing makes the fact FAILED. factd records the read, and retries when the key appears. */
  private static BigDecimal readDecimal(FactContext context, String key) {
    ByteString value =
        context.readEvidence(key).orElseThrow(() -> new IllegalStateException(key + " is absent"));
    return new BigDecimal(value.toStringUtf8());
  }

  private static ByteString formatAmount(BigDecimal amount) {
    return ByteString.copyFromUtf8(amount.setScale(2, RoundingMode.HALF_EVEN).toPlainString());
  }

  /** Reads the same environment variables as the factd command. */
  private static ClientOptions readClientOptions() throws IOException {
    String endpoints = System.getenv().getOrDefault("FACTD_ENDPOINTS", "127.0.0.1:7400");
    String caFile = System.getenv("FACTD_CA_FILE");
    String tokenFile = System.getenv("FACTD_TOKEN_FILE");
    return ClientOptions.of(endpoints)
        .withCaFile(caFile == null ? null : Path.of(caFile))
        .withToken(tokenFile == null ? null : Files.readString(Path.of(tokenFile)).strip());
  }
}
