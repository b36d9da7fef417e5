// Prints a subscription's notices as JSON Lines. Usage: node dist/subscriber.js HOST:PORT NAME [PREFIX]
import { randomBytes } from "node:crypto";
import { crc32 } from "node:zlib";
import { callUnary, connectNode, runOnEveryNode } from "./cluster";
import type { ConsumeResponse__Output as ConsumeResponse } from "./generated/factd/v1/ConsumeResponse";
import type { Topology__Output as Topology } from "./generated/factd/v1/Topology";
import type { CreateRequestIdResponse__Output as RequestId } from "./generated/factd/v1/CreateRequestIdResponse";

const SLOT_COUNT = 16_384;

/** Resolves when these lines and all earlier ones have left the process. A full pipe queues them in memory. */
function printLines(items: object[]): Promise<void> {
  const text = items.map((item) => JSON.stringify(item) + "\n").join("");
  return new Promise((resolve, reject) => process.stdout.write(text, (error) => (error ? reject(error) : resolve())));
}

/** Returns the key's shard after each round of splits that has started with `shardCount` shards. */
function listSplitShards(key: string, foundingCount: number, shardCount: number): number[] {
  const slotFraction = (crc32(/^[^{]*\{([^}]+)\}/.exec(key)?.[1] ?? key) % SLOT_COUNT) / SLOT_COUNT;
  let shard = Math.floor(slotFraction * foundingCount);
  const shards = [];
  for (let roundCount = foundingCount; roundCount < shardCount; roundCount *= 2) {
    shard += (Math.floor(slotFraction * 2 * roundCount) % 2) * roundCount;
    shards.push(shard);
  }
  return shards;
}

async function runSubscriber(address: string, name: string, prefix: string): Promise<void> {
  const seed = connectNode(address);
  const { requestId } = await callUnary<RequestId>((options, done) => seed.createRequestId({}, options, done));
  await callUnary((options, done) => seed.subscribe({ name, prefix, requestId }, options, done));
  const topology = await callUnary<Topology>((options, done) => seed.getTopology({}, options, done));
  const foundingCount = topology.foundingShardCount || topology.shards.length;
  const consumerId = randomBytes(8).readBigUInt64LE().toString();
  // Both are by shard, and outlive the streams.
  const subscriptionIds = new Map<number, string>();
  const deliveredVersions = new Map<number, bigint>();
  await runOnEveryNode(seed, async (node) => {
    const stream = node.consume();
    stream.write({ hello: { subscription: name, consumerId } });
    for await (const response of stream as AsyncIterable<ConsumeResponse>) {
      for (const { shard, id } of response.subscriptions) {
        if ((subscriptionIds.get(shard) ?? id) !== id) {
          throw new Error(`subscription ${name} was deleted and created again, so notices are lost`);
        }
        subscriptionIds.set(shard, id);
      }
      for (const { shard, notices, lastVersion } of response.batches) {
        // A deposed leader may send old notices after the new leader has sent newer ones.
        const deliveredVersion = deliveredVersions.get(shard) ?? 0n;
        if (BigInt(lastVersion) > deliveredVersion) deliveredVersions.set(shard, BigInt(lastVersion));
        // A batch from before a split may arrive after the key's new shard has sent newer notices.
        const shardCount = Math.max(...deliveredVersions.keys()) + 1;
        const isNew = (key: string, version: bigint) =>
          version > deliveredVersion &&
          listSplitShards(key, foundingCount, shardCount).every(
            (newShard) => newShard <= shard || version > (deliveredVersions.get(newShard) ?? 0n),
          );
        await printLines(notices.filter(({ key, version }) => isNew(key, BigInt(version))));
        stream.write({ acknowledgements: [{ shard, version: lastVersion }] });
      }
    }
  });
}

const [address, name, prefix = ""] = process.argv.slice(2);
if (!name) {
  console.error("Usage: node dist/subscriber.js HOST:PORT NAME [PREFIX]");
  process.exit(2);
}
void runSubscriber(address, name, prefix);
