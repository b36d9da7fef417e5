import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Writes "KEY VERSION VALUE" for each committed record. Arguments: broker, topic, output file. */
public class TopicReader {
  public static void main(String[] arguments) throws IOException {
    Map<String, Object> properties =
        Map.of("bootstrap.servers", arguments[0], "isolation.level", "read_committed");
    StringDeserializer deserializer = new StringDeserializer();
    try (var consumer = new KafkaConsumer<>(properties, deserializer, deserializer);
        PrintWriter output = new PrintWriter(arguments[2], UTF_8)) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(arguments[1]).stream()
              .map(info -> new TopicPartition(info.topic(), info.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      while (partitions.stream()
          .anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(200))) {
          Header header = record.headers().lastHeader("factd.version");
          String version = header == null ? "0" : new String(header.value(), UTF_8);
          output.println(record.key() + " " + version + " " + record.value());
        }
      }
    }
  }
}
