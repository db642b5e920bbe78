# Design review of the whole tree

Every product package was read for package boundaries, duplicated logic, dead code, names, file sizes and error messages, and
for ways to lose data, answer wrongly or leak under default settings. The commands were then used from the docs, with odd input.
Each later product commit was read as it landed, from 3cd30e1 on. The review was done by a model.

## Bugs

| Bug | Fix |
|---|---|
| Compaction dropped a file whose record was corrupt. On a sealed replica nothing fetched it again, so the file silently had two copies. | The replica leaves a hint, and repair runs at once. |
| That hint was set before the lost entry was published, so a repair could start too early and find nothing. | It is set with the entry. Found by reading; the window was not reproduced. |
| `rm -` with bare carriage returns as line ends deleted the first file only, and exited with 0. | They separate lines. |
| `get -o` wrote through a symbolic link before the download was complete, and did not sync before its rename. | It replaces the link's target when the download is complete and synced. |
| `Read` on a closed download returned `io.EOF`, which passes for the end of the file. | It returns an error. |
| Reads over binary frames counted less memory against `memory-limit` than they held. | They count what they hold. |
| The waits of one request each had their own limit, and their sum exceeded the promised second. | Package `timeouts` derives them from one budget of 700 ms. |
| The new read cache allowed 128 MiB for each of `smalti dev`'s up to 600 servers. | They share a budget. |
| `/submit` recognized a sealed volume by the text of the error, and its test never sent that text. | `rpc.DecodeHTTPError` returns the code. |
| `data-dir = "a,b"` made only `a` relative to the config file. | Each path is resolved. |
| `smalti init` accepted one address for both roles, and did not sync its directory. | Refused; synced. |
| `--scrub-rate 0` and similar settings silently selected the default. | Refused. |
| `get`, `stat` and `rm` failed on URLs that the HTTP API accepts, and `put` skipped names that are not UTF-8. | Both are accepted. |
| A drain by public address started, and then reported an unknown server. | One function matches a server's names. |
| With volumes under 8 MiB, assigns could get 503 forever in place of an id or 507. The key pool called a disk full below one volume size of free space, and the scheduler only below half of that. | The pool uses half. A full-disk test failed once with this symptom, at a load average of 250, and not in 12 repeats; a new unit test fails before the fix. |
| A failed scrub pass was not counted. | It has a metric. |
| Two test packages did not compile on macOS. | They do. Nothing has been run there, and the README says so. |

The `rm` bug was the only silent failure among 43 variants of an id list and 22 of a config file (encodings, byte order marks,
line ends, whitespace, truncation). The others worked or were refused with their cause.

## Structure

| Finding | Change |
|---|---|
| Seven non-blocking sends, two sleeps and four blocking forms of a callback | `async.Signal`, `Sleep` and `Await` |
| Three implementations of "collect callers while one call is in flight" | `async.Coalescer` |
| Three decoders of an HTTP error reply | `rpc.DecodeHTTPError` |
| A second key bitmap and a second throttle type in package `replica` | Removed |
| Three checks in the client of whether an upload can be repeated | One error |
| An option of package `storage` that nothing set | Removed |
| The scheduler's disk model and the heartbeat queue shared files with other jobs | Split |

`deadcode -test ./...` reports nothing. From the binary alone it reports only `vfs.Memory`, the tests' file system. No test lacks
an assertion. The median product file has 115 lines, and the largest 332.

## Left as it is

| Finding | Reason |
|---|---|
| `storage/buffer.go` and `bytepool` are both size-class pools. | The first has a page of slack and goes up to 2 MiB. Merging them changes the memory of every request, so it needs its own measurement. |
| The controller's queue has its own bitset. | It is six lines. |
| `controller/admin.go` holds every admin operation. | It has about 300 lines. |
| `vfs.Memory` is in a product package. | The tests of several packages use it, and the linker drops it. |
| On separate machines, 2 of about 1,600 submits at healthy nodes took 1.6 and 1.9 s, while two metadata nodes and a volume server sent 300 to 400 ms late. | The cause is unknown. A submit is an assign and an upload, each with its own timeout. Five local rounds of that fault at 15,000 uploads/s gave no step over 300 ms at a healthy node. |
| The Go client's limiter compares latency with the lowest that it ever saw. On a starved machine with a base latency of 60 to 100 ms, its uploads took up to 2.5 s while HTTP uploads took about 90 ms. | The queue in the client is the likely cause, and is the intended response to overload. |
| `get -` does not sync new files, and two lines with one path overwrite each other. | It behaves as `cp`, `tar` and `rsync` do. The cluster still has the files, and the manual says to run `sync` before deleting them. A sync for each file would bound a restore by the local disk's sync rate. Standard output is never synced: it is usually a pipe. |

