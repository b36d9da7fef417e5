import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A downstream system: prints the records of the topic "quotes". The argument is the broker. */
public final class PrintTopic {
  public static void main(String[] arguments) {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers", arguments[0],
            "auto.offset.reset", "earliest",
            // Without this, the consumer would also see the records of a fenced sink.
            "isolation.level", "read_committed");
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition("quotes", 0)));
      while (true) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofSeconds(1))) {
          System.out.println(
              record.key() + " = " + (record.value() == null ? "(tombstone)" : record.value()));
        }
      }
    }
  }
}
