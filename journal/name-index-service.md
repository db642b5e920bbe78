# Running the name index

## Problem

The state machine and the node existed, but no command ran them, no file was ever deleted, and the loss of three disks lost every name. The rejected options were reasoned about, not built.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How gateways find the index | The flag `--index` of the metadata nodes | A command of the metadata log: it needs a format, a snapshot record and a rule for rebuilds. Announcements kept in memory: after a restart, an index that is wholly down would look absent, and the status healthy |
| Secrets of access keys | AES-GCM under a key file, before the proposal | Deriving them from the token key: its rotation would revoke all of them, and existing keys could not be imported. Hashing: a signature needs the secret |
| Settings such as the lifecycle day | Part of each node's report; they apply once a majority agrees | Each node proposing its flags: one test flag on one host would expire objects, and the value would alternate during a rolling restart |
| Who deletes garbage | The nodes that report, by a hash of the id that rotates with time | Every node: five times the deletes. Fixed shares: a node that reaches its peers but no volume server would keep a fifth forever |
| The archive's table of contents | The names of its files | Rows of the index, which a restore lacks. A manifest file, which two archivers would have to agree on |
| The identity of a restored index | The restore point, as a config key that is part of the log's cluster id | Each node restoring the newest state: a segment that commits late would give them different rows under one identity |
| Deleting garbage only once its command is archived | No | It would rule out restored names without files, but a full cluster could then neither archive nor free space. `garbage-delay` is 120 archive intervals, and the audit names such objects |
| Deleting orphans | Only by a command that states their number | Automatically: an index that was bootstrapped by mistake would erase every object. For the same reason, pruning touches only the current history and its parent |

## Wrong guesses

- **That the clock reports were the idle cost.** They are 20 fsynced commands a second, so idle nodes now report every 5 s, and a write that finds the time older than 0.5 s first asks all nodes for a report.
  An idle node still took 9.5 to 9.8% of a core (load average 12 to 28). A longer probe interval changed nothing, since it was already 0.96 s. The profile had shown the cause:
  a log whose history nobody confirms exchanges positions every 30 ms, and only metadata nodes confirmed theirs. An index node now confirms its log after each report, and takes 0.7 to 0.8% (load average 60 to 90).
- **That an expired lease means a dead gateway.** The log time jumps after an outage, during which nobody could renew. A node now collects leases only half a lease after its own reports have resumed.
- **That the archive needs a complete listing.** After a rebuild of the metadata without some disks, every listing is marked as incomplete for good, so the archiver and the audit never worked again
  (2 of the first 20 simulated seeds). A missing file only makes the restore point older, so both now proceed, and say so.
- **That Pebble returns an error when its disk is full.** Its `Open` flushes the write-ahead logs, which it creates even when they are disabled, and repeats a failing flush forever. The simulation hung there. The store now removes those empty files first.
- **That the runbook for files without a holder covers objects.** `ls` and `rm` never touch reserved collections, so one such file kept its volume degraded forever (1 of 125 seeds). `admin index delete-unreadable` ends that.

## Measured

One run of `TestLoad` with 100 million preloaded names (99 bytes each) at 40,000 names/s, on tmpfs, at a load average of 67 to 92: p50 3.1 s, maximum 17.3 s, 35 µs of CPU for each name at one node, and 454 MiB.
The CPU time equals that of an almost empty store, 34 µs, which suggests that the nodes lacked cores. It needs a repetition on an idle machine.
