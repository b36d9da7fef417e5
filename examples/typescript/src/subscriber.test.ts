// Runs the subscriber as a process, against a node whose notices the test scripts.
import * as grpc from "@grpc/grpc-js";
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createConnection, createServer, type AddressInfo, type Socket } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { api } from "./cluster";
import type { ConsumeRequest__Output as ConsumeRequest } from "./generated/factd/v1/ConsumeRequest";
import type { ConsumeResponse } from "./generated/factd/v1/ConsumeResponse";

function createBatch(...versions: number[]): ConsumeResponse {
  const batches = [{ notices: versions.map((version) => ({ version })), lastVersion: versions.at(-1) }];
  return { batches, subscriptions: [{ id: 1 }] };
}

/** Sends each response after the acknowledgement of the previous one, and then the id of another subscription. */
async function startSubscriber(context: TestContext, responses: ConsumeResponse[]) {
  const server = new grpc.Server();
  const port = await promisify(server.bindAsync.bind(server))("127.0.0.1:0", grpc.ServerCredentials.createInsecure());
  const proxiedSockets: Socket[] = [];
  const proxy = createServer((socket) => {
    const upstream = createConnection(port, "127.0.0.1");
    proxiedSockets.push(socket, upstream);
    socket.on("error", () => upstream.destroy()).pipe(upstream.on("error", () => socket.destroy())).pipe(socket);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const clientAddress = `127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  const acknowledgedVersions: string[] = [];
  const respondWith = (response: object) => (_: unknown, done: grpc.sendUnaryData<object>) => done(null, response);
  server.addService(api.factd.v1.Factd.service as grpc.ServiceDefinition, {
    CreateRequestId: respondWith({ requestId: 1 }),
    Subscribe: respondWith({}),
    GetTopology: respondWith({ nodes: [{ clientAddress }], shards: [{}] }),
    Consume(stream: grpc.ServerDuplexStream<ConsumeRequest, ConsumeResponse>) {
      stream.on("data", ({ acknowledgements }: ConsumeRequest) => {
        acknowledgedVersions.push(...acknowledgements.map(({ version }) => version));
        stream.write(responses.shift() ?? { subscriptions: [{ id: 2 }] });
      });
    },
  });
  const child = spawn(process.execPath, [join(__dirname, "subscriber.js"), clientAddress, "name"]);
  context.after(() => {
    child.kill();
    server.forceShutdown();
    proxy.close();
    proxiedSockets.forEach((socket) => socket.destroy());
  });
  return { child, acknowledgedVersions, proxiedSockets };
}

test("old notices are skipped, and a recreated subscription is an error", { timeout: 60_000 }, async (context) => {
  const responses = [createBatch(1, 2, 3), createBatch(1, 2), createBatch(3, 4)];
  const { child, acknowledgedVersions } = await startSubscriber(context, responses);

  const [output, errors] = await Promise.all([text(child.stdout), text(child.stderr)]);

  const versions = output.trim().split("\n").map((line) => JSON.parse(line).version);
  assert.deepEqual(versions, ["1", "2", "3", "4"]);
  assert.deepEqual(acknowledgedVersions, ["3", "2", "4"]);
  assert.match(errors, /deleted and created again/);
});

test("a late batch from before a split has no older notice", { timeout: 60_000 }, async (context) => {
  // Two rounds of splits move the first key from shard 0 to shard 3.
  const [moved, kept] = [{ key: "{moved0}/2", version: 1 }, { key: "kept3", version: 2 }];
  const { child } = await startSubscriber(context, [
    { batches: [{ shard: 3, notices: [moved, { ...moved, version: 7 }], lastVersion: 7 }] },
    { batches: [{ shard: 0, notices: [moved, kept], lastVersion: 2 }], subscriptions: [{ id: 1 }] },
  ]);

  const output = await text(child.stdout);

  assert.deepEqual(output.trim().split("\n").map((line) => JSON.parse(line).version), ["1", "7", "2"]);
});

test("a batch is not acknowledged while it is in the output buffer", { timeout: 60_000 }, async (context) => {
  // The output exceeds the capacity of a pipe.
  const batch = createBatch(...Array.from({ length: 20_000 }, (_, index) => index + 1));
  const { child, acknowledgedVersions } = await startSubscriber(context, [batch]);
  await once(child.stdout, "readable");

  child.stdout.destroy();

  await once(child, "exit");
  assert.deepEqual(acknowledgedVersions, []);
});

test("a stream on a half-open connection is replaced", { timeout: 60_000 }, async (context) => {
  // The empty response has no acknowledgement, so only a new stream gets the second batch.
  const responses = [createBatch(1), {}, createBatch(2)];
  const { child, acknowledgedVersions, proxiedSockets } = await startSubscriber(context, responses);
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  await lines.next();
  while (acknowledgedVersions.length === 0) await sleep(10);

  proxiedSockets.forEach((socket) => socket.unpipe().pause());

  assert.equal(JSON.parse((await lines.next()).value).version, "2");
});
