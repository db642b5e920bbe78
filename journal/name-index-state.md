# The state machine of the name index

## Problem

S3 and tus need names, conditional writes and uploads in parts, on top of immutable files. Five replicas must compute the same rows from
commands that hedging repeats and reorders. No file may be deleted while a name refers to it, and none may leak when a gateway dies. One
slow command delays every later write. `internal/index/names` documents the rows. No command of the binary uses it yet.

## Decisions

The rejected options were reasoned about, not built.

| Decision | Rejected | Reason |
|---|---|---|
| The applier never iterates. Planners scan snapshots, and propose commands that name their rows | Scanning a lease's claims or an upload's parts in the applier | Each put leaves a tombstone among its lease's claims, so a row limit does not bound such a scan. Without iteration, a map over prefetched rows suffices |
| An upload has a bitmap of its parts | Its highest part number | Completing an upload with the single part 10,000 would read 10,000 rows |
| A failed operation changes nothing, and its file stays claimed | Moving the loser's file to the garbage queue | A gateway with a stale bucket id can retry without the request's body. It needs a release for failed uploads anyway |
| The applier issues lease ids | Ids that gateways choose | A late duplicate of the opening command would recreate an expired lease without its stored results |
| A hold caps the due time of deletable garbage at the hold's start | A flag that stops the collection | The cap never decreases, so a collector may use a stale snapshot |
| An operation carries its access key's id and version | Caches with a timeout | Revocation is linearizable without another round trip, for about 26 bytes in the journal |
| The digest is a hash chain over the writes. The audit hashes the rows | An incremental hash of the set of rows | That needs the old value of every written row, so garbage rows would cost reads that cannot be prefetched |
| A restore sets one watermark of ids | Visiting all leases and open uploads in one command | It takes constant time, and the ordinary collection removes the rows |
| A node's report may lower its own clock | Each node's maximum | Three nodes that each jumped once, years apart, would form a majority |
| The client's release waits until the low-water mark has passed all earlier batches | Sending it at once | It could overtake a claim that timed out, which would then last as long as the gateway |

## Measurements

Three runs each, with `GOMAXPROCS=4` on 32 cores at a load average of 70 to 115, so all times are inflated. A batch has 250 puts and claims
250 files. A name has 57 bytes and a skewed prefix, and each put has an MD5, a CRC-32, a content type and an access key.

| Without a storage engine (`BenchmarkApply`) | |
|---|---|
| A clock report | 2.8–3.3 µs |
| An empty batch | 3.8–4.3 µs |
| A put and its claim, with decoding, validation and key lists | 3.4–4.0 µs, 19 allocations |
| Command bytes for each name | 180 |
| Key and value of an object | 141 bytes, and about 4 more with large version numbers |

| On Pebble | |
|---|---|
| Disk space for each of 3 million names | 104–105 bytes |
| Elapsed time for each name, one batch at a time | 31, 39 and 41 µs |
| Listing 1,000 names | 1.4–1.6 ms |
| The same after 100,000 deleted names | 4.7–5.6 ms |
| The same after 1 million deleted names, during their compaction | 9–29 ms |

**That is 24,000 to 32,000 names/s, below the goal of 40,000.** It needs a repetition on an idle machine. A profile of 2 million names has
62 µs of CPU time for each: point reads 17.5, compactions 12, memtable inserts 7.4, and `Apply` 3.2. Claims cause two of a put's three reads
and two of its three writes. One row for each batch of claims would remove most of those, and is untried.

## Verification

- 3,000 random histories of 600 steps matched a model in every result, and leaked no file. The one mismatch in an earlier run (seed 1265)
  was the model's: it ignored the bucket id of a lifecycle command.
- Each of 28 deliberate mutations failed a test. The default histories found 25. The other three (an abandoned upload of over 1,000 parts,
  the version check of an expiry, and a majority of clocks going back) needed the deterministic tests.
- The fuzz tests of commands, queries and rows ran for 30 s each and found nothing.
- Three clients incremented counters by conditional puts on five processes, through a pause, a kill, a wiped disk and a restart of all. The
  totals were exact in 3 of 3 runs. Without deduplication, 5 of 5 runs failed.

## Limits

- A wrong guess: that a client which renews every second never loses its lease. The log time stands still without a majority, and then jumps.
  A jump of a minute can expire the leases of live gateways, whose uploads in progress then fail. A long enough one ends a backup's hold.
- A listing visits a bounded number of rows, but Pebble's iterator crosses any number of tombstones between them. That delays only the query.
- The applier cannot know that a claimed id is new, since there is no row for each file. A gateway that claims an id twice creates a second
  owner, which only the audit finds.
- A restore leaks the files of all claims and open uploads, also those that had expired but were not collected yet.
- Modification times are log times, which lag by about one report interval.
