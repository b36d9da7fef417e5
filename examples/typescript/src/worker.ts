// A worker for the function "sum". Usage: node dist/worker.js HOST:PORT
import { connectNode, runOnEveryNode } from "./cluster";
import type { FactdClient } from "./generated/factd/v1/Factd";
import type { KeyKind } from "./generated/factd/v1/KeyKind";
import type { Lease__Output as Lease } from "./generated/factd/v1/Lease";
import type { ReadResponse__Output as ReadResponse } from "./generated/factd/v1/ReadResponse";
import type { Result } from "./generated/factd/v1/Result";
import type { WorkResponse__Output as WorkResponse } from "./generated/factd/v1/WorkResponse";

const HEARTBEAT_INTERVAL_MS = 100;
const CAPACITY_PER_SHARD = 8;

/** Returns an input's value, or undefined for absent evidence. Await each read before the next. */
type ReadInput = (kind: KeyKind, key: string) => Promise<Buffer | undefined>;

/** Adds the numbers in the inputs that the parameters list, such as "evidence:a,fact:b". */
async function computeSum(parameters: Buffer, readInput: ReadInput): Promise<Buffer> {
  let sum = 0;
  for (const term of parameters.toString().split(",")) {
    const [kind, key] = term.split(":");
    const value = await readInput(kind === "fact" ? "KEY_KIND_FACT" : "KEY_KIND_EVIDENCE", key);
    sum += Number(value?.toString() ?? 0);
    if (Number.isNaN(sum)) throw new Error(`${term} is not a number`);
  }
  return Buffer.from(String(sum));
}

async function runWorkStream(node: FactdClient): Promise<void> {
  const stream = node.work();
  const pendingReads = new Map<string, (response?: ReadResponse) => void>();
  let isOpen = true;

  async function runLease(shard: number, term: string, lease: Lease): Promise<void> {
    const { counter, factId, inputs } = lease;
    const unreadIndexes = new Set(inputs.keys());
    const readOrder = new Set<number>();
    let hasEnded = false;

    const readInput: ReadInput = async (kind, key) => {
      let index = inputs.findIndex((input) => input.kind === kind && input.key === key);
      if (index < 0) {
        const response = await new Promise<ReadResponse | undefined>((resolve) => {
          if (hasEnded || !isOpen) return resolve(undefined);
          pendingReads.set(`${shard}/${term}/${counter}`, resolve);
          const keys = [{ kind, key }];
          stream.write({ reads: [{ shard, term, counter, keys, unreadIndexes: [...unreadIndexes] }] });
        });
        if (response?.outcome !== "OUTCOME_ACCEPTED") {
          hasEnded = true;
          throw new Error("the lease has ended");
        }
        index = inputs.push(response.inputs[0]) - 1;
      }
      unreadIndexes.delete(index);
      readOrder.add(index);
      return inputs[index].version === "0" ? undefined : inputs[index].value;
    };

    const startMs = performance.now();
    const result: Result = await computeSum(lease.parameters, readInput).then(
      (value) => ({ kind: "RESULT_KIND_COMMIT", value }),
      (error) => ({ kind: "RESULT_KIND_FAIL", failureMessage: String(error) }),
    );
    // The flag decides, not the exception, which the function may have caught.
    if (hasEnded || !isOpen) return;
    const computeMicros = Math.round((performance.now() - startMs) * 1000);
    const reads = { unreadIndexes: [...unreadIndexes], readOrder: [...readOrder] };
    const results = [{ ...result, ...reads, counter, factId, computeMicros }];
    stream.write({ results: [{ shard, term, results }] });
  }

  stream.write({
    hello: { workerName: `typescript-${process.pid}`, functions: [{ function: "sum", version: 1 }] },
    capacityPerShard: CAPACITY_PER_SHARD,
  });
  const heartbeat = setInterval(() => stream.write({}), HEARTBEAT_INTERVAL_MS);
  try {
    for await (const response of stream as AsyncIterable<WorkResponse>) {
      for (const read of response.reads) {
        const token = `${read.shard}/${read.term}/${read.counter}`;
        pendingReads.get(token)?.(read);
        pendingReads.delete(token);
      }
      for (const { shard, term, leases } of response.leases) {
        leases.forEach((lease) => void runLease(shard, term, lease));
      }
    }
  } finally {
    isOpen = false;
    clearInterval(heartbeat);
    pendingReads.forEach((resolve) => resolve());
  }
}

if (process.argv.length !== 3) {
  console.error("Usage: node dist/worker.js HOST:PORT");
  process.exit(2);
}
void runOnEveryNode(connectNode(process.argv[2]), runWorkStream);
