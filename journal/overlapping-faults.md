# Checking a deployed site under overlapping faults

The [first outside check](outside-check.md) judged 930 million operations on release 0.1.0 and saw none of its wrong answers. Its peak load was tiny
files through the Go client, its cluster healed between rounds, each server had one disk, and it did not verify the status. `TestOverlappingFaults` closes those
gaps. It was written from the requirements and the manual, without reading the servers' code, while they were being changed. The first check keeps its
schedule, seeds and limits.

## Comparing the status with the disks

| Option | Result |
|---|---|
| Read each file at each replica | Useless: a replica that lacks a file serves it from another. |
| Start a server on a copy of each disk | Not tried. It needs the metadata, and is itself the fault that fencing refuses. |
| Parse the volume format | Not tried. The format was changing, and a parser would share the writer's assumptions. |
| Search all files for markers in the uploaded content (chosen) | No knowledge of the format. A status and a scan of 24 disks took 60 to 270 ms in the cases that we printed. |

A scan is not atomic, so a move or a compaction can hide a copy from it. It makes four passes and counts their union; the later ones read only changed
files, so that a repair has little time to hide a real gap. Each marker is written twice, so neither an inverted byte nor the boundary of a read removes it.

## Staying within the promises

A fault starts as soon as the nodes of the previous one are ready. Two limits remain: one fault at most destroys copies between two healthy statuses,
and an outage waits for the metadata faults in progress, because a node on an old disk must be able to reach its witnesses. A fault of a second replica during a repair counts as an outage.

A repair ends only when the volume is sealed, 62 s after its last assign. In one run of 144 s, that left time for three disk faults. Three episodes in four now
seal the draining volumes, as an operator can.

## False alarms

| Report | Cause | Change |
|---|---|---|
| Assigns of up to 17 s | The assign that a slow `/submit` implies was judged as a short request. | It inherits the upload's flags. |
| Downloads cut short with no fault | The files were deleted while slow clients read them. | Excused once the file's delete has begun. |
| Reads of photos in 1.0 to 1.7 s on separate machines of 2 cores, two of them with no fault | Probably the bandwidth between them. | A photo gets the time that its bytes past 1 MiB take at 10 MB/s. |
| Writes without a majority | A partition of a second replica was one record, both outage and cut, which says that all nodes are cut off. | Two records. |
| One colliding content with two copies | The collision overwrote one of its markers, and a read boundary probably split the other. | The collision is at offset 1,024. |
| A cluster that stayed degraded after a clone | The stopped clone had replicas on its own empty disks, and a dead server is replaced only after 5 minutes. | The test drains and removes it, as the runbook says. |
| HTTP requests of up to 2.2 s at 8,000 uploads/s, while the Go client took 0.3 s at most | Direct and gateway requests were equally slow, which pointed to their one connection pool in the recorder. | 16 pools. The same seed then had no delay over 0.87 s (one run each). |

## Release 0.1.0

Each of nine runs of 38 to 130 s failed, with `SMALTI_TEST_BINARY` set to that release and `-gateways=0`.

| Faults | Violations |
|---|---|
| Any | Both colliding contents saved, and a batch's other file read through the first one's id: at nearly every probe |
| Twice-restored disks | 5 reads of other content; 364 files that lacked a copy under a healthy status |
| Cloned disks | Two ordinary contents saved for one id; one read of other content |
| Power losses; a moved disk | 26, and 9, files that lacked a copy under a healthy status |
| Hung disk | Not in the status after 30 s |

These runs did not reach two known faults of that release: deleted files served after a disk's move, and a healthy status with failing uploads.

## Bugs found

All were in code that had not been released. The machine was shared, so of the delays only those of several seconds were judged.

