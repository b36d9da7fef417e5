package dev.factd.sink;

import static com.google.common.base.Preconditions.checkArgument;

import dev.factd.protocol.Limits;
import java.util.Map;

/**
 * What a {@link KafkaSink} publishes, and where.
 *
 * @param partitionCount the partitions of {@code topic}, if the sink has to create it
 * @param isFromCurrentState whether the first start publishes the facts that exist already
 * @param kafkaProperties settings of all Kafka clients, with at least {@code bootstrap.servers}
 */
public record SinkOptions(
    String topic,
    String subscription,
    String prefix,
    int partitionCount,
    boolean isFromCurrentState,
    Map<String, String> kafkaProperties) {
  public SinkOptions {
    checkArgument(
        topic.matches("[A-Za-z0-9._-]{1,200}"),
        "a topic name has 1 to 200 letters, digits, '.', '_' or '-', got '%s'",
        topic);
    checkArgument(
        partitionCount > 0, "the partition count must be positive, got %s", partitionCount);
    checkArgument(
        !subscription.isEmpty() && !subscription.startsWith(Limits.TEMPORARY_SUBSCRIPTION_PREFIX),
        "the subscription needs a name that is not temporary, got '%s'",
        subscription);
    checkArgument(
        kafkaProperties.containsKey("bootstrap.servers"),
        "no Kafka broker is given: set --bootstrap-servers, or bootstrap.servers in --kafka-config");
    kafkaProperties = Map.copyOf(kafkaProperties);
  }

  /** Returns the name of the topic with the {@link SinkState}. */
  public String getStateTopic() {
    return topic + "-factd-state";
  }

  /** Returns the transactional id and the consumer group that all instances of this sink share. */
  public String getSinkId() {
    return "factd-sink-" + topic;
  }

  /** Omits the Kafka properties, which may have passwords. */
  @Override
  public String toString() {
    return "SinkOptions[topic=%s, subscription=%s, prefix=%s]"
        .formatted(topic, subscription, prefix);
  }
}
