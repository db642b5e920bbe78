# A deterministic simulation of the whole system

## Problem

Release 0.3.0 fixed about 230 bugs, each with a scripted test, and many later bugs came from earlier fixes. The seeds of `test/fencing` drew eight faults, one at a time.
They never rebuilt the metadata, crashed a metadata node, filled a disk or asked for a move. So no test combined the fixes, or showed that a new 503 ever ends.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where nodes get their clock | A clock interface in every package; `testing/synctest` | synctest. The product gains about 80 lines: a socket interface, a dialer hook and a listener hook |
| Pauses and clock steps | Hold only the node's network and disk; edit the runtime | Edit the runtime. With the first, a node's timers keep running, so it is a partition and not a pause |
| `rpc.processStart`, `async.tickOrigin` | Pass an origin through each constructor; give each simulated process its own monotonic clock | The clock. Both variables are then per node, as in real processes, with no change to the product. `assignChannels` moved into the client |
| Garbage collection | Off, as before; at fixed simulated times; automatic | Automatic, since a day does not fit in memory without it. The bubble has its own run queue, and a goroutine keeps the thread until it blocks |
| The checker | `test/history`; a model of each file | A model of about 100 lines. `test/history` checks 35 s late and has no waiver or rebuild, and convergence needs the model anyway |
| The operator | RPC calls in a fixed order; the real commands, chosen by the text of errors | The text. It tests the messages too, and found two of the bugs below |
| Concurrency in the harness | A mutex for each structure; one that is released while a task blocks | One. A fault is then five lines of sequential code |
| Coverage in a fixed time | Fail at the deadline; continue | Continue, for up to 200 seeds. With five cores, three minutes gave 60 seeds and missed one remedy |

## Speed

One thread simulates about 20 s of faults in a second, or 70 s of an idle cluster of nine nodes. The first prototype reached 10, with twelve nodes. The profile is flat:
the log takes 13%, the controllers 9% and the key pools 9%. A run of 24.6 simulated hours, with 87 rounds and 1,435 faults between idle periods, took 42 minutes. All figures are from a machine with other load.

## What it found

None of these lost a file or gave a wrong answer.

| Seeds | Finding | Fix |
|---|---|---|
| 20 of 104 with rebuilds or lost disks | A rebuild with every disk left volumes incomplete until a waiver. It compared a count of disks with a count of replica ids, which differ after a move that is rolled back | No volume is doubted if every server is present |
| 6 of 100 | After a restart of the majority and the replacement of two stopped replicas, every unsaved id of the volume got 503 for good | A removed replica reports that it has no uncommitted copy |
| 3 of 100 | A delete of an imported id got the same 503 whether or not it was recorded, so an operator could not know that a waiver was safe | The errors differ |
| 1 of 61 | A file whose two holders were lost kept its 503 after the waiver, and stalled its volume's repair. The error named no command | It names `smalti rm` |
| 1 of 70 | A rebuild did not count a server as incomplete if no source remembered its unreadable disk | The server reports a directory without a disk |
| 2 of about 600 | After a waiver, the status reported a retired replica's failed uploads as files that the metadata lacks, until a check every ten minutes | Such a volume is checked every 30 s |

One finding is open:

- **Ids without an acknowledged upload can keep a 503 after only transient faults.** Where a failed upload left two possible copies, nobody can know better. But ids that nobody uploaded to are affected too,
  probably because a removed replica that keeps any uncommitted copy is never asked about a key. The first invariant allowed no such 503, and was relaxed: the application deletes these ids, as their error says,
  and the campaign counts them. That was 22 ids in 88 seeds. Without the exception, 4 of 92 seeds fail. Saved files have no exception.

## Wrong guesses

- **"One faulty server is within the fault model."** A server that was wiped twice in a round lost a voter, and then the learner of another voter. That is two replicas of one volume, and rightly needs a waiver. A round now wipes one volume disk.
- **"Hashing pointers by identity removes all addresses from the schedule."** One replay in 22 differed, and other values of `GOGC` reproduced it. A `select` adds its timers to the heap in the order of their
  addresses, and each addition drew the number that breaks ties. Moving that draw to the timer's creation did not help: one of 24 still differed. A trace of all draws then showed one more in the scheduler.
  The heap's shape decides how often a stopped timer wakes synctest's root goroutine. With no draw for a lone goroutine, 38 of 38 replays matched, and then 1 of the next 17 differed.
  Both changes had treated symptoms. A `select` now sorts its channels by their creation: that seed had differed in 4 of 8 runs, and then in none of 8. Replays use another `GOGC`.
- **A pause of a crashed process** kept its goroutines from ending, and two seeds ran until the timeout. A goroutine cannot be killed, so a crash gives the machine copies of its disks, and lets the old process shut down without a network.
