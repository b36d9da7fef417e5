package dev.factd.core.repair.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import dev.factd.core.api.MessageDecoder;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultBatch;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.RunStart;
import dev.factd.protocol.WorkRequest;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WorkRequestsTest {
  private static final Result.Builder COMMIT =
      Result.newBuilder()
          .setCounter(300)
          .setFactId(-5)
          .setValue(ByteString.copyFromUtf8("v".repeat(130)))
          .setComputeMicros(7)
          .setHeldMicros(9);
  private static final WorkRequest REQUEST =
      WorkRequest.newBuilder()
          .setHeldLeaseCount(4)
          .addResults(
              ResultBatch.newBuilder()
                  .setShard(2)
                  .setTerm(3)
                  .addResults(COMMIT)
                  .addResults(COMMIT.clone().addUnreadIndexes(1).setIsRetry(true))
                  .addResults(Result.getDefaultInstance()))
          .addResults(
              ResultBatch.newBuilder()
                  .addResults(
                      Result.newBuilder()
                          .setKind(ResultKind.RESULT_KIND_FAIL)
                          .setFailureMessage("é")))
          .addStarts(RunStart.newBuilder().setCounter(8))
          .build();

  @Test
  void decodedRequestHasAllFields() throws IOException {
    WorkRequest decoded = WorkRequests.decode(REQUEST.toByteArray());

    assertThat(decoded.getResultsCount()).isZero();
    assertThat(restoreResults(decoded)).isEqualTo(REQUEST);
    assertThat(restoreResults(REQUEST)).isEqualTo(REQUEST);
  }

  @Test
  void damagedRequestIsReadAsTheLibraryReadsIt() throws IOException {
    MessageDecoder<WorkRequest> decoder = new MessageDecoder<>(WorkRequest.parser());
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 20_000; count++) {
      byte[] bytes = REQUEST.toByteArray();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();

      if (catchThrowable(() -> decoder.decodeRequest(bytes)) == null) {
        assertThat(decoder.decodeRequest(restoreResults(WorkRequests.decode(bytes)).toByteArray()))
            .isEqualTo(decoder.decodeRequest(bytes));
      } else {
        assertThat(catchThrowable(() -> restoreResults(WorkRequests.decode(bytes))))
            .isInstanceOfAny(InvalidProtocolBufferException.class, RequestException.class);
      }
    }
  }

  private static WorkRequest restoreResults(WorkRequest request) {
    WorkRequest.Builder restored =
        request.toBuilder().clearResults().setUnknownFields(UnknownFieldSet.getDefaultInstance());
    for (ResultList list : WorkRequests.readResults(request)) {
      ResultBatch.Builder batch =
          restored.addResultsBuilder().setShard(list.getShard()).setTerm(list.getTerm());
      for (int index = 0; index < list.getCount(); index++) {
        batch.addResults(
            list.moveTo(index).getOtherFields().toBuilder()
                .setCounter(list.getCounter())
                .setFactId(list.getFactId())
                .setValue(list.getValue())
                .setComputeMicros(list.getComputeMicros())
                .setHeldMicros(list.getHeldMicros()));
      }
    }
    return restored.build();
  }
}
