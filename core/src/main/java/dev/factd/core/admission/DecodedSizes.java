package dev.factd.core.admission;

import com.google.protobuf.Message;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.protocol.WriteRequest;
import java.util.List;

/**
 * Estimates the heap of a decoded request: its encoded size, and the objects for each element of a
 * repeated field, whose encoding may have only two bytes.
 */
public final class DecodedSizes {
  public static final int MESSAGE_ELEMENT_BYTES = 128;
  public static final int STRING_ELEMENT_BYTES = 48;
  public static final int NUMBER_ELEMENT_BYTES = 16;

  private DecodedSizes() {}

  static long estimateBytes(Message request) {
    return request.getSerializedSize()
        + switch (request) {
          case WriteRequest write -> estimateElementBytes(write);
          case DefineRequest define -> estimateElementBytes(define.getDefinitionsList());
          case LookupRequest lookup ->
              (long) STRING_ELEMENT_BYTES * lookup.getKeysCount()
                  + estimateElementBytes(lookup.getDefinitionsList());
          case GetRequest get -> (long) STRING_ELEMENT_BYTES * get.getKeysCount();
          case WaitForRepairsRequest wait -> (long) MESSAGE_ELEMENT_BYTES * wait.getKeysCount();
          default -> 0;
        };
  }

  private static long estimateElementBytes(WriteRequest write) {
    long messageCount = (long) write.getChangesCount() + write.getConditionsCount();
    for (int index = 0; index < write.getChangesCount(); index++) {
      messageCount += write.getChanges(index).getRedefineFact().getInputHintsCount();
    }
    return MESSAGE_ELEMENT_BYTES * messageCount
        + (long) STRING_ELEMENT_BYTES * write.getStage().getPrefixesCount()
        + (long) NUMBER_ELEMENT_BYTES * write.getPreviousSequencesCount();
  }

  private static long estimateElementBytes(List<Definition> definitions) {
    return MESSAGE_ELEMENT_BYTES
        * definitions.stream().mapToLong(definition -> 1L + definition.getInputHintsCount()).sum();
  }
}
