// Connections to every node of a cluster, for both the worker and the subscriber.
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import * as grpc from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";
import type { ProtoGrpcType } from "./generated/factd";
import type { FactdClient } from "./generated/factd/v1/Factd";
import type { Topology__Output as Topology } from "./generated/factd/v1/Topology";

const RETRY_DELAY_MS = 100;
const CALL_TIMEOUT_MS = 20_000;
const KEEPALIVE_INTERVAL_MS = 5_000;
const PERMANENT_CODES = [
  grpc.status.INVALID_ARGUMENT,
  grpc.status.NOT_FOUND,
  grpc.status.FAILED_PRECONDITION,
  grpc.status.ABORTED,
  grpc.status.OUT_OF_RANGE,
  grpc.status.UNAUTHENTICATED,
  grpc.status.PERMISSION_DENIED,
];

export const api = grpc.loadPackageDefinition(
  loadSync("factd/v1/factd.proto", {
    includeDirs: [join(__dirname, "../../../protocol/src/main/proto")],
    longs: String,
    enums: String,
    defaults: true,
  }),
) as unknown as ProtoGrpcType;

export function connectNode(address: string): FactdClient {
  return new api.factd.v1.Factd(address, grpc.credentials.createInsecure(), {
    "grpc.max_receive_message_length": 64 << 20,
    "grpc.initial_reconnect_backoff_ms": RETRY_DELAY_MS,
    "grpc.max_reconnect_backoff_ms": RETRY_DELAY_MS,
    // A subscriber sends nothing while it gets nothing, so only a ping reveals a half-open connection.
    "grpc.keepalive_time_ms": KEEPALIVE_INTERVAL_MS,
    "grpc.keepalive_timeout_ms": KEEPALIVE_INTERVAL_MS,
  });
}

function isPermanent(error: unknown): boolean {
  const code = (error as Partial<grpc.ServiceError>).code;
  return typeof code !== "number" || PERMANENT_CODES.includes(code);
}

/** Runs an idempotent unary call, and retries it while the node refuses it. */
export async function callUnary<Response>(
  startCall: (options: grpc.CallOptions, callback: grpc.requestCallback<Response>) => void,
): Promise<Response> {
  const deadline = Date.now() + CALL_TIMEOUT_MS;
  for (;;) {
    try {
      return await new Promise<Response>((resolve, reject) =>
        startCall({ deadline }, (error, response) => (error ? reject(error) : resolve(response!))),
      );
    } catch (error) {
      if (isPermanent(error) || Date.now() >= deadline) throw error;
      await sleep(RETRY_DELAY_MS);
    }
  }
}

/**
 * Keeps `runStream` running against every node that `seed` lists, until a permanent error.
 * It reads the topology once, so restart the program after adding a node.
 */
export async function runOnEveryNode(
  seed: FactdClient,
  runStream: (node: FactdClient) => Promise<void>,
): Promise<void> {
  const topology = await callUnary<Topology>((options, done) => seed.getTopology({}, options, done));
  await Promise.all(
    topology.nodes.map(async ({ clientAddress }) => {
      const node = connectNode(clientAddress);
      for (;;) {
        await runStream(node).catch((error) => {
          if (isPermanent(error)) throw error;
        });
        await sleep(RETRY_DELAY_MS);
      }
    }),
  );
}
