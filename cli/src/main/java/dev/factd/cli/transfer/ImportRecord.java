package dev.factd.cli.transfer;

import dev.factd.protocol.Definition;
import dev.factd.protocol.Put;

/** A valid row of an input file. */
sealed interface ImportRecord {
  long lineNumber();

  String getKey();

  int getEncodedBytes();

  record EvidenceRow(long lineNumber, Put put) implements ImportRecord {
    @Override
    public String getKey() {
      return put.getKey();
    }

    @Override
    public int getEncodedBytes() {
      return put.getSerializedSize();
    }
  }

  record DefinitionRow(long lineNumber, Definition definition) implements ImportRecord {
    @Override
    public String getKey() {
      return definition.getKey();
    }

    @Override
    public int getEncodedBytes() {
      return definition.getSerializedSize();
    }
  }
}
