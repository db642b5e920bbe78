# Backups

**Problem.** Replicas do not survive a lost site, or an application that deletes the wrong files. `ls | get` copied everything each time, lost names and types, and no cluster accepted the old ids.
[The manual](../docs/backup.md) has the commands and the current figures, and [the format](../docs/formats/backup.md) the objects. Options without numbers were rejected by argument, not built.

## Where it runs

The commands are clients. They keep their state in the target, and read content through the replicas' ordinary read path, so they do not know how a volume is stored.
The core has seven admin procedures, two commands in the log (`RecordBackup`, `ChangeRestore`), and `LoadRows` in the index.

| Rejected | Why |
|---|---|
| Volume servers push their volume files | Each of 600 servers needs the key and the target's credentials. Compaction and encoding change the files, so the increments are large, and deleted bytes are copied |
| A follower cluster | It repeats a wrong delete within seconds |
| A cursor in the change feed | The feed forgets, and a rebuild restarts it. The difference of two bitmaps needs no history |

A run lists one digest for each volume, of its description and bitmaps, and skips those whose digest is in the manifest. A volume that is not confirmed has no digest, since its bitmaps may lack deletes.

## Objects

| Option | Result |
|---|---|
| An object for each file | 4 billion requests, and thumbnails copy no faster than with `rclone` |
| An image for each volume | One erased file rewrites 30 GB. It needs multipart uploads, whose abandoned parts a store keeps and bills |
| A key for each file, which erasure forgets | 32 bytes for each file in the records, which every change rewrites. The ciphertext stays, so space needs a rewrite anyway |
| **Segments of 8 MiB, rewritten to erase** | One `PutObject` each. A larger file takes chunks of 16 MiB |

The manifest has a summary of each volume, and names a record with the rest. With everything in the manifest, each run would write the keys of 4 billion files.

**No lock.** A lock in an S3 store needs a clock, and a killed run leaves it behind. Instead each run writes below the next generation's prefix, and commits by creating that generation's manifest if it is absent.
Cleanup never touches a later generation. The cost: the loser of two overlapping runs has worked for nothing.

**Shared backups.** A manifest for each range would let the index be newer than some range, and name files that no range has. So one host checkpoints the index, then starts the others, and commits all results in one manifest.

**Encryption.** Tink's streaming AEAD takes a symmetric key and associated data, which binds an object to its name. `age` has no associated data, so a store could swap two objects, and it wants a recipient or scrypt for each object.

**The SDK.** Only its S3 client is linked, not its `config` package. So credentials come from the environment, and no command contacts an instance's metadata service. Roles need a wrapper that exports their credentials.

## Restore

| Option | Result |
|---|---|
| Restore native files as imported ones, through maps | A batch's ids (`fid_N`) share a signature that a map cannot express, and every read would pay for the map for ever |
| Create sealed volumes, and push copies as repair does | The commits need a second way into the log, and a second way through a rebuild |
| **Create each volume with its id and secret, and upload** | Replication, votes, checksums and failover are those of any upload. A restore pays for three copies and a commit for each file |

"Never 404 for a file that is still to come" took no new read path. The ids below the new cluster's first volume are an unknown range, as after a rebuild, and a volume in progress is marked as one that may lack files. Both answer 503.
The state of a restore is the cluster's own bitmaps, so a repetition uploads the difference.

A delete must normally come from a replica, for [reads without the log](outage-reads.md). A restore records tombstones directly, but only for keys that it never uploads, which no replica can serve.
A repetition with a longer `--exclude` sends ordinary deletes.

**The ceiling.** The source may have issued ids after its last backup, which applications have stored. A new cluster that issued them again would serve other content under those URLs.
A margin above the highest id is a guess about the future. A ceiling that the source's log enforces is a fact. It is 2^24 - 1, which is 55 times the volumes of a 9 PB cluster, and leaves 255 such ranges.
The catalogs on the disks do not have it, so that a rebuild gains no state; the next backup records it again.

**Named tokens** are in the manifest but are not restored, since the restore would revive those that were revoked since. Read keys are restored, because signed URLs depend on them.

## The index

A backup copies the files of the index's archive, which are already incremental and consistent, instead of listing the buckets. A hold stops the index's garbage collection meanwhile: otherwise an overwrite would delete a file that the checkpoint names before it is copied.
The hold lapses after two minutes without contact, so a killed backup delays erasure by no more than that.

The index's own restore needs its archive in the same cluster, under the same ids. So `smalti restore` rebuilds the rows in a temporary directory, and loads them into the running index.
Files of the object collection that no row names get tombstones, so unfinished uploads leave no garbage.

## Erasure

Retention counts from the run that finds a delete, since the cluster keeps no time of a delete. That is also why `--deleted-since` may save too many files, never too few.
A file that the cluster knows neither as saved nor as deleted stays live in the backup: an absence is no evidence of a delete.

## Rates

The goal for photos was 80% of the slower side. It holds over a link of 1 Gbit/s, and not over loopback, where the baseline only sends one buffer again and again, and the backup also reads and encrypts on the same busy cores.
With `--max-rate` out of the way, at a load of 31 to 42, 16 writers reached 44–46% of plain `PutObject` calls (1.3–1.6 GB/s), and 32 writers 52–58%. The default stays at 16, which halves the memory. No profile was taken.

The p99 of uploads, alone and during a backup, in ms, at a load of 34 to 45: 8.0 and 8.2, 3.4 and 16.3, 9.8 and 8.9, 7.4 and 10.1, 9.8 and 9.7, 6.2 and 4.1, 4.5 and 8.9, 6.3 and 6.5, 6.3 and 7.3, 5.2 and 7.3.
The two pairs above the goal of +50% have the two lowest baselines, so they may be noise. That needs an idle machine, and real disks.

## Mistakes

- Full disks make an upload fail as "sealed". The restore took that for a closed volume, and `--skip-damaged` would have given its files up. The simulator found it. Only a refused token now means that.
- A run that overlapped a later one found objects erased, and reported damage. The simulator found that too. It now checks for a newer manifest first.
- An export caught up with the log before the volume's confirmation, so it could miss the deletes that the replicas repeat. It now catches up again.
- During a restore, `smalti status` advised a rebuild or a waiver for the incomplete volumes, either of which would have ended the restore.
- A rebuild of a restored cluster visited each of the 16 million unused ids.
- An import can publish a map whose parts were saved after the run had passed their volumes. A run now repeats the import volumes whose maps have changed.
