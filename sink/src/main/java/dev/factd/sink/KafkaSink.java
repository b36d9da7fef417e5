package dev.factd.sink;

import com.google.common.base.Throwables;
import dev.factd.client.FactdClient;
import dev.factd.client.FactdException;
import dev.factd.protocol.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes a subscription to a Kafka topic, so that each key's last committed record is its newest
 * version. Any number of instances may run. They share one transactional id, and one of them leads.
 */
public final class KafkaSink {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaSink.class);
  private static final Duration ELECTION_POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private static final List<Class<? extends KafkaException>> PERMANENT_KAFKA_ERRORS =
      List.of(
          AuthenticationException.class,
          AuthorizationException.class,
          ConfigException.class,
          InvalidTimestampException.class,
          InvalidTopicException.class,
          PolicyViolationException.class,
          RecordTooLargeException.class,
          UnsupportedVersionException.class);
  private static final Set<ErrorCode> PERMANENT_FACTD_ERRORS =
      Set.of(
          ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          ErrorCode.ERROR_CODE_ACCESS_DENIED);

  private final FactdClient client;
  private final SinkOptions options;
  private final KafkaClients clients;
  private final TransactionLimit transactionLimit = new TransactionLimit();

  public KafkaSink(FactdClient client, SinkOptions options) {
    this.client = client;
    this.options = options;
    this.clients = new KafkaClients(options);
  }

  /**
   * Runs until the thread is interrupted, and retries through outages of factd and Kafka.
   *
   * @throws IOException if Kafka refuses the settings, the credentials or a record
   */
  public void run() throws IOException, InterruptedException {
    if (!clients.needsLoginServer()) {
      checkSettings();
    }
    while (true) {
      try (SinkTopics topics = new SinkTopics(clients, options)) {
        joinElection(topics);
      } catch (KafkaException | FactdException | RestartException e) {
        checkIsTransient(e);
        LOGGER.warn("The sink starts again: {}", Throwables.getRootCause(e).toString());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /** A client's constructor loads the key stores and the login module, and reaches no broker. */
  private void checkSettings() throws IOException {
    try {
      clients.createAdmin().close(Duration.ZERO);
    } catch (KafkaException e) {
      throw new IOException("a Kafka setting is invalid: " + Throwables.getRootCause(e), e);
    }
  }

  private void joinElection(SinkTopics topics) throws InterruptedException {
    topics.ensureTopics();
    try (LeaderElection election = new LeaderElection(clients, options.getStateTopic())) {
      while (true) {
        LOGGER.info("Waiting to become the leader of {}", options.getSinkId());
        while (!election.isLeader()) {
          Thread.sleep(ELECTION_POLL_INTERVAL);
        }
        try (SinkTerm term = new SinkTerm(client, options, clients, topics, transactionLimit)) {
          term.publishNotices(election);
        }
      }
    }
  }

  private static boolean isRefusal(Throwable error) {
    // The producer reports a refused transaction.timeout.ms with no type of its own.
    return PERMANENT_KAFKA_ERRORS.stream().anyMatch(type -> type.isInstance(error))
        || String.valueOf(error.getMessage())
            .contains(Errors.INVALID_TRANSACTION_TIMEOUT.message());
  }

  private static void checkIsTransient(RuntimeException error)
      throws IOException, InterruptedException {
    if (error instanceof FactdException failure
        && PERMANENT_FACTD_ERRORS.contains(failure.getCode())) {
      throw error;
    }
    for (Throwable cause : Throwables.getCausalChain(error)) {
      if (cause instanceof InterruptException) {
        Thread.interrupted(); // Kafka's exception sets the flag.
        throw new InterruptedException();
      }
      if (isRefusal(cause)) {
        throw new IOException("Kafka refuses the sink: " + cause.getMessage(), error);
      }
    }
  }
}
