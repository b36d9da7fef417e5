package dev.factd.worker;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FencingToken;
import dev.factd.protocol.Input;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.KeyKind;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Gives one run of a function its inputs, and records each read as a dependency. Repeated reads of
 * a key return the same value. Only the thread that runs the function may use it.
 *
 * <p>A read throws {@link LeaseEndedError} if an input fact is not VALID, if the lease is lost, or
 * to free the slot (see {@link Worker.Builder#rerunThreshold}).
 */
public interface FactContext {
  /** Returns the key of the fact to compute. */
  String getKey();

  /** Returns the parameters in the fact's definition. */
  ByteString getParameters();

  FencingToken getToken();

  /** Sets the object that this run's {@link Attempt} carries to the listener. */
  void setAttachment(Object attachment);

  /** Reads inputs of either kind together, and returns them with their versions, in key order. */
  List<Input> readInputs(List<InputKey> keys);

  /** Reads an evidence record. An absent record is a dependency too. */
  default Optional<ByteString> readEvidence(String key) {
    return readEvidence(List.of(key)).get(0);
  }

  default List<Optional<ByteString>> readEvidence(List<String> keys) {
    return readInputs(
        KeyKind.KEY_KIND_EVIDENCE,
        keys,
        input -> input.getVersion() == 0 ? Optional.empty() : Optional.of(input.getValue()));
  }

  /** Reads the current value of another fact. */
  default ByteString readFact(String key) {
    return readFacts(List.of(key)).get(0);
  }

  default List<ByteString> readFacts(List<String> keys) {
    return readInputs(KeyKind.KEY_KIND_FACT, keys, Input::getValue);
  }

  /**
   * Reads another fact. If it is undefined, it gets {@code definition}, which needs define on read
   * for its key.
   */
  default ByteString readOrDefineFact(Definition definition) {
    return readOrDefineFacts(List.of(definition)).get(0);
  }

  default List<ByteString> readOrDefineFacts(List<Definition> definitions) {
    return readFacts(Lists.transform(definitions, Definition::getKey));
  }

  private <T> List<T> readInputs(KeyKind kind, List<String> keys, Function<Input, T> converter) {
    return Lists.transform(
        readInputs(
            Lists.transform(keys, key -> InputKey.newBuilder().setKind(kind).setKey(key).build())),
        converter::apply);
  }
}
