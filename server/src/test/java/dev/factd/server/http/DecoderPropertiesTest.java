package dev.factd.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.UrlEscapers;
import com.google.protobuf.ByteString;
import dev.factd.protocol.Change;
import dev.factd.protocol.Condition;
import dev.factd.protocol.Definition;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.Put;
import dev.factd.protocol.WriteRequest;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

final class DecoderPropertiesTest {
  @Property(seed = "1", tries = 500)
  void aRequestSurvivesFormattingAndParsing(
      @ForAll String key,
      @ForAll byte[] value,
      @ForAll @LongRange long version,
      @ForAll @IntRange int holdMillis) {
    WriteRequest request = createRequest(key, value, version, holdMillis);
    assertThat(parseRequest(ProtoJson.format(request).getBytes(UTF_8))).isEqualTo(request);
  }

  @Property(seed = "2", tries = 10_000)
  void damagedJsonIsAcceptedOrIsAnInvalidArgument(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] json = ProtoJson.format(createRequest("rate", new byte[] {-1}, 7, 10)).getBytes(UTF_8);
    byte[] alphabet = "{}[]\",:\\-.0e9 nul\0é".getBytes(UTF_8);
    for (int count = random.nextInt(3); count >= 0; count--) {
      json[random.nextInt(json.length)] = alphabet[random.nextInt(alphabet.length)];
    }
    assertNoOtherFailure(() -> parseRequest(json));
  }

  @Property(seed = "3")
  void randomBytesAreAcceptedOrAreAnInvalidArgument(@ForAll byte[] json) {
    assertNoOtherFailure(() -> parseRequest(json));
  }

  @Example
  void errorsNameTheField() {
    Map.of(
            "{'changes':[{'put':{'vaule':''}}]}",
            "body.changes[0].put has the unknown field 'vaule'",
            "{'changes':[{'put':{'value':1.10}}]}",
            "body.changes[0].put.value must be a string",
            "{'changes':[{'put':{'value_base64':'*'}}]}",
            "value_base64 is not valid base64",
            "{'changes':[{'put':{'value':''},'delete_fact':'a'}]}",
            "delete_fact excludes an earlier field",
            "{'changes':[{'delete_fact':'\\ud800'}]}",
            "unpaired surrogate",
            "{'changes':{}}",
            "body.changes must be an array",
            "{'max_hold_ms':-1}",
            "body.max_hold_ms must be an unsigned 32-bit integer",
            "{'max_hold_ms':1,'max_hold_ms':2}",
            "Duplicate field",
            "[".repeat(5_000),
            "nesting depth",
            "{'changes':[" + "{},".repeat(600_000) + "{}]}",
            "Token count")
        .forEach(
            (json, expectedMessage) ->
                assertThatThrownBy(() -> parseRequest(json.replace('\'', '"').getBytes(UTF_8)))
                    .isInstanceOf(HttpException.class)
                    .hasMessageContaining(expectedMessage));
  }

  @Example
  void acceptsAByteOrderMark() {
    assertThat(parseRequest("\uFEFF{\"max_hold_ms\": 5}\r\n".getBytes(UTF_8)).getMaxHoldMs())
        .isEqualTo(5);
  }

  @Property(seed = "4")
  void aKeySurvivesUrlEncoding(@ForAll String key) {
    assertThat(UrlDecoder.decodePath(UrlEscapers.urlPathSegmentEscaper().escape(key)))
        .isEqualTo(key);
    String query = "prefix=" + UrlEscapers.urlFormParameterEscaper().escape(key);
    assertThat(UrlDecoder.decodeQuery(query, List.of("prefix"))).isEqualTo(Map.of("prefix", key));
  }

  @Property(seed = "5")
  void aRandomUrlIsAcceptedOrIsAnInvalidArgument(
      @ForAll @Chars({'%', '&', '=', '+', '-', 'a', 'C', '3', '\u00ff'}) String raw) {
    assertNoOtherFailure(() -> UrlDecoder.decodePath(raw));
    assertNoOtherFailure(() -> UrlDecoder.decodeQuery(raw, List.of("a")));
  }

  private static void assertNoOtherFailure(Runnable decoder) {
    try {
      decoder.run();
    } catch (HttpException e) {
      assertThat(e.getStatusCode()).isEqualTo(400);
    }
  }

  private static WriteRequest parseRequest(byte[] json) {
    return ProtoJsonParser.mergeJson(json, WriteRequest.newBuilder()).build();
  }

  private static WriteRequest createRequest(
      String key, byte[] value, long version, int holdMillis) {
    Definition.Builder definition =
        Definition.newBuilder()
            .setParameters(ByteString.copyFromUtf8(key))
            .addInputHints(InputKey.newBuilder().setKind(KeyKind.KEY_KIND_FACT));
    return WriteRequest.newBuilder()
        .addChanges(
            Change.newBuilder()
                .setPut(Put.newBuilder().setKey(key).setValue(ByteString.copyFrom(value))))
        .addChanges(Change.newBuilder().setRedefineFact(definition))
        .addConditions(Condition.newBuilder().setKey(key).setVersion(version))
        .setMaxHoldMs(holdMillis)
        .build();
  }
}
