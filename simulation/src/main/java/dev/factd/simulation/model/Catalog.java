package dev.factd.simulation.model;

import com.google.protobuf.ByteString;
import dev.factd.protocol.Definition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * All programs of a simulation. A definition's parameters are the index of its program. Every
 * Define request for a key carries the same initial definition, so the evidence log alone
 * determines which program a fact has at a revision.
 */
public final class Catalog {
  private final List<Program> programs = new ArrayList<>();
  private final Map<String, Definition> initialDefinitions = new LinkedHashMap<>();
  private boolean isDefinedOnRead;

  /** Sets whether lookups and workers' reads carry the initial definitions. */
  public void setDefinedOnRead(boolean isDefinedOnRead) {
    this.isDefinedOnRead = isDefinedOnRead;
  }

  /** Returns the definitions that a read of this fact carries. */
  public List<Definition> listReadDefinitions(String factKey) {
    Definition definition = isDefinedOnRead ? initialDefinitions.get(factKey) : null;
    return definition == null ? List.of() : List.of(definition);
  }

  public Definition createDefinition(String factKey, Program program, List<Key> inputHints) {
    programs.add(program);
    return Definition.newBuilder()
        .setKey(factKey)
        .setFunction(program.function())
        .setParameters(Values.encodeValue(programs.size() - 1L))
        .addAllInputHints(inputHints.stream().map(Key::toInputKey).toList())
        .build();
  }

  public void addInitialDefinition(Definition definition) {
    initialDefinitions.put(definition.getKey(), definition);
  }

  public Definition getInitialDefinition(String factKey) {
    return Objects.requireNonNull(initialDefinitions.get(factKey), factKey);
  }

  public List<String> getFactKeys() {
    return List.copyOf(initialDefinitions.keySet());
  }

  public Program getProgram(ByteString parameters) {
    return programs.get((int) Values.decodeValue(parameters));
  }
}
