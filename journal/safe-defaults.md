# Safe defaults

Release 0.3.0 could lose, expose or deny files with no failure at all. Most of these faults were documented: the manual told users to run `sync`, to publish only `fids`, and to check
an orphan list by hand. This entry has the options for each. None was chosen by speed, so there are no timings; the costs are stated as work.

## Orphans

`ls --except known-ids | rm -` deleted each file that was saved after the export.

| Option | Result |
|---|---|
| Omit files newer than the list | The metadata has no time for a file, `?ts=` sets the stored one, and a list's own time is the end of its export, not the start |
| Omit unsealed volumes | A volume can fill and seal between the export and the command |
| **Intersect with a listing from before the export** | Chosen. It needs no clock. File times only catch the wrong order |
| Also demand a minimum age of that listing | A long export satisfies it without any wait, so it protects only the small sites, which need it least |

The listing costs one bit of memory for each key, and 12 bytes for each imported file. A file whose id the application records later than the operator's wait is still listed.

## Erasure by `admin compact`

The command printed `Done.` with 600 copies of deleted files left below 1% garbage, and with 104 on a stopped server.

The first guess was a threshold of 0 and an error for unavailable replicas. The reports in the metadata cannot prove an erasure, though. They lag by a heartbeat, and show none of these:
a delete that the replica has not applied, a download that defers one, a retired replica, a displaced copy, the journal, and the eighth of the garbage that a resumed compaction may leave.

So each volume server is asked. "No garbage" never holds while deletes continue, so the command records each replica's last segment once the earlier deletes are applied, and waits
until that segment is gone. It costs one comparison of each replica, a second without a journal on each busy disk, and a route from the operator's host to the volume servers.

## Machines with several addresses

| Option | Result |
|---|---|
| `host` defaults to `/etc/machine-id` | Clones of three images would be three hosts, and nearly every volume would move. Containers have none, or that of their image |
| `host` defaults to the kernel's boot id | Right for clones and containers. But in an upgrade or after a reboot, the servers of one machine change their label one by one. Two machines then count as three, and volumes move |
| **Keep the label, and merge labels with equal boot ids** | Chosen. A host is never split, so only volumes that have two copies on one machine move |

The id is in the heartbeat, 9 bytes, and not in the registration, so it takes effect at the finalize without a restart. Virtual machines on shared hardware still need `host`.

Six servers on one machine, with six addresses, were upgraded from 0.3.0 under uploads. While the setup changed their labels one by one, 16 of 28 volumes moved, which confirms the second row.
The first version of the merge also moved 9 of 43 volumes in one of six finalizes. The ids arrive over a second, and a partial merge has three to five hosts. Now nothing is merged until
every server has reported, and six further runs had no move and no failure in 3,003 uploads. A server that dies within that second defers the merge until it returns or is removed.

A new server has the same gap, between its registration and its first heartbeat. It counted as a second host, so the volumes of a single machine started to move to it.
When twelve servers joined three, all 4 sealed volumes moved in each of four runs. Repair now takes no target before its first heartbeat, and none moved in four runs.
Merging nothing in that gap was rejected without a run: new volumes could then have had three replicas on one machine.

## 507

With two full disks, the third replica stores the content, and may repeat the upload after a restart of the metadata. That case is now 503 `sealed`.
Changing only the status would make 507 a race, since the voting ends at the second refusal. So the coordinator waits for the third vote, under the usual watchdog.
The Go client does the same for its own attempts: after a hedge or a retry, a 507 speaks for only one of them.

## Smaller decisions

- **Batches.** `fid` is the first separately signed id. The opt-in is a setting of each process, not of the cluster, so one gateway can serve an old application alone.
- **Caching.** `no-cache` keeps the bytes in caches, and costs one request for each view, which gets 304. `no-store` would cost the transfer too.
- **Resumable protocols.** Refusing empty uploads would break valid ones, and miss a first chunk. Refusing every `Upload-*` header would break the clients of the IETF drafts that send
  a whole file. So a table has the values that mark a partial body.
- **Paths.** They are cleaned in place: a redirect makes some clients drop the body or the token. `path.Clean` on the decoded path would let `..%2F` in a user's file name select another file.
- **`get -`.** It syncs each file, up to 128 at once, and each directory at the end. One `syncfs` would be fewer calls, but misses mounts below the directory, and exists only on Linux.
- **Repeated uploads.** A vote carries the stored attributes only if they differ, so a first upload sends and reads nothing more.
