# Explicit founding

## Problem

A founding node opened its root replica once all founding nodes had reported an empty directory. A first start, and a restart without the
volumes, have that same input. Three such nodes became ready, returned existing evidence as absent, and acknowledged a write that vanished
when the volumes returned. We had listed this for one node only, and as having no fix. Both were wrong.

## Options

| Option | Verdict |
| --- | --- |
| Format each directory offline | One step on every host, and a formatted directory cannot check that its peers are empty. A provisioning script that formats each empty volume brings the bug back. |
| A flag for the first start | It stays in the unit file. Kept only as `--auto-init`, and a node that has a cluster logs a warning about it. |
| One request to the running nodes | Chosen. It can refuse when any node has data, and nothing of it remains in a file. |

## Design

`ClusterFounding` creates a *permit*, which spreads in heartbeats.

- The permit lists the incarnations of the founders. With a plain flag, a node that was cut off during the founding would later pass it to
  peers that have restarted without their volumes.
- It carries the request's id. So a retry succeeds on any founder, and a second `factd init` is refused.
- Nothing is stored. A node that has a replica but no layout file opens its root replica as before, and `Rejoin` decides from the logs. It
  passes no permit on. If a founding was interrupted before some node had a replica, a second `init` completes it.
- The transport refuses a member that is no founder, so its heartbeats never show that it has data. `ClusterUid` records those refusals
  for `init`. A node accepts `init` only 2 s after its start, which is four times the longest reconnection backoff.

`init` cannot see a node with data that is down or unreachable, and is no founder. The cluster uid still separates the two clusters.

`cluster start` passes `--auto-init` until one start has completed. The settings file does not show that, because it is also written by a
start that fails on a wrong option.
