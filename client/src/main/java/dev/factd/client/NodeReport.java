package dev.factd.client;

import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.NodeStatus;
import org.jspecify.annotations.Nullable;

/** One node's status, or the error that prevented reading it. Exactly one of the two is null. */
public record NodeReport(NodeInfo node, @Nullable NodeStatus status, @Nullable String error) {}
