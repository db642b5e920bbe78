# A status that needs evidence

## Problem

Release 0.1.0 called a cluster healthy unless it had noticed something wrong. It passed `status --check` while a server lacked
500 of 500 files, while a disk hung, and while every upload got 503. Two copies, one and none gave the same line. Without a
majority it listed every volume server as down and showed "0 B" stored. Its counts came from the controller's sweep, which
takes five minutes for 300,000 volumes, so they were up to ten minutes old.

## Do uploads work?

| Option | Verdict |
|---|---|
| Derive it from the state: a writable volume with two reachable replicas | Misses volume servers that reach the metadata nodes but not each other |
| Failure counters in heartbeats | An idle cluster has no evidence, and that is when runbooks ask |
| Really upload, read and delete a file | The strongest evidence. Rejected: an open page would write 86,000 files a day with a monitor token, each of which is garbage that triggers compactions of nearly empty volumes |
| A dry run: a coordinator asks the other replicas over the replication connections, and runs a read barrier | Chosen, for four random writable volumes. The disk probes supply the evidence of real writes |

None of the rejected options was built.

A drain on a cluster of three servers stopped all uploads once the writable volumes were full. Reporting that was not enough: such
a drain is now refused. A drain that merely has no target yet is still accepted, and shown as stuck.

## Is data at risk?

- A replica's own count is not evidence, because a server that misses uploads does not know it. The held bitmaps at the
  metadata nodes are. Under load they always lack the newest files, so the first idea, "any unheld file is a problem", would never pass.
- Waiting in the request for the unheld files to be reported would make each status take over a second under load.
- Following one unheld key for each replica fails, because five nodes' key ranges interleave and the lowest is often new.
- Chosen: every 1.5 s the controller keeps each unsealed replica's unheld set. A file counts as missed if it is in the set before
  the last one and is still unheld. A missed copy is therefore reported after 1.5 to 3 s, and stops counting when it is repaired.
  [The samples changed later](#false-alarms-under-load).
- The counts come from a whole pass over the volumes for each request, shared for 50 ms per 10,000 volumes. Incremental counters
  would have to follow reachability, which is not in the log.

## Tokens

Tokens are not stored, so a node can only report the expiry of those that it has seen in use. The first alert, "expires within
30 days", would fire for every short-lived token. It now needs the same expiry to have been reported a day earlier.

## `admin compact`

It ran until no replica had garbage, which never happens while files are deleted. The first reply now names each volume's
current grant number, and a replica is done once it has finished a later grant. The state stays with the caller, so the command
can change nodes.

## Wrong guesses

- A stuck drain was first only reported. The runbook for removing a disk of three servers runs a drain that exits with 1 and then waits for
  `status --check`, which would never have passed. The command now starts no drain that has no target.
- The pass over 300,000 volumes was estimated at 40 ms. It took 240 ms on a busy machine, so a page that stays open costs about a sixth of a core.
- At 40,000 uploads/s on separate machines, five of six calls in the first 12 s of a cold start said "degraded" with no fault. Third copies probably
  lagged by more than 1.5 s; that guess was wrong too.

## Listing

`smalti ls` printed 1,177,042 ids in 0.69, 0.41 and 0.54 s on a busy machine. On an idle one it listed 2.5 to 3.0 million a second beside 40,000 uploads/s. Their p99 in ms, in six
series of the order without, with, with, without: 8.0, 8.4, 9.1, 16.8; 8.4, 8.6, 8.8, 28.5; 8.6, 8.4, 8.8, 8.7; 7.5, 7.9, 15.2, 8.2; 8.3, 8.0, 8.1, 14.5; 8.5, 8.7, 9.4, 13.6. The fourth
run is often slow, which we did not examine. Against the first runs alone, the median with a listing is 4% higher.
The metadata does not record batches, so a file that was uploaded as `fid_2` is listed under its separately signed id. Comparing text would call it an orphan,
hence `--except`.

## Not checked, and found late

The dashboard's queries parse with promtool, and its metrics exist on running nodes. It was not loaded into a Grafana server.

The end-to-end test of a restored disk failed in most runs: a replica counted only absent files as missing, not the present ones that it had yet to verify. It now
counts both, and the test passed 12 of 12. In the outside check at 40,000 uploads/s, `status --check` passed only 8 of 183 times, most of them during faults. The next section explains it.

## False alarms under load

With no fault, `status --check` passed 1 of 6 calls at 40,000 uploads/s, and once said AT RISK. We suspected the 1.5 s for a third copy. Polling
the status under the load of `make test-faults`, and then logging each key that counted as missing, showed five causes. Slow third copies were not among them.

| Cause | What it did | Change |
|---|---|---|
| The first comparison of a replica counted every unheld file, also in a volume that had just been created | Each new volume was degraded for 1.5 to 5 s | A replica reports such files only if it may have been offline. The others are left to the held bitmaps, where their age is known |
| A metadata node without an old enough sample counted every upload in flight | "No complete copy" for 3 s after its start | The oldest sample of the last 3 s counts, however young. Samples are taken every 0.5 s |
| Closing any replica changes its server's incarnation, which voided the notices of all uploads in flight | After each move or drop, a few third copies were stored but unreported for 5 to 10 s | Such a copy is verified at once |
| A replica that missed an upload, as after a race of two contents, needed two comparisons to tell it from one in flight | Two copies for 2 to 4 s | The coordinator names the key |
| Three replicas that each lacked another file counted as no copy | "AT RISK" and "Reads failing" while every file had two copies | Copies are counted for each file |

The third was found last. After the other fixes the check passed 18 of 73, 44 of 60 and 42 of 50 calls, no better than before: one volume server's change of a
counter is invisible in any metric. It also reproduced at 2,000 uploads/s, so load had never been the cause, only the number of uploads in flight.

The old samples could also hide a fault. Their age was counted in rounds, which stretch when proposals are slow, and a node that had been cut off took
a minute's commits for uploads in flight. A sample now follows a read round, and expires by the clock.

Shorter gaps between comparisons were the alternative to naming the key. They would fetch photos whose third copy is merely slow, from a disk that is already behind.

| Commit | Calls that passed, in three runs of 25 s |
|---|---|
| `22f1d6b` | 34 of 58, 51 of 68, 23 of 47 |
| `cddc1c8`, with those five changes | 54 of 55, 58 of 60, 41 of 41 |
| `2b3aa00`, which also accepts a new volume before its first heartbeat | 68 of 68, 60 of 60, 64 of 64 |

The load was that of `make test-faults`, with its moves and seals and no fault, on a machine that other work overloaded. The median rate of the last row was
39,300 to 40,200 uploads/s; two of the earlier runs reached only 28,000 and 15,000.

Left as it is: a sealed replica reports every unheld file, so the uploads in flight at an `admin seal --immediate` can count as missing for one heartbeat.
