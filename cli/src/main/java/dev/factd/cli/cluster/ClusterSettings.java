package dev.factd.cli.cluster;

/** What is fixed when a local cluster is first started. */
record ClusterSettings(int nodeCount, int basePort, boolean isSecure) {}
