// Prints a subscription's notices as JSON Lines. Usage: node dist/subscriber.js HOST:PORT NAME [PREFIX]
import { randomBytes } from "node:crypto";
import { callUnary, connectNode, runOnEveryNode } from "./cluster";
import type { ConsumeResponse__Output as ConsumeResponse } from "./generated/factd/v1/ConsumeResponse";
import type { CreateRequestIdResponse__Output as RequestId } from "./generated/factd/v1/CreateRequestIdResponse";

async function runSubscriber(address: string, name: string, prefix: string): Promise<void> {
  const seed = connectNode(address);
  const { requestId } = await callUnary<RequestId>((options, done) => seed.createRequestId({}, options, done));
  await callUnary((options, done) => seed.subscribe({ name, prefix, requestId }, options, done));
  const consumerId = randomBytes(8).readBigUInt64LE().toString();
  await runOnEveryNode(seed, async (node) => {
    const stream = node.consume();
    stream.write({ hello: { subscription: name, consumerId } });
    for await (const response of stream as AsyncIterable<ConsumeResponse>) {
      for (const { shard, notices, lastVersion } of response.batches) {
        notices.forEach((notice) => console.log(JSON.stringify(notice)));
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
