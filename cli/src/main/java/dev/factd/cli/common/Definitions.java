package dev.factd.cli.common;

import com.google.protobuf.ByteString;
import dev.factd.protocol.Definition;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.KeyKind;
import java.util.List;

/** Converts between a definition and the separate hint lists that users give. */
public final class Definitions {
  private Definitions() {}

  public static Definition createDefinition(
      String key,
      String function,
      ByteString parameters,
      List<String> evidenceHints,
      List<String> factHints) {
    Definition.Builder definition =
        Definition.newBuilder().setKey(key).setFunction(function).setParameters(parameters);
    addHints(definition, KeyKind.KEY_KIND_EVIDENCE, evidenceHints);
    addHints(definition, KeyKind.KEY_KIND_FACT, factHints);
    return definition.build();
  }

  public static List<String> getHints(Definition definition, KeyKind kind) {
    return definition.getInputHintsList().stream()
        .filter(hint -> hint.getKind() == kind)
        .map(InputKey::getKey)
        .toList();
  }

  private static void addHints(Definition.Builder definition, KeyKind kind, List<String> keys) {
    keys.forEach(key -> definition.addInputHints(InputKey.newBuilder().setKind(kind).setKey(key)));
  }
}
