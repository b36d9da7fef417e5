package dev.factd.protocol;

/** The size limits of the API. A request past one is refused with INVALID_ARGUMENT. */
public final class Limits {
  /** Ends the message of an OVERLOADED error whose cause is a lasting shortage of memory. */
  public static final String SHORTAGE_REMEDY =
      "delete data, add nodes or raise that limit before adding data";

  public static final int MAX_KEY_BYTES = 1024;
  public static final int MAX_VALUE_BYTES = 1 << 20;
  public static final int MAX_PARAMETER_BYTES = 64 << 10;
  public static final int MAX_DIRECT_INPUT_COUNT = 16_384;

  /** Keys, changes, conditions or definitions in one request. */
  public static final int MAX_BATCH_COUNT = 16_384;

  /** The writes, results, reads, starts or acknowledgements in one message of a stream. */
  public static final int MAX_ELEMENT_COUNT = 65_536;

  /** The encoded size of one lookup. */
  public static final int MAX_LOOKUP_BYTES = 32 << 20;

  /** The encoded size of one write or define request. */
  public static final int MAX_REQUEST_BYTES = 8 << 20;

  public static final int MAX_STAGED_CHANGE_COUNT = 262_144;
  public static final int MAX_STAGE_PART_COUNT = 128;

  /** The encoded size of the changes of a {@link Stage}. */
  public static final int MAX_STAGED_BYTES = MAX_STAGE_PART_COUNT * MAX_VALUE_BYTES;

  /** The encoded size of any gRPC message, in either direction. */
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  public static final int MAX_WAIT_MILLIS = 300_000;
  public static final int MAX_SUBSCRIPTION_COUNT = 1024;
  public static final int MAX_PREVIOUS_SEQUENCE_COUNT = 262_144;
  public static final int MAX_HOLD_POLICY_COUNT = 1024;
  public static final int MAX_HOLD_MILLIS = 16_000;

  /** About 24 days. */
  public static final int MAX_TTL_MILLIS = Integer.MAX_VALUE;

  /** The functions of one shard that have a stale fact or a worker. */
  public static final int MAX_FUNCTION_COUNT = 16_384;

  /**
   * A subscription whose name starts with this is deleted if it is abandoned or fills the outbox.
   */
  public static final String TEMPORARY_SUBSCRIPTION_PREFIX = "temporary/";

  private Limits() {}
}
