package dev.factd.core.fact;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.factd.core.api.NoticeLog;
import dev.factd.core.root.EvidenceLoader;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Definition;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.stream.IntStream;

/** One of nine shards of quotes, with the closures and proportions of workloads/fulwood.json. */
public final class QuoteShard {
  private static final int SHARD_COUNT = 9;
  private static final int RATE_COUNT = 128;
  private static final int TABLE_COUNT = 50_000;
  private static final ByteString VALUE = ByteString.copyFrom(new byte[48]);
  private static final List<String> FUNCTIONS =
      List.of("quote", "landed_cost", "tax_estimate", "risk_score");

  public final EvidenceTable evidence = new EvidenceTable();
  public final FactStore store = new FactStore(evidence, createNoticeLog());

  private final RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, store::addWord);
  private final ClosureBuilder builder = new ClosureBuilder();
  private final int productCount;

  public QuoteShard(int factCount) {
    productCount = factCount / 10 * SHARD_COUNT;
    var _ = EvidenceLoader.changeKeys(evidence, listHashes("fx_rate", 0, RATE_COUNT));
    var _ = EvidenceLoader.changeKeys(evidence, listHashes("supplier_cost", 0, productCount));
    var _ = EvidenceLoader.changeKeys(evidence, listHashes("table", 0, 2 * TABLE_COUNT));
  }

  public static NoticeLog createNoticeLog() {
    return new DiscardingNoticeLog();
  }

  public static long[] listHashes(String family, int firstIndex, int count) {
    return IntStream.range(firstIndex, firstIndex + count)
        .mapToLong(index -> getHash(family, index))
        .toArray();
  }

  /** Returns a current commit of the quote, and does not store it. */
  public FactRecord computeQuote(int index) {
    int product = drawIndex(index, 1, productCount);
    int risk = drawIndex(index, 2, productCount / 2);
    List<InputRef> inputs =
        List.of(
            createInput("landed_cost/" + product),
            createInput("tax_estimate/" + product),
            createInput("risk_score/" + risk));
    Definition definition =
        Definition.newBuilder().setKey("quote/" + index).setFunction("quote").build();
    long hash = KeyHash.of(KeyHash.FACT, definition.getKey());
    readKey(hash);
    inputs.forEach(input -> readKey(input.getHash()));
    FUNCTIONS.forEach(function -> readKey(KeyHash.of(KeyHash.FUNCTION, function)));
    readKey(getHash("fx_rate", product % RATE_COUNT));
    readKey(getHash("supplier_cost", product));
    readKey(getHash("supplier_cost", drawIndex(risk, 3, productCount)));
    readKey(getHash("supplier_cost", drawIndex(risk, 4, productCount)));
    readKey(getHash("table", drawIndex(product, 5, TABLE_COUNT)));
    readKey(getHash("table", TABLE_COUNT + drawIndex(risk, 6, TABLE_COUNT)));
    CommitHeader header = new CommitHeader(1, 1, 3, evidence.getRevision(), 1, index, 0, 1);
    return encoder
        .encodeCommit(
            encoder.create(hash, definition, 0), header, VALUE, builder, InputList.of(inputs))
        .toRecord();
  }

  private void readKey(long hash) {
    builder.addEntry(hash, evidence.getVersion(hash));
  }

  private static InputRef createInput(String key) {
    return InputRef.of(KeyHash.FACT, key.getBytes(UTF_8));
  }

  private static long getHash(String family, int index) {
    return KeyHash.of(KeyHash.EVIDENCE, family + "/" + index);
  }

  private static int drawIndex(int source, long purpose, int count) {
    return Math.floorMod(HashCommon.murmurHash3(purpose << 32 | source), count);
  }
}
