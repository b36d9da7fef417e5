// Runs the worker and the subscriber as processes, against the cluster at FACTD_ENDPOINT.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { callUnary, connectNode } from "./cluster";
import type { LookupResponse__Output as LookupResponse } from "./generated/factd/v1/LookupResponse";
import type { Topology__Output as Topology } from "./generated/factd/v1/Topology";

test("a change is repaired by the worker and reaches the subscriber", { timeout: 120_000 }, async (context) => {
  const address = process.env.FACTD_ENDPOINT;
  assert.ok(address, "set FACTD_ENDPOINT to a node's HOST:PORT");
  const node = connectNode(address);
  context.after(() => node.close());
  const clientId = randomBytes(8).readBigUInt64LE().toString();
  const prefix = `typescript-${clientId}/`;
  let sequence = 0;

  function startProgram(file: string, ...programArguments: string[]) {
    const child = spawn(process.execPath, [join(__dirname, file), address!, ...programArguments], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    context.after(() => child.kill());
    return child;
  }

  async function putEvidence(key: string, value: string): Promise<void> {
    const { revision } = await callUnary<Topology>((options, done) => node.getTopology({}, options, done));
    const id = { clientId, sequence: ++sequence, baseRevision: revision };
    const changes = [{ put: { key: prefix + key, value: Buffer.from(value) } }];
    await callUnary((options, done) => node.write({ id, changes }, options, done));
  }

  async function lookUpFact(key: string, waitMs: number) {
    for (;;) {
      const { results } = await callUnary<LookupResponse>((options, done) =>
        node.lookup({ keys: [prefix + key], waitMs }, options, done),
      );
      if (results[0].status === "FACT_STATUS_VALID" || results[0].status === "FACT_STATUS_FAILED") return results[0];
    }
  }

  const name = `typescript-${clientId}`;
  await callUnary((options, done) => node.subscribe({ name, prefix }, options, done));
  startProgram("worker.js");
  const subscriber = startProgram("subscriber.js", name, prefix);
  const notices = createInterface(subscriber.stdout)[Symbol.asyncIterator]();
  await putEvidence("price", "40");
  const definitions = Object.entries({
    total: `fact:${prefix}subtotal,evidence:${prefix}fee`,
    subtotal: `evidence:${prefix}price`,
  }).map(([key, terms]) => ({ key: prefix + key, function: "sum", parameters: Buffer.from(terms) }));
  await callUnary((options, done) => node.define({ definitions }, options, done));
  assert.equal((await lookUpFact("total", 5000)).value.toString(), "40");

  // The first run read "fee" while it was absent, so creating it makes "total" stale.
  await putEvidence("fee", "2");
  const total = await lookUpFact("total", 5000);
  assert.equal(total.value.toString(), "42");
  for (;;) {
    const notice = JSON.parse((await notices.next()).value);
    if (notice.key === prefix + "total" && notice.version === total.version) break;
  }

  await putEvidence("price", "text");
  assert.match((await lookUpFact("subtotal", 200)).message, /price is not a number/);
  subscriber.kill();
  await callUnary((options, done) => node.unsubscribe({ name }, options, done));
});