| Symptom | Fault | Fix |
|---|---|---|
| Uploads to the `fids` of a batch got 403. | A rolling upgrade, with tokens | `fids` is omitted until the upgrade is finalized. |
| A deleted file returned. In another run, two volumes stayed degraded, because the replicas had erased files that the metadata listed. | All metadata disks restored from old copies, and then the current ones put back | The restored nodes acknowledged deletes in the 14 ms before they halted. Deletes and commits now wait for the volume servers' confirmation. |
| `/submit` took 2.6 to 4.3 s to refuse. | A node without a majority | It refuses within a second. |
| An upload got 404. | It lost a race, and the file was deleted while the contents were compared. | 410. |

Two faults of 0.1.0 were also reproduced until their fixes were complete: the losing content after two restores, and replicas on the file system under an unmounted disk.

One failure is unexplained. After both servers of a rack returned with new disks, 5 volumes still had two copies 3 minutes later, with no move running. It came minutes
after the change that gives such a server a new id, and did not recur in two repeats with that seed or in any later run. [The probable cause](scheduling.md#later-findings) was the grace period.

## Imported files

An import is a long sequence of handovers, and a delete can fall into any of them. So the test imports without pause: about every 9 s a new old volume takes the uploads,
while the previous one gets two passes that are killed at random, at times a vacuum, the read-only mark, a last pass, and its removal from the old cluster.

| Option for the old cluster | Result |
|---|---|
| SeaweedFS itself | Not tried here; the guide's test uses it. Every run would need it installed, and its answers cannot be delayed across a switch. |
| A stand-in that writes real volume files (chosen) | 200 lines. One request and one answer in eight are held for up to 100 ms. |

A write at the old cluster is an ordinary operation in the history, so no new rule was needed. Volume files that lack a live file, keep a deleted one or hold other bytes
each give their violation, and no other. The stand-in has one replica of each volume, so replicas that differ are left to the importer's own tests.

| False alarm | Cause |
|---|---|
| `admin forward` refused the stand-in | Its 404 lacked `volumeOrFileId`. |
| A delete with a wrong cookie got 202 | It answered 404, as for a deleted file. SeaweedFS answers 400. |
| Writes without a majority | They had gone to the old cluster. Such a write now counts for neither a refusal nor the end of a run of failures. |

## The first long runs

None gave a wrong answer. None was repeated, and no cause below is established.

### One machine

| Test, seed | Commit | Length | Operations | Longest commit, read, refusal | Violations |
|---|---|---|---|---|---|
| Overlapping, with the upgrade; 20270108 | `62c8bbe` | 16.7 minutes | 37,650,245 | 703, 337, 898 ms | 1 failed gateway request |
| Rounds; 17445860380617335358 | `1796a19` | Aborted after 7.8 minutes | 78,056,930 | 2,994, 2,769, 1,021 ms | 64,128 late answers; a repair over 3 minutes |
| Overlapping; 20270108 | `1b7712a` | 2.8 minutes | 5,477,153 | 704, 218, 811 ms | None |

The gateway's read began 19 ms before the delete of its file, and the connection closed with no header. The check excuses that only after the headers, and was left so.

**The rounds are a regression: 0.1.0 passed an hour with that seed and load,** though not on this machine. A server returned on an old disk 2 s after a pause of several nodes. The late answers that were
printed began within 7 s of that, apart from one earlier refusal. Three minutes later, the metrics still showed a degraded volume or a missing disk. Three earlier repairs in the run had ended in time.
Two guesses, both untested: repair now keeps only a quarter of its rate on a disk that is never idle, and the stricter count of degraded volumes is rarely 0 at this rate.

The degraded cluster had two causes: [a repair of 110 files a second](idle-time.md#the-wait-made-the-repair-of-small-files-30-times-slower), and [false alarms](status.md#false-alarms-under-load).
With both fixed, those two rounds of the seed were replayed four times at 40,000 uploads/s, and the cluster was whole 13 to 28 s after the old disk.
**The late answers were not reproduced.** The old code had none in three such runs, at 20,000, 30,000 and 40,000 uploads/s. Three of the four replays had some, of up to 1.6 s, on a machine that other
work overloaded; the printed ones came before the first fault or after the repair. Reads of the missing files cost extra CPU time for as long as the repair lasts, so a saturated machine remains the likeliest cause.

### Separate machines

There were 5 metadata nodes and 6 volume servers of 8 cores, with TLS. The seed was 20270108, and every audit passed. No id was issued to two recorders, and
a file written without fsync was lost in each power loss. The reclaim of space was not checked.

| Schedule and load | Commit | Faults | Power losses: some, all nodes | Operations | Longest commit, read, refusal | Late | Failed long transfers |
|---|---|---|---|---|---|---|---|
| Overlapping; 6 recorders with gateways and media | `fdfac82` | 35 in 234 s | 2, 2 | 46 million | 5,630, 2,445, 1,118 ms | 7,694 | 1 |
| The same | `1796a19` | 84 in 580 s | 6, 3 | 108 million | 5,435, 6,103, 836 ms | 2,404 | 13 |
| In sequence; the 4 recorders of the earlier runs | `1b7712a` | 11 in 223 s | 1, 1 | 47 million | 748, 770, 827 ms | 0 | 0 |

- The scripts of the earlier runs were lost. The last row is the start of a new schedule with their mix of faults, so it does not show that their failure is fixed.
- In the first two rows the median host was 72% and 80% busy at the end. Most late answers came in the first 2 s of the load, or in the first second after a rack and a metadata node lost power.
- In the first row, 1,323 reads were late while a rack's disks were capped at 20 operations/s. The client's hedge budget was then restricted to overloads, and that group did not recur.
- Gateway uploads took 5.0 to 5.6 s while a rack was down. Some of them raced with other content.
- Most of the failed long transfers were uploads whose connection closed within 0.4 s, several just after an outage.
- At this rate the status was rarely healthy: in 1 of 6 calls before the first fault, and 8 of 183 in the whole second run. So every fault that would have destroyed a
  volume server's copies was reduced to a kill.

## Short runs that found the causes

Each node of the separate machines now injects its own part of one seeded schedule, and records when it did. Power losses, delays and disk caps come from outside.
A fixed schedule cannot wait for readiness, so it leaves 3 s after each fault; a period with too many impaired nodes would count as an outage.
The layout is as above, with the servers in three racks of two and a gateway beside each of 6 recorders. Each recorder runs
`--rate 500 --bulk-rate 6600 --bulk-http-percent 55 --media-rate 3 --probes`, and volumes have 64 MiB.

| Commit | Faults | Median uploads/s | Wrong | Late | Of those, in the load's first 2 s | Failed long transfers | Repair of a server's disk |
|---|---|---|---|---|---|---|---|
| `22f1d6b` | 60 in 321 s | 39,400 | 0 | 13,400 | About 95% | 3 | 155 s, of an old disk |
| `1ec43be` | 56 in 285 s | 39,000 | 0 | 14,500 | About 97% | 0 | 37 s, of an empty one |

| Finding | Evidence | Fix |
|---|---|---|
| Repair of small files took minutes, and up to 26 volumes had one copy meanwhile. | 35 to 140 files/s under load, and 350 on the idle cluster | The source waited for idle time before each file. It now waits by bytes, and up to 128 files are fetched at once. |
| A gateway's `PUT` took up to 7.9 s with a rack down. | Two contents raced, and each had one of the two running replicas. The gateway retried until the third returned. | A split vote asks for a new id at once. |
| Slow transfers were reset after 1.2 to 1.7 s. | Only new connections, at the start or after an outage | The limits on handshakes changed; see [admission](admission.md). |
| The Go client completed 1,150 of 3,000 uploads/s for 1.25 s. | Its reads took 0.3 s, and a gateway's uploads 0.25 s. | Our first guess, the limiter's initial value, was wrong: that is 4,096. The client now assigns before an upload enters the limiter, which did not cure it; see below. |
| After `admin recover`, an id that no client had saved got 503 until its delete, and the status showed its volume at risk. Seen twice on one machine. | Two contents had raced for it. | A restart no longer makes a disk count as outdated, and a race that ended before the seal stays unsaved. |
| 860 to 900 writable volumes at 350 uploads/s, and 104 to 145 s until the status passed. Three runs of three on one machine. | Each restart of all metadata nodes drained more: 584, 977 and 1,763 in 7 s. | Those drains had counted as demand for spare volumes. |

The first run also reported 20 assigns without a majority. Those that it printed began within 5 ms after a cut, by the clock of another machine, and the clocks agree only within tens of
milliseconds. A cut on separate machines now counts from 50 ms after it is in force until 50 ms before its end. On one machine there is one clock, and no margin.

## The final runs

All ran once, at `c454f82`. None was repeated, and no cause below is established.

### One machine

| Test, seed | Length with the audit | Operations | Longest commit, read, refusal | Violations |
|---|---|---|---|---|
| Rounds; 17445860380617335358 | 16.9 minutes | 169,959,762 | 704, 322, 810 ms | None |
| Overlapping, with the upgrade; 20270108 | 15.1 minutes | 35,318,831 | 701, 288, 878 ms | None |

The rounds had failed with that seed at `1796a19`. The second run imported 87 volumes and compared 66 healthy statuses with the disks; its schedule drew no rebuild of the metadata.
Before the final commit, 14 runs of 2 to 5 minutes at about 400 uploads/s gave no wrong answer. A trial of 2 minutes at the
peak rate, beside other work that left it 28,000 uploads/s, had 2,566 late answers of up to 1.3 s.

### Separate machines

Two clusters ran at once, each on its own hosts, with seed 20270108. Every audit passed, no id was issued to two recorders, and a write without fsync was lost in all 214 power losses
of a node. The reclaim of space was not checked.

| Schedule | Faults | Power losses of all | Operations | Longest commit, read, refusal | Late, and implied assigns among them | Failed long transfers | Stale locations |
|---|---|---|---|---|---|---|---|
| Overlapping, as above | 249 in 1,206 s | 7 | 213,357,647 | 2,553, 2,811, 3,363 ms | 14,621; 6,361 | 6 | 1 |
| In sequence, with the 4 recorders of [the earlier runs](outside-check.md) | 58 in 1,039 s | 5 | 191,993,303 | 1,970, 2,150, 876 ms | 309; 144 | 0 | 2 |

- **The sequence is not the earlier one,** whose scripts were lost. It has the same mix without the replaced machine, in another order and with other durations. An old disk without a backup became an empty one.
- **The start of the load is not fixed.** Of 8,059 short requests that took a second, 6,084 began in the first 3 s, 5,393 of them calls of the Go client. Three of the six recorders had most of them.
  Another 1,790 began within 3 s after a power loss of all nodes, as the next fault began.
- In the sequence, all late answers were at the recorder with the scenarios, within 3 s after a power loss of all nodes, as on `3296730`. The three bulk recorders had no commit over 620 ms.
- 233 refusals took a second or more. The longest that were printed were uploads to a server that was cut off one way, just after a power loss of all nodes.
- The three failed long transfers that were printed were uploads that ended within 0.4 s with `use of closed network connection`.
- **The stale locations look like bug 16 again.** After each move, lookups were right for 8 to 100 s. Then the replicas changed, each time across a restart of one of their servers with a full disk, and in one
  case a lookup showed a move in progress. One of the volumes had been moved onto that server 2 minutes earlier. Whether those replicas were incomplete, and so had to leave, is unknown. The check is unchanged.
- A server's lost, old or corrupt disk was repaired in 5 to 63 s. `status --check` passed in 204 of 646 calls during the overlapping faults.
- **The injection drifted.** Each power loss or delay postponed the later ones, by up to 15 s in 400 s, while the nodes' own faults kept their times. So some faults were cut short or repeated, and more nodes
  were impaired than the promises allow for 11 s and 13 s, which count as outages. All outages together took 143 s and 82 s. The times of the delays and caps are bounded by the power losses around them.
- The overlapping load offered 40,500 uploads/s, and its median was 38,900. Its hosts were 29 to 43% idle, and the servers 40 to 60%.
