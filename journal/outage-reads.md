# Reads without the metadata majority

**Problem.** A replica served a file only after a `Sync` call, so an outage of the metadata stopped every read. SeaweedFS serves without its master.
The replicas have every tombstone within 0.35 s, so they can answer for each other, if no client can learn of a delete that none of them knows.

## The protocol

A **set** is the replica ids of a volume and their addresses, learners included. The log records the slot of its last change.

1. **Intent first.** A replica records its intent to delete a key, in memory, before it sends the delete. The request names that replica and its fencing token.
2. **The gate.** The node that proposes the delete refuses it unless that replica and token are current. While the set is not settled, the replica must also be at an address of the last settled set.
3. **Settling.** A change of the set is settled by an ordered command, once a server at an address of the last settled set has reported a cursor one window past the change.
4. **The read.** After the read arrives, its replica asks every replica of its set. Each must know the same set as current and settled, and have loaded its file states.
   One tombstone means 404. Otherwise one intent means 503, and one verified copy means 200. Anything else is 503.

## Proof

We assume that one address names one process at a time; the [lease](bugs/superseded-servers-serve-deleted-files.md) replaces that assumption by one on clocks. Take a read that got 200 from the set S, whose last change was at slot c, and a delete that was chosen before the read arrived.
Its proposer validated it against the ordered state at some slot v, so by the window rule its slot is below v plus one window. Let X be its coordinator, whose token was current at v.

| v | Why a replica of S knows of the delete |
|---|---|
| Before c | The delete precedes c plus one window, and so the command that settled S. Each replica has applied that command, with the tombstones before it |
| While S is the current set | X is at an address of S. If X answered, it had the intent. Any later process there has a new token, opened its replicas one window past it, and loaded its states after that |
| After S has changed, before the next set is settled | The gate puts X at an address of S. It answers with the intent, or for another set. A later process there knows of the change |
| After that | A process at an address of S has applied the change, so it does not answer for S, nor does any later one. The read did not get 200 |

So once a delete is chosen, no later read of this kind gets 200. Every 404, 410, 202 and omission from a listing follows the choice, and needed no change.
A 200 also needs a verified copy, which only a commit gives. A 404 needs a tombstone, and every replica of S, so that none has been restarted by a rebuild that voids it.

| Execution | Outcome |
|---|---|
| A and B are cut off and replaced, and agree that the file is live | They need C, which knows of the change. Had C been cut off too, the set would not settle, and the new replicas could not delete |
| A delete is committed, reaches no replica, and a lookup answers 404 | Its coordinator has the intent, or has restarted and loaded the tombstone |
| A copy has no commit mark, or a disk is restored | A process verifies copies and loads tombstones from the log, never from its disk alone. Before that it reports nothing |
| All three disks are cloned to new hosts, and the old processes run on | The clones serve and take uploads. Their deletes get 503 until an old address sends a heartbeat, or until `admin confirm-stopped` |
| A gateway has no location, or an old one | It asks every volume server for its volumes. Locations only route |

## Checks

`internal/cluster/readstate` visits all 291,373 states of a model with one file, sets of two among four addresses, three changes and a restart. It finds a served delete without any one of seven rules.
The whole-system simulation found the removal of the intent in 9 of 14 seeds, and that of the rule on former addresses in 5 of 20, with the faults that cut replicas off from the log.

| What failed | Cause | Change |
|---|---|---|
| 2 of the first 39 seeds: a replica refused throughout an outage | We required it to be confirmed, which a replica of a sealed volume learns only from its first read after a restart of a majority | No such condition: all replicas together are a confirmation quorum |
| 1 of those seeds: a new volume was unreadable | An open volume loaded its file states 1.5 s after its creation. Those volumes have the newest files | It loads them when it is opened |
| 2 of 8 runs through a gateway with paused metadata nodes: 1 and 4,361 failed reads | Not established. A read asked the volume servers once, and then waited for its lookup, which has no timeout at a paused node | It keeps asking. No failure in 8 further runs, at a lower load |
| `smalti dev` on other ports | Every replica has a new address, so we expected its deletes to be refused | It confirms the change itself. We rejected a proof by directory: a block-level clone has the same inode, host name and machine id |

## Cost

Five metadata nodes and four volume servers with two threads each, data in memory, 4 KiB files, 12 s in an open loop. The machine has 32 cores and had a load average of 36 to 78, so only large differences count.
The values are microseconds of CPU time for each operation, at all volume servers together, in three alternating runs.

| | Before | After |
|---|---|---|
| 5,200 reads/s | 209; 151; 99 | 182; 186; 105 |
| 1,000 uploads/s and 1,000 deletes/s | 392; 461; 653 | 366; 626; 579 |
| 5,200 reads/s with the Go client, all metadata nodes killed | 42,711 of 62,400 failed, in one run | 234; 250; 262. None failed, and the longest took 181 ms |
| The same through a gateway, all metadata nodes paused | | 237 to 331 in eight runs. None failed, and the longest took 509 ms |

A normal read gains one atomic load, and a delete one bit in memory and about 10 bytes in its request. At 1,300 reads/s a server, the outage's reads made 1.7 calls each, so they were hardly batched; with a backlog that fell to 0.4.
Among 600 servers few reads will share a call, so the cost there is two calls for each read. The metadata nodes had spent 136 to 323 µs on each read of the first row.

## Not covered

Imported ids get 503. Their route and map are looked up in the log, and their deletes also come from importers, from servers without a replica, and as recorded deletes, none of which has a coordinator.
Once an import is finished only the second kind remains, so a volume that is cut over could follow the same rules, if `finish-import --undo` unsettled its sets.

## Options

| Option | Why not |
|---|---|
| Gate each report of a delete on a replica's tombstone | Lookups, listings, reads and uploads would each need the gate, and a second bit for each file in the log. The intent costs no message |
| Rely on the two replicas that sync an acknowledged delete | Our first design. A coordinator with an old set gets two acknowledgements from replicas that were replaced, and the new set has none. Only the proposer knows the current set |
| Two replicas of three | Enough for deletes that got 202, but not for those that only a lookup reported, nor after two replacements |
| Tokens as part of the set | Every restart would unsettle all volumes of its server. After a power loss of all servers, only "the same address" could settle them, which is the assumption above |
| A stale lookup at a metadata node of the minority | It does nothing when all five are down. The list of servers works in both cases |
