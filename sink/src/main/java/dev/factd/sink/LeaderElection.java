package dev.factd.sink;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.jspecify.annotations.Nullable;

/**
 * Elects the instance to which a consumer group assigns partition 0 of the state topic. That only
 * keeps instances from fencing each other in turns: a paused one may still believe that it leads.
 * Thread-safe.
 */
final class LeaderElection implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final TopicPartition leaderPartition;
  private final Thread thread;
  private volatile boolean isLeader;
  private volatile @Nullable KafkaException failure;

  LeaderElection(KafkaClients clients, String stateTopic) {
    consumer = clients.createGroupMember();
    leaderPartition = new TopicPartition(stateTopic, 0);
    thread = Thread.ofPlatform().name("factd-sink-election").daemon().start(this::pollGroup);
  }

  /** Throws the error that has ended this instance's membership, if there is one. */
  boolean isLeader() {
    KafkaException error = failure;
    if (error != null) {
      throw error;
    }
    return isLeader;
  }

  private void pollGroup() {
    try {
      consumer.subscribe(List.of(leaderPartition.topic()), new AssignmentListener());
      while (true) {
        consumer.poll(POLL_TIMEOUT);
      }
    } catch (WakeupException _) {
      isLeader = false;
    } catch (KafkaException e) {
      failure = e;
    } finally {
      consumer.close(CloseOptions.timeout(CLOSE_TIMEOUT));
    }
  }

  /** Leaves the group, so that a standby takes over without a timeout. */
  @Override
  public void close() {
    consumer.wakeup();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private final class AssignmentListener implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      consumer.pause(partitions);
      isLeader = consumer.assignment().contains(leaderPartition);
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
      if (partitions.contains(leaderPartition)) {
        isLeader = false;
      }
    }
  }
}
