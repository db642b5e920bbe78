# Serving only from cluster version 3 on

## Problem

Release 0.3.0 ran at cluster versions 1, 2 and 3, and beside programs of 0.1.0 and 0.2.0: 80 version comparisons in 47 files.
Sixteen of its 32 known issues named an old version. At those versions no delete waited for a disk and no copy had a commit mark,
so none of these could be fixed without ending the rollback.

## Decision

A cluster below version 3 serves no client. It passes through three phases (`metadata.MigrationPhase`), and each 503 names the next command.
The finalize has every disk sync all deletes and drops, and then fences all other copies with a declaration of loss.
A copy without a mark in an old volume is served only once it equals that of another holder.

| Question | Options | Choice |
|---|---|---|
| Target of `--migrate` | Version 3, or 4 | 4. At 3, release 0.3.0 could serve a half-migrated cluster, and the declaration needs 4 anyway |
| A node without `--migrate` | Exit at once; or run the log and refuse | Refuse. A node that lags or has an empty disk also has a low version, so only a majority can tell. Both old releases roll back from that state |
| Location of the gate | Every volume server; or the metadata nodes | Metadata nodes. Every read, upload and delete already calls one, so the volume servers need no state |
| Absent disks | Wait for repair and `remove-server`; or declare them lost | Declare. Repair needs reads, which would open the gate |
| Comparison of old copies | Treat them as missing and let repair find an agreement; or one call to one holder | One call. Repair's agreement needs all three replicas, so one stopped server would refuse every old file. Not built, so not measured |
| Replicas that a move added | Trust them; or compare them too | Compare. An earlier release may have copied a wrong source |

## Measurements

One run each on a busy machine with 32 cores: 3 metadata nodes, 4 volume servers, 95,000 files of 1 KiB.

| | From 0.1.0 | From 0.2.0 |
|---|---|---|
| `smalti dev --migrate`, until it serves | 1.9 s | 1.7 s |
| Background comparison on one disk | 95,052 copies in 72 s, beside the repair of a lost server | 64,689 copies in 52 s |

Hard disks will be limited by their seeks: two header reads for each copy. In volumes of 0.1.0, each comparison reads both copies whole.

## Wrong guesses

- The first background pass waited for an idle period after every file of 0.1.0. Its catalog then grew at a quarter of the rate of the pass for 0.2.0. Only files over 64 KiB wait now.
- A minimum loss epoch stood for "the early deletes are synced". A plain declaration sets that too, so the finalize got its own record.
- A rebuild took cluster version 4 for proof that every delete is on two disks. `--migrate` raises the version before the finalize syncs them, so positions now carry `is_migrating`, and the finalize ends with a sync of one without it.
- `smalti status` said "Reads working" during a migration until it was tried on real processes.
- The volume server's unit tests had always run at version 1, because their fake metadata sent none. One expected 202 from disks that failed every write. Several of the scheduler's did too.

## Cost

- Clusters of 0.1.0 and 0.2.0 have one outage, or pass through 0.3.0.
- That release marks old files from their held bits alone, and no mark tells its origin. So all marks are compared until a flag for the replica records a whole pass. Treating them as absent would refuse a file with two holders while one restarts;
  verifying them on silence would let a repair spread a wrong copy. So a marked copy is served on silence, but stays unverified. A server of 0.3.0 vouches for its own copy, so no marked copy is replaced before the finalize.
- Earlier backups of the volume disks become useless, except for `smalti salvage`.
- Until its comparison, an old file needs two holders. That includes an upload to an old volume whose mark a power loss took.
