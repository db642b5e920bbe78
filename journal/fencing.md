# Fencing moved, cloned and restored disks

## Problem

Release 0.1.0 gave no wrong answer under crashes and partitions, but did when an operator handled disks:

| Fault | Result | Cause |
|---|---|---|
| A new server starts on one disk of another | 80 to 100 of 200 deleted files were served | The old process took a new id and kept its replicas, whose tombstones went to the old id |
| The same, or an address is reused | 15,000 volumes in 10 minutes | Two processes took one id from each other |
| A server starts on a copy | Two contents got 201 for 1,368 of 1,441 ids | Both voted as one replica |
| A disk is restored twice | The content of a failed upload was served | A held bit described the other copy |

[Identity and fencing](../docs/identity.md) has the result. This entry has the choices.

## What the token names

- **The server's registration.** The obvious token, and wrong twice. A server registers again when one of its 12 disks fails, which would
  refuse the commits in flight on the other 11. And a server that has lost one disk to a copy registers later than the copy, so it has the higher number.
- **The grant of a disk.** Chosen. It changes only when the disk is opened again.

The proposer checks the token, so the commit command is unchanged. The check of both holders takes 50 to 54 ns with 12 disks, beside 228 to 264 ns
for the rest of a file's work in the state machine (`BenchmarkCheckTokens`, `BenchmarkCommitFile`, three runs on a busy machine). At 40,000 uploads/s
that is 0.2% of one core. We did not measure an upload with and without fencing: the difference is below the noise of that machine.

Three holes appeared only when we wrote the argument down:

1. A refused commit was answered with the file's state. That is *saved* if the other content won, so the loser still got 201.
2. A superseded process reads held bits that its successor set. A metadata node can apply those commits before the registration,
   because they commute and it does not. So held bits count only after a later `Sync`, and a takeover is a conflict key. It costs one more round trip at the first read of a volume.
3. "A superseded process never registers again" would halt healthy servers: a paused metadata node can propose the hedged request of
   the previous process. Hence the observed index in the request, which costs a restart one more ordered command.

## Who wins

"The newest registration wins" is safe, but lets a month-old copy displace the original. "The first wins" needs to know that a
process is dead. We use the second as a best-effort check and the first for safety. A refused copy stops offering its disk after a minute; otherwise it would take over at the original's next pause of a second.

A wiped server used to inherit the id at its address. It now gets a new one, and the old server's disks count as missing, so repair still starts at once.
Halting that old server was the first plan, but then a copied config file stops a healthy server. It renews its registration instead.

## Held bits

| Option | Why not |
|---|---|
| Commit a digest with every file | 16 bytes for each of 4 billion files, against two bits |
| Pin the digest of every fetched file | Unbounded after a restore, and misses the votes of a superseded process |
| Distrust the bits after every restart | After a power loss of all servers, no holder is left to compare with |
| Distrust them if another copy has registered since | Chosen |

The disk must store its generation before it registers. Storing the token afterwards is simpler, but a crash between the two looks like a restore.

Fencing made the key floor needless for a replica that has loaded the committed keys after the window, so slow uploads now survive a rolling restart.
That opened a hole, which a review of the code found and the seeds had not: an outdated copy did not serve its unproven content, but still voted for it.
The workload had never repeated a failed upload. It does now.

## Seeded tests

The log's simulator has no goroutines, and the volume server is made of them. `testing/synctest` runs it unchanged: about 30 simulated seconds of faults took 4 s.
A goroutine that waits for a mutex stops that clock, so two waits became channels.

A seed did not give the same run. We removed the causes one at a time, in an overlay of the Go runtime, and compared a hash of all answers and their times:

| After removing | Runs that differed from the most common one |
|---|---|
| The runtime's random numbers, preemption, the collector and mutex timing | 2 of 4 |
| The monitor thread | 4 of 10 |
| The order in which a context cancels its children | 3 of 15 |
| Instead of that: addresses as the hash of interface keys | 0 of 15 |

With the fix in place the seeds gave no wrong answer, but they and the scripts found two other bugs:

- A disk that left a server's configuration was replaced at once, so it was copied while it moved. It now waits 10 s.
- In 11 of 120 seeds the repair had not ended after five minutes. Of the seven that we examined, two only waited for the grace period.
  In five, a moved disk had brought a second replica to the server of a move's target, which never opened the target.

Seeds 1 to 200 now pass. The first seed that finds each deliberate bug changes with the code; at the time of writing:

| Deliberate bug | Wrong answer | First seed |
|---|---|---|
| A superseded process takes a new id and keeps its replicas | A deleted file | 13 |
| Commits are not fenced | Two contents | 6 |
| An outdated disk trusts its held bits | Two contents | 1 |
| An outdated disk votes with an unproven copy | Two contents | 103 |
| A refused commit reports the state of its file | Two contents | 6 |
| A restored replica votes again for a committed key | Two contents | 1 |

96 seeds missed the fourth while the simulated network still delivered a dead process's commits after a partition, and restores waited for repair.
