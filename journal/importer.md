# Importing SeaweedFS volumes

Nine petabytes must move from 600 servers with little spare space, while both clusters serve. [import.md](import.md) has the cluster's side; this entry
is about `smalti import` and the [guide](../docs/migration.md).

## What decides whether a needle is read

Three hosts have each volume, the copies differ without any fault (offsets, append times, compression, types), and a pass is repeated at least three times.

| Option | Why not, or why |
|---|---|
| Merge the local replicas, and let one host own a volume | The replicas are on different hosts, so damage and missed writes would never be repaired. |
| Remember each replica's revision and index offset | Cheap for a rerun, but it says nothing about how another host's replica relates to what was imported. |
| Read every replica, and compare append times | Three times the reads, no times in version 2, and the clocks of three hosts. |
| **Store (revision, deletes, writes) of the key with each entry** | Chosen. SeaweedFS acknowledges only what all replicas applied, so the counts are equal unless one is behind, and they come from the index alone. Times decide only across revisions. |

So local replicas are not merged at all: each makes its own pass against the map, as a remote one would, and resuming is the same code again. The price: two
replicas with one failed write each, of different content, look equal, and the first one imported wins.

A key that a vacuumed replica lacks was deleted or never arrived. Keeping it always would bring back files from a stale disk, and dropping it always would lose the
uploads after a replica died. Keys ascend, so a higher key in the vacuumed replica shows that it was in service; its file's time shows that it was not. With neither, the file is refused.

`FuzzMerge` interleaves acknowledged and failed requests, vacuums of single replicas, and passes. 12,000 seeds found nothing. Of its 300 committed seeds, 3 to 12 fail for each of
four deliberate bugs. It has no clock skew.

Release 0.4.0 [refuses conflicts](import-conflicts.md) in place of these rules about times and higher keys.

## When to switch

One read-only replica is enough for every acknowledged request, since none succeeds after that. But a failed delete stays on the writable replicas, and a power loss
takes different files from each. The importer therefore waits for as many read-only replicas as the superblock names. The guide copies first and marks afterwards, because the
metadata records at most 4,096 refused deletes of a volume.

## Chunked files

The importer joins a manifest's chunks into one file. It reads them by id from the cluster, which forwards or has imported them, so it needs no index of another volume and no other host's disk.

- The first version left the chunks behind when their file was deleted: readable, and never reclaimed. An entry now names a list of them. That costs 8 bytes in every entry of a map.
- The chunks double the file's space until then. Deleting them by default would break ids that SeaweedFS answers, so the guide does it.
- SeaweedFS needs the chunks of a manifest that it still serves, in whichever volume. Only a read of all needles finds those, so the guide starts with a dry run.
- Wrong guess: that a manifest's `size` must match its chunks. 4.18 serves a manifest that states 1 byte for 6,392.

## Bandwidth

`make measure-import`: 1,600 MiB in three volumes, from one XFS loop device to three volume servers with one each. A capped device has 180 MiB/s and 200 operations/s, and no seeks.
Sizes are log-uniform. The time includes the command's start and its last commit. Three runs at `141e42d`, in percent of 180 MiB/s, on 32 shared cores of an AMD EPYC:

| Files | Source capped | Cluster capped | Both | Peak memory, MiB | Cores |
|---|---|---|---|---|---|
| 0.2 to 8 MB | 100, 100, 100 | 99, 98, 99 | 97, 97, 97 | 101 to 243 | 0.4 to 0.5 |
| 10 to 200 KB | 98, 98, 98 | 98, 98, 98 | 95, 94, 95 | 190 to 676 | 0.6 to 0.9 |
| 20 to 100 MB | 100, 100, 100 | 81, 81, 81 | 80, 80, 80 | 37 to 41 | 0.2 to 0.3 |
| 1 to 10 KB | 94, 90, 90 | **76, 69, 68** | **78, 61, 74** | 319 to 618 | 2.3 to 4.2 |

A volume keeps its disk for as long as the cluster keeps up, and yields it when 32 MiB are in flight. A slow source is thus read without seeks. The caps cannot show that gain.

Single runs of the steps:

| Change | Effect |
|---|---|
| Wrong guess: videos lack concurrency. Four for each volume instead of two | 79% and 72% (cluster, both), from 81% and 72%. Dropped |
| Read a video into the page cache in its volume's turn, not in its upload's goroutine | Both: 72% to 79%, and 98 to 40 MiB. Six videos had been read at once, while the cluster waited for the first |
| No cap on the cluster's operations, as a diagnosis | Videos: 99% and 90%. The rest of their gap is the number of device writes for an extent, not the importer |
| 8,192 files in flight instead of 1,024 | 1 to 10 KB, cluster capped: 24% to 79%, and 194 to 655 MiB |
| A file takes another slot for each 8 KiB | Thumbnails: 786 MiB to between 509 and 676 |

The first figures were 142% to 188%: the test counted allocated blocks, and XFS allocates ahead. Its memory figures were wrong too, since `wait4` includes the parent's peak.

With `--disk-rate 20MiB`, a kill after 13 s lost 3.1 s of work. 600 volumes of 11 files took 5.3 s, and 2.2 s when nothing had changed.

## A million files

`SMALTI_TEST_FULL_SIZE=1 make test-migration` runs the guide's commands on one virtual machine of 8 cores. SeaweedFS 4.18 has four servers, 50 volumes of three copies, and a million files
of 0 bytes to 8 MB (mean 1.2 KB), with overwrites, deletes, vacuums, gzip and ten chunked videos. Smalti has TLS, five metadata nodes and four volume servers. Clients read through a gateway, and
upload and delete at both clusters. Each host's importer is killed once, and the guide's next pass restarts it. At the end SeaweedFS has no volume, and every id is read and compared.

| Run at `141e42d` | Dry run | Move | Reads during it | Uploads | Deletes | Ids compared | Wrong or failed | Importer's memory | Peak space |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 27 s | 110 s | 144,962 | 18,406 | 8,576 | 1,018,416 | 0 | 327 MiB | 1.51 times |
| 2 | 21 s | 104 s | 142,919 | 17,669 | 8,238 | 1,017,679 | 0 | 354 MiB | 1.56 times |
| 3 | 20 s | 97 s | 138,787 | 16,691 | 7,938 | 1,016,701 | 0 | 326 MiB | 1.55 times |

`smalti ls` listed as many files as were live in each. Four runs of earlier commits had no failure either. Requests to SeaweedFS itself fail once a volume is read-only; the clients then delete through Smalti.

The first of those runs peaked at twice the old space. It had 18 volumes, and the chunks of later ones kept nearly all of the first batch. So the spare space must cover a batch, and the volumes that took
uploads at the same time as it.

## Memory for each file

From 0.5 to 2.5 million imported files, the live heap of a restarted volume server that has served every map grew by 0.77, 0.78, 0.77 and 0.71 bytes a file.
The same method says nothing about a metadata node: -1.35, 1.90, 1.84 and -1.16 bytes, because the log's tail dominates a heap of 72 MB. In a profile of the last run, the bitmaps grew by 0.53 bytes a file, with
no other allocation near that. [Imported volumes](earlier-figures.md#imported-files-020) compares the state alone with that of native files.

## Not measured

Real hard disks, more than one source disk at their full rate, separate hosts, and the latency of clients during an import at full speed. No SeaweedFS build with 5-byte offsets or from before 3.09 was at hand, so
those two forms are tested only on files written from the format's description. Version 2 is real: 4.18 appends in it to a volume with that superblock.