## Checks

- **Old data.** A cluster built from 3cd30e1 was killed under load, with 8,500 files, journals, a snapshot and compacted volumes.
  The current binary served every file from all three replicas, before and after a seal, a compaction and a restart. The log's
  message version changed, so that upgrade stops all metadata nodes together.
- **`go test ./...`** passed on two cores without root, in 4 min 40 s.
- **`make race`** reported no data race. At a load average near 100, two of its tests ran into timeouts
  (`TestAwaitFinalityOnIdleLog`, `TestSilentPeerFailsCallsAndBoundsTheQueue`); each passed 15 repeats by itself.
- **The streaming history checker** replaced one that held the whole history. Both ran on 400,000 random histories, of which
  205,095 had a safety violation. The new one was stricter on 77 and missed 2, because it forgot a file before its delete was
  acknowledged. That is fixed.
- **The recorder** now reads an operation's end when its answer arrives. Intervals only shrink, so the check is as strict. The
  bound of half a second on the bulk load in progress leaves the check of answers alone, but lightens that of delays: the wait
  for a slot is not timed, and shows only as a lower rate.

## Second reading, before the final fault run

The product code that changed between 3cd30e1 and 7e245cf was read again, for wrong answers, lost data and waits past a
second first. It covered the client, the index and its recovery, compaction, the read cache, the upload watchdog, proxy skips,
the key pool, the change feed, snapshots and the scheduler. It found no wrong answer and no loss of the cluster's data.
It did not cover read leases, in which the [outside check](outside-check.md) then found a wrong answer after a move.

| Finding | Change |
|---|---|
| A removed snapshot layer was truncated in steps even if it had another hard link, which destroyed a copy made with `cp -al`. Package `storage` had the check for its segments. | The same check, and a test that fails without it |
| Packages `rpc` and `httpserver` each had a coarse socket deadline. | `deadline.Coarse`. The tolerance in `rpc` went from 1/16 to 1/32 of the timeout. |
| `rpc.Procedure.Call` repeated `async.Await`. | It calls it. An echo over loopback makes 9 allocations before and after. |
| `benchmarks/metadata` and `test/metadatascale` each built registrations and commits, checked replies and recorded latencies. | `test/metadataload` has those. Both drivers stay: one starts its own nodes with 300,000 volumes, and the other runs on many hosts. |

These suspicions were wrong:

| Suspicion | Why it is safe |
|---|---|
| Compaction does not sync its moves, and `saveCheckpoint` ignores a full disk, so it could remove the only durable copy. | The checkpoint syncs the log first, and a failed sync is `ErrDiskFailed`, never `ErrNoSpace`. |
| An index block encodes a value for a lost entry with a location, and the decoder skips none. | A lost entry never has a location. |
| The lookup that an upload starts early can be stale when it is used. | It starts after the request arrived, so its answer has a linearization point inside the request. |
| A crash can bring back the name of a segment that was being truncated. | Recovery replays the moves, or rebuilds the index if the checkpoint is in the cut segment. |

A search for runs of six equal or same-shape lines found generated codecs, import lists and declarations, and no shared logic.
`deadcode -test ./...` reports nothing. Every flag of the two node commands is in the manual.

### Commits after 7e245cf

Each product commit was read as it landed. None had a way to lose data or to answer wrongly under default settings.

| Commit | Finding | Outcome |
|---|---|---|
| 736c637, the client's limit | Under overload the hedge delay reaches 700 ms, so a call to a replica that has just paused can pass 1 s. | Accepted: [overload](overload.md) |
| 736c637, its tests | `TestReadsDoNotStarveUploads` got another workload. | It is as strict. Without the competitor's share it fails (3,115 uploads, against a bound of 5,704), while the old workload passes. |
| 136fa3b, `--retry-after` | It gave up at once if the context had no deadline. | Fixed |
| e9d20ff, admission | It starts and ends at the same latency, so a lasting overload may oscillate. | Left; found by reading, and not measured in this review |
| 2c3b911, the shedder | While it was off, each HTTP assign still took one global mutex twice. | Fixed in 2c5306c |
| c257b78, read leases (off by default) | Until a delete is acknowledged, one replica can answer 404 and another then serve the file. | Documented in 613f714 |
| The same | A repeated delete that finds its volume dropped does not wait for leases. It needs a drop within one lease of the first delete, and a replica that is cut off. | Left |
| ec979b8, drains | A drain says that no server could take a replica if the only candidate is the target of another move of that volume. | Left: the drain stays in effect. |

