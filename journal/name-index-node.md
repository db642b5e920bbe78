# The name index's node

Billions of names do not fit in memory. The replicated log's state machine must not block, and its snapshots are reloaded at each start.
So the log's state is a command counter, and Pebble sits behind a journal. `internal/index/indexnode` states the invariants.

## Decisions

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Journal | Segments named by sequence, synced once for each snapshot of the log | `log/wal`: it syncs every batch, replays every segment at each start, and has no reader |
| Checkpoint | Pages of rows from a Pebble snapshot, which the receiver writes as whole tables | Pebble's `Checkpoint`: it needs hard links, which `vfs.FS` lacks, pins each table that is compacted during the copy, and copies damage unnoticed |
| Empty disk | An ordinary state at sequence 0. The log keeps the node from voting | A separate start-up path, which would have to tell a new cluster from a lost disk |
| Damage | One remedy: stop the log, and copy a checkpoint beside the old state | Repair of single files |
| Journal retention | The store's size, between 1 and 64 GiB | A fixed time: a journal larger than the store is the larger transfer |
| Backpressure | The applier waits on Pebble's metrics | Pebble's write stall, which no error or context ends |

## Measured

Other jobs kept the 32 cores at a load average of 70 to 120, so the latencies say little about an idle host. `TestLoad` ran five processes with fsync at
10,000 skewed names/s in an open loop, in batches of 40 with their claims, for 9 to 13 s, three times. No write failed after its retries, and each node listed every name after all five were killed.

| Fault of one node | p50, ms | Longest write, ms |
|---|---|---|
| None | 15, 35, 7 | 170, 439, 50 |
| Pause of 2 s | 16, 11, 5 | 120, 113, 74 |
| Kill | 17, 11, 5 | 128, 163, 88 |
| Wipe, and a checkpoint | 24, 7, 7 | 390, 71, 128 |

- A node used 65 to 105 µs of CPU for each name at this rate, and 34 µs in a single run at 40,000 names/s. There, the applier's goroutine took a third of a core, and prefetching a quarter.
- **40,000 names/s within a second is not demonstrated:** that run had no fault, a p50 of 0.47 s and a maximum of 1.4 s. No store had over 360,000 names.
- `BenchmarkCheckpoint` copies a million rows in 0.95 to 1.14 s (114 to 136 MB/s). Extrapolated, 4 billion take about 70 minutes, twice as long as files at 200 MiB/s. The node does not vote meanwhile.

## Wrong guesses

- **That Pebble survives any power loss.** It creates a manifest, creates a marker and removes the old marker before one directory sync. A simulated power loss kept the marker without its manifest.
  The adapter now syncs the directory after creating either.
- **That a linearizability check under random faults covers the read path.** Of seven mutations, two failed no test that targeted them: a read that skips `WaitSlots`, and a snapshot installed without a journal sync.
  The first needs a one-way cut between two nodes. Small segments hid the second, since each full one is synced. Both now fail a test.
- **That a partition makes a node outdated.** In 8 of 60 runs it caught up without a checkpoint, although every journal was trimmed. A longer partition did not prevent that; restarting the peers did, in 100 runs.
  So their memory held the missed slots. Where is not established.

## Open

- Nothing scrubs the store. A source finds its own damage only when it reads it, and then stops voting too.
- A full disk stops the node, whereas the log alone would wait for space.
- No other role witnesses this log, so the rollback of a majority can go undetected.
