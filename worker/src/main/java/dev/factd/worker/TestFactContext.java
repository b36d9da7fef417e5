package dev.factd.worker;

import com.google.protobuf.ByteString;
import dev.factd.protocol.FencingToken;
import dev.factd.protocol.Input;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.KeyKind;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A {@link FactContext} with inputs in memory, for unit tests of functions. Not thread-safe.
 *
 * <pre>{@code
 * TestFactContext context = new TestFactContext("cost/chair", "chair").putEvidence("rate", "1.10");
 * assertEquals("88.00", cost.compute(context).toStringUtf8());
 * }</pre>
 *
 * <p>Evidence that was not put is absent. Reading a fact that was not put throws {@link
 * LeaseEndedError}, as in a worker that reads a fact that is not VALID. Strings are encoded as
 * UTF-8.
 */
public final class TestFactContext implements FactContext {
  private final String key;
  private final ByteString parameters;
  private final Map<InputKey, Input> inputs = new HashMap<>();
  private final Set<InputKey> readKeys = new LinkedHashSet<>();
  private long lastVersion;
  private @Nullable Object attachment;

  public TestFactContext(String key, ByteString parameters) {
    this.key = key;
    this.parameters = parameters;
  }

  public TestFactContext(String key, String parameters) {
    this(key, ByteString.copyFromUtf8(parameters));
  }

  public TestFactContext putEvidence(String key, ByteString value) {
    return putInput(KeyKind.KEY_KIND_EVIDENCE, key, value);
  }

  public TestFactContext putEvidence(String key, String value) {
    return putEvidence(key, ByteString.copyFromUtf8(value));
  }

  public TestFactContext putFact(String key, ByteString value) {
    return putInput(KeyKind.KEY_KIND_FACT, key, value);
  }

  public TestFactContext putFact(String key, String value) {
    return putFact(key, ByteString.copyFromUtf8(value));
  }

  /** Returns the evidence keys that the function has read, absent ones included, in order. */
  public List<String> getEvidenceDependencies() {
    return listReadKeys(KeyKind.KEY_KIND_EVIDENCE);
  }

  /** Returns the fact keys that the function has read, in order. */
  public List<String> getFactDependencies() {
    return listReadKeys(KeyKind.KEY_KIND_FACT);
  }

  /** Returns the last object that the function passed to {@link #setAttachment}. */
  public @Nullable Object getAttachment() {
    return attachment;
  }

  @Override
  public String getKey() {
    return key;
  }

  @Override
  public ByteString getParameters() {
    return parameters;
  }

  @Override
  public FencingToken getToken() {
    return FencingToken.newBuilder().setTerm(1).setCounter(1).build();
  }

  @Override
  public void setAttachment(Object attachment) {
    this.attachment = attachment;
  }

  @Override
  public List<Input> readInputs(List<InputKey> keys) {
    readKeys.addAll(keys);
    return keys.stream().map(this::findInput).toList();
  }

  private TestFactContext putInput(KeyKind kind, String key, ByteString value) {
    InputKey inputKey = InputKey.newBuilder().setKind(kind).setKey(key).build();
    inputs.put(inputKey, createInput(inputKey).setVersion(++lastVersion).setValue(value).build());
    return this;
  }

  private Input findInput(InputKey key) {
    if (key.getKind() == KeyKind.KEY_KIND_FACT && !inputs.containsKey(key)) {
      throw new LeaseEndedError("input fact '" + key.getKey() + "' has no value; call putFact");
    }
    return inputs.getOrDefault(key, createInput(key).build());
  }

  private List<String> listReadKeys(KeyKind kind) {
    return readKeys.stream().filter(key -> key.getKind() == kind).map(InputKey::getKey).toList();
  }

  private static Input.Builder createInput(InputKey key) {
    return Input.newBuilder().setKind(key.getKind()).setKey(key.getKey());
  }
}
