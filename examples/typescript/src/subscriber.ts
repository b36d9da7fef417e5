// Prints a subscription's notices as JSON Lines. Usage: node dist/subscriber.js HOST:PORT NAME [PREFIX]
import { randomBytes } from "node:crypto";
import { callUnary, connectNode, runOnEveryNode } from "./cluster";
import type { ConsumeResponse__Output as ConsumeResponse } from "./generated/factd/v1/ConsumeResponse";
import type { CreateRequestIdResponse__Output as RequestId } from "./generated/factd/v1/CreateRequestIdResponse";

/** Resolves when these lines and all earlier ones have left the process. A full pipe queues them in memory. */
function printLines(items: object[]): Promise<void> {
  const text = items.map((item) => JSON.stringify(item) + "\n").join("");
  return new Promise((resolve, reject) => process.stdout.write(text, (error) => (error ? reject(error) : resolve())));
}

async function runSubscriber(address: string, name: string, prefix: string): Promise<void> {
  const seed = connectNode(address);
  const { requestId } = await callUnary<RequestId>((options, done) => seed.createRequestId({}, options, done));
  await callUnary((options, done) => seed.subscribe({ name, prefix, requestId }, options, done));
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
        await printLines(notices.filter((notice) => BigInt(notice.version) > deliveredVersion));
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
