package dev.factd.consensus.replica;

import java.util.concurrent.Executor;

/**
 * Everything outside a replica. Production and the simulation differ only in these.
 *
 * @param stateMachineExecutor gets each call to the state machine, on {@code loop}. It runs the
 *     calls in order and never concurrently with that loop: at once in production, and late as a
 *     simulated fault.
 */
public record ReplicaHost(
    ReplicaLoop loop,
    ReplicaNetwork network,
    ReplicaStorage storage,
    ReplicaListener listener,
    Executor stateMachineExecutor) {}
