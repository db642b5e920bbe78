# Disk health

## The problem

In 0.1.0 a disk left service only when a write to it failed. Three XFS disks of sealed volumes were shut down 70 s apart, nothing
was copied, the status stayed healthy, and the files were lost. A hung disk kept getting assigns, and 600 hung reads a second
crashed the server in 18 s, one thread each. One bad directory kept a server of twelve disks from starting.

## Where to look

| Option | Result |
|---|---|
| Checks at the call sites of the storage engine | Not built. That was the design of 0.1.0, and every site that it forgot was a bug |
| A wrapper of the file system interface | Chosen. The catalog and the lineage were written later, and are covered with no code of their own |
| SMART and the kernel log | Not built. They need privileges, and see neither an unmount nor a frozen file system |

The wrapper takes one mutex before and after each call. A cached read of 4 KiB takes 1,199 ns instead of 1,026 on one core. With 16
cores on one disk it takes 1,271 instead of 229, so a disk is limited to about 800,000 calls a second. Reading the clock outside the
mutex gained about 100 ns alone and 200 ns contended. All figures here are from a busy machine, unless they say otherwise.

## Slow or busy

| Measure | Why not |
|---|---|
| Latency above a limit | A saturated healthy disk has latencies of seconds |
| Latency against the server's other disks | Load is uneven, and a server may have one disk |
| Busy time divided by the time that a reference disk needs for the same calls | Chosen. A queue raises both alike. A call counts for no more than it took, or cache hits would conceal a slow device |

Two wrong guesses:

- The probe repeated its I/O only on a disk with under 20 calls between probes. A disk capped at 20 operations a second was then not
  found slow in 60 s, because cached writes exceeded that count. The criterion is now time in calls, and it takes 7 to 8 s.
- At a load average of 330, a directory in memory was reported slow: the wait for a CPU after a system call counted as the call.
  The lateness of the watchdog's own timer is now added to the reference time. Ages are counted in its ticks, so a paused process has no hung calls.

## Hung reads

A system call cannot be interrupted, and the first hung read is not known in advance.

| Option | Result |
|---|---|
| Refuse reads once the disk is known to be slow | The reads of the first 2 s hang |
| The wrapper abandons a call after a timeout | Not built. It cannot tell a client's read from an index lookup of a commit, which must wait |
| The request reads in a second goroutine, and races it with another replica | Chosen |

That goroutine is not free. With the first version, a quiet machine served 334,000 reads of 4 KiB a second where 0.1.0 served 374,000,
together with all other changes up to then. A comparison on the busy machine could not separate the wrapper from the goroutine: 72,000 to 99,000
reads a second with neither, 76,000 to 91,000 with the wrapper, 75,000 to 83,000 with both.

## An empty mount point

| Evidence that a directory had a file system of its own | Why not |
|---|---|
| It is on the root file system, and others are not | All of them may be unmounted, and test clusters share one file system |
| Each disk lists its siblings | The same, and a server may have one disk |
| `/etc/fstab` | Containers and mount units do not use it |
| An explicit format command | Replacing a disk would take one more step, and every existing procedure would break |
| The last heartbeat has the length of each mount point | Chosen. It costs 2 bytes a disk, and one call at a start with an empty directory |

Path, health and reason are fields of the heartbeat's disk status, which 0.1.0 stores unread. Paths add about 20 bytes a disk to each
heartbeat. In the registration they would cost nothing, but would be ordered state that needs the new cluster version.

## Faults of many disks

More than a quarter of a server's disks is the rule in both the watchdog and the scheduler. The end of such a fault is the hard part:
the disks recover one by one, and the last look like single faulty disks of great age. The watchdog was written with that in mind and
the scheduler was not. `make test-disks` moved a replica after all twelve disks had stalled for 65 s. Both now restart their clocks.

## What the injection of errors found

`TestEveryCallSurvivesEveryErrnoAndAHang` fails one call of a disk's whole life, cuts the power, and looks for every acknowledged file.

- One failed read during recovery dropped an acknowledged file from the index. A read is now repeated once.
- Compaction dropped the records of a file that had vanished. That now fails the disk first.

Reading the code for it showed a third: compaction kept an unreadable record after `EIO`, but not after `ENODATA`.

## Complete only on evidence

The first comparison after a start counted no absent file of an unsealed volume, since each might have been in flight. It now counts all.
Polling sealed replicas was rejected: every 10 minutes would be 1,500 bitmap transfers a second. Their files cannot change, so the probe
only checks that each still has its name.

The totals of the status came from a sweep that takes 5 minutes at 300,000 volumes. A whole pass takes 240 ms
(`BenchmarkTotalsOf300000Volumes`), and is reused for 1.5 s.

## The third copy

It was reported once a second. Adding the reports to commit calls would cost no call, but commits are refused in a sealing volume and
carry no pinned digest. An interval of 40 ms costs at most 25 calls a second for each server, and was chosen for its simplicity.
Its cost at 600 servers was not measured.

## Alerts in a running Prometheus

promtool had shown the rules to be right, but not their delay. `make test-disk-alerts` gives 20 idle disks a fault, at different phases of the probes and scrapes. Seconds until the alert fires, one run each:

| Scrape, evaluation | Shut down or unmounted | Hung | Slow |
|---|---|---|---|
| 10 s, 5 s | 2.2 to 9.4 | 15.0 to 25.6 | 17.8 to 29.4 |
| 5 s, 2 s (chosen) | 1.3 to 5.1 | 13.5 to 18.9 | 19.5 to 22.9 |

The first passed, but its worst case is 33 s: 8 to detect, both intervals, and the rule's 10 s. Those 10 s stay, since a stall of a few seconds is no fault.
