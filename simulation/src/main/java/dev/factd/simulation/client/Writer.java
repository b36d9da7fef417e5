package dev.factd.simulation.client;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.Change;
import dev.factd.protocol.Put;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.protocol.WriteResponses;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.model.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One client id. It retries each write with the same WriteId until the write has an outcome. */
public final class Writer {
  private final SimulatedCluster cluster;
  private final ClientTransport transport;
  private final long clientId;
  private long lastSequence;
  private int unacknowledgedCount;

  public Writer(SimulatedCluster cluster, ClientTransport transport) {
    this.cluster = cluster;
    this.transport = transport;
    this.clientId = cluster.getScheduler().getRandom().nextLong() | 1;
  }

  public static Change createPut(String key, long value) {
    return Change.newBuilder()
        .setPut(Put.newBuilder().setKey(key).setValue(Values.encodeValue(value)))
        .build();
  }

  public int getUnacknowledgedCount() {
    return unacknowledgedCount;
  }

  /** Completes a request with the next WriteId. */
  public WriteRequest assignWriteId(WriteRequest.Builder request) {
    WriteId.Builder id =
        WriteId.newBuilder()
            .setClientId(clientId)
            .setSequence(++lastSequence)
            .setBaseRevision(cluster.getHistory().getKnownRevision())
            .setOverlapsEarlierWrite(unacknowledgedCount > 0);
    return request.setId(id).build();
  }

  /** Sends writes of evidence in one message. Each attempt repeats all of them. */
  public void sendBatch(List<WriteRequest.Builder> builders) {
    List<WriteRequest> requests = new ArrayList<>();
    for (WriteRequest.Builder builder : builders) {
      requests.add(assignWriteId(builder));
      unacknowledgedCount++;
    }
    transport.retryCall(
        api -> {
          CompletableFuture<WriteResponses> result = new CompletableFuture<>();
          WriteResponses.Builder merged = WriteResponses.newBuilder();
          api.writeEvidence(
              requests,
              Cancellation.NONE,
              Runnable::run,
              responses -> {
                responses.getResponsesList().stream()
                    .filter(WriteResponse::hasError)
                    .forEach(
                        response ->
                            result.completeExceptionally(
                                new RequestException(response.getError())));
                if (merged.mergeFrom(responses).getResponsesCount() == requests.size()) {
                  result.complete(merged.build());
                }
              });
          return result;
        },
        _ -> unacknowledgedCount -= requests.size());
  }

  public void sendWrite(WriteRequest.Builder builder, Consumer<WriteResponse> onResponse) {
    WriteRequest request = assignWriteId(builder);
    unacknowledgedCount++;
    transport.retryCall(
        api -> api.write(request),
        response -> {
          unacknowledgedCount--;
          onResponse.accept(response);
        });
  }
}