At 613f714, `go vet`, the linters and `deadcode -test` report nothing, and the binary compiles for macOS.

## Third reading, after 5a90d86

5a90d86 fixed a needless move, so this reading followed a replica's report from the volume server to the scheduler. It looked
for other moves of intact replicas, and for incomplete replicas that are never repaired. It found no other needless move after
a restart or on a full disk, but three wrong reports:

| Bug | Fix |
|---|---|
| When one of its disks fails, a server registers again, and only a report under the new registration confirms a replica. It sent only the statuses that changed, so the idle replicas on its other disks never counted as intact again. The cluster stayed unhealthy, and a move that needed one of them did not end. | A new registration makes it send every status. The test fails before the fix. |
| The server marked its replicas as not compared after maintenance could see them. If the comparison of a sealed replica finished first, the mark stayed, because a complete one is not compared again. | The mark precedes the replica's publication. Found by reading; the race was not reproduced. |
| A replica that an old disk lacked, and that was created on a retry after `ENOSPC`, had no mark. It was empty, and counted as intact until its comparison. | It gets the mark. The test fails before the fix. |

| Finding | Change |
|---|---|
| `bench` had its own ballast, which could be resident. | Package `ballast` serves it and `node`. |
| `status` gave "rack" as the failure domain of three hosts without racks. | It gives "host", or "server" if they have no host either. Placement is unchanged. |

| Left | Reason |
|---|---|
| A replica whose first file can never be created, as on a disk without free inodes, is not moved. Nor is one whose comparison always fails. | The volume counts as degraded, the server logs the error and retries, and an operator can move the replica. Deletes and discards do not need the space that a full disk refuses. |
| A metadata node that is paused keeps the time from which it saw a server as unreachable. If the server returns during the pause and looks unreachable afterwards, the pause counts toward the grace period. | The period restarts if most servers look unreachable after the pause, which is the usual case. The cost is a needless move. Found by reading. |
| Two test packages have the same function that reads a stored file, and two have the same in-memory `RecordWriter`. | Each has about ten lines. |

The 101 pairs of equal or same-shape lines outside generated code are otherwise imports, declarations, message definitions and
short idioms such as a locked getter. `deadcode -test ./...` reports nothing. 7c5b771, which moves read leases to `experiments/`,
removes only their bookkeeping from the default path.

## Fourth reading, the changes for a restart's backlog

A model that did not write them read a1cd6fb, 97fe053 and 152a305 ([restart-backlog](restart-backlog.md)). It found no defect
and changed no code. It ran no cluster, so the times below come from the code.

| Question | Answer |
|---|---|
| Can the key floor make a volume overfill without bound? | No. A key below the floor can still be committed by the two other replicas, and then counts twice until the volume has had no grant for `abandonDelay`. The excess is at most the keys that were outstanding at the restart, and later refreshes do not add to it. |
| Can the assignment after `abandonDelay` lose the voided keys? | No. The bound from the floor is applied after it, in every refresh. |
| Does the floor of a move's target, `fileid.KeyLimit`, count? | No. Adding the target drains the volume in the same transition, and only writable volumes are candidates. |
| Can `Hedger.hedgeCount` leak? | No. One deferred subtraction covers every return. |
| Does a postponement delay the failover after an error? | No. A node-specific error starts the next attempt at once. The final wait after `Misdirected` is unchanged. |

| Left | Reason |
|---|---|
| With 128 hedges in progress, a node that is slow but still answers keeps its calls for up to 250 ms. | The first hedge that wins marks it unresponsive, so new calls avoid it. |
| A postponement uses the hedger's present delay, which an overload of the client can raise to 700 ms after the call began. | A call that begins in the overload has the same bound: [overload](overload.md). |
| No test checks that `async.StartHandler` grows the stack. | If a compiler removes the frame, only speed is lost. |

The new tests fail under each of six mutations: no bound from the floor, no increment or no decrement of `hedgeCount`, only the
next untried node compared, no limit on the postponement, and no recorded answer. Unchanged, those of `rpc` passed 30 runs and
that of `keypool` 10. `go vet` and the linters report nothing in the four changed packages.

It proposed three changes, which were made. If the first two nodes of a group were both silent, the 128 hedges all went to the second,
and the third was tried after up to 500 ms; now a call that has been hedged is never postponed again. The other two were names.

Another model read 625d464, the change feed's elements, and ran nothing. It found no way to lose a tombstone, and [two defects](slow-peers.md#fix) in the use of memory,
which 3296730 fixed as it proposed.
