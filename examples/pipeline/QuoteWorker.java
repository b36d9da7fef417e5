import com.google.protobuf.ByteString;
import dev.factd.worker.FactContext;
import dev.factd.worker.Worker;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Computes quote/SKU/CURRENCY from the rows that the source mirrors. */
public final class QuoteWorker {
  public static void main(String[] arguments) {
    try (Worker worker =
        Worker.builder(System.getenv("FACTD_ENDPOINTS"))
            .register("quote", QuoteWorker::computeQuote)
            .start()) {
      worker.getTermination().join();
    }
  }

  private static ByteString computeQuote(FactContext context) {
    // If the source stops, its heartbeat expires, and the quote is withdrawn.
    context.readEvidence("factd/source/shop/heartbeat").orElseThrow();
    String[] parts = context.getKey().split("/");
    BigDecimal price =
        readNumber(context, "cost/" + parts[1]).multiply(readNumber(context, "rate/" + parts[2]));
    return ByteString.copyFromUtf8(price.setScale(2, RoundingMode.HALF_EVEN).toPlainString());
  }

  private static BigDecimal readNumber(FactContext context, String key) {
    return new BigDecimal(context.readEvidence(key).orElseThrow().toStringUtf8());
  }
}
