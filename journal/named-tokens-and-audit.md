# Named tokens and the audit log

## Problem

Any `api` token deleted any file, a leaked one could be revoked only by rotating the key of all, and nothing recorded who had deleted what.
A revocation must hold at every node from its acknowledgement on, and through a rebuild. Checking it must add no round trip to an upload.

## Where tokens are stored

| Option | Outcome |
|---|---|
| Signed claims, and a list of revoked ids | Not built. The list only grows, nothing can show the valid tokens, and a lost list fails open |
| A table of its own in the metadata | Not built. It needs a second copy of the path through the log, snapshots, `Sync`, the catalogs and the rebuild |
| Hashes in the default collection's settings | Chosen. They share the revisions, the durability and the simulated path of read keys. Each change rewrites up to 256 KiB in every catalog, which suits a rare command |

A revoked token is removed, so a delayed copy of its creation could restore it. A creation therefore names the revision that it is based on.

## How a node learns of a revocation

| Option | Outcome |
|---|---|
| A read round for each request | Not built. A `/submit` or an assign at a gateway would pay a second round trip, and index nodes have no barrier |
| The revocation calls every node | Not built. Nobody knows the gateways, and a partitioned node would block it |
| A lease of 2 s on the list, which `revoke` outlasts | Chosen. It is renewed in the background after 0.5 s, so a metadata node's failure delays no request. A gateway keeps a result only for the rest of the verifying node's lease |

The lease assumes that monotonic clocks run at about the same rate; the revocation waits 10% longer. An unknown hash renews the lease at once, so a new token needs no wait.

The first design verified a token when its connection opened, as for signed tokens. A client with a named token could then not connect during a metadata outage, not even to read.
Now each call that needs a role looks the hash up, and moves to another goroutine only if the lease has expired.

## Limits fail closed

A check that each handler must remember is missed by the next handler. So `Authorize` refuses a limited token, and a limited connection has a role below that of a client. A handler opts in by checking the collection.
Three paths lose the caller's token on the way:

- A redirect replaces it with a token for one file. That token now carries the name and the collections under its MAC.
- A gateway deletes with its own token. It forwards the caller's, and the volume server requires both. Forwarding only a name would let any `api` token forge the log.
- A gateway of release 0.3.0 would take a limited token for a full one, so `VerifyToken` refuses it unless the request says that it enforces limits.

## Where the audit log is written

| Option | Outcome |
|---|---|
| In the replicated log | Not built. At 2,000 deletes/s and 220 bytes a line, it is 38 GB a day on the disks that commit uploads |
| As files of a reserved collection | Not built. The commands that matter most run while no volume is writable |
| At the node that authorizes the request | Chosen. The cost is that an operator must collect the lines |

The line precedes the action, so a crash cannot leave a delete without one; it therefore has no result. With standard error as the default, a log that nobody reads must not stop deletes, so only a configured file fails closed.
Admin procedures are recorded by the RPC server unless their verb is that of a query, so a new one is recorded without further code.

## Measurements

Five metadata nodes and four volume servers with TLS on tmpfs, on 32 cores with a load of about 65. Three alternating runs of `smalti bench --protocol http --rate 1000 --duration 4s` took these CPU seconds of all servers:

| Token | Runs |
|---|---|
| Signed | 12.7, 12.4, 13.5 |
| Named and limited | 13.3, 14.0, 13.5 |

The ranges overlap, so a cost of a few percent is neither shown nor excluded. With a named token and an audit file, no upload or delete failed in two runs at 1,000 requests/s during which a metadata node was paused for 2.5 s.

## In the simulator

A simulated cluster with credentials would need TLS under clock steps of 400 days, and a token in every request of every operation. Named tokens are not signed, so five edits in the build overlay
make a cluster without credentials enforce those that a request presents. That covers the leases, the revocation, the limits and the rebuild, but not the signed tokens of a redirect, which `test/access` has.

The first invariant expected a record for every 202. A delete in a dropped volume has none, since the Go client answers it from the lookup, and nothing is executed.

A test of limited tokens on imported ids found that `/dir/lookup` got 401 for every private imported file, and so issued no read token: the metadata node reads such a file at a volume server to learn whether it exists, and had no token itself.
