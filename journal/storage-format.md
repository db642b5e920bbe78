# The volume format and compaction

## The problem

A volume server must take files of 0 bytes to many GiB, start in a time that does not grow with its data, keep under 4 bytes
of memory per file, and compact on a full disk while it takes uploads. A stalled upload may block nobody, not even a second
upload of the same key.

## Decisions

**A record is valid only at its location, and anything else is ignored.** The header checksum is salted with a per-disk secret
and the offset. This one rule replaced three mechanisms that were planned: telling a torn tail from corruption, undoing a
failed write, and protecting the resynchronizing scan from uploaded content that looks like a record. The price is that a
damaged `disk.json` would make every record look torn, so that file has its own checksum, and a second copy.

**Large files are chunks and a file record that lists them.** Rejected without building:

| Option | Why not |
|---|---|
| Reserve a contiguous range | Needs the length in advance |
| Spool to a temporary file, then append | Writes every byte twice |
| One file system file for each large file | The reference cluster's mean file is 2 MB, so most files would cost an inode and a directory sync |

**Block checksums are running CRCs.** Each is the CRC-32C of the content up to the end of its block. One pass gives the block
checksums and the ETag, and a run of blocks is verified by one call.

**The index is on disk, and not cached by the process.** A small read is two `pread` calls. Only its directory and the entries
since the last checkpoint are in memory. It was a dense array at first; [sparse-index.md](sparse-index.md) says why it changed.

**Compaction is an append.** It starts a new segment, and moves each live file through the same commit path as an upload, as a
compare-and-swap on the file's location. There is no second index, no temporary file and no switch-over, so there is no
compaction-specific recovery code. Rejected:

| Option | Why not |
|---|---|
| Copy to a new file pair and rename | Needs space for all live data, and a catch-up phase for an open volume |
| Only punch holes | No copying at all, but a live 4 KiB file keeps two pages: about 1.75 times the live bytes after 80% are deleted (calculated), against a goal of 1.5 |
| Many small segments | Hundreds of files for each 30 GB volume, and a start-up that lists them all |

Hole punching is kept for the case in which the live files do not fit.

## Measurements

`make test-lifecycle`, on a machine that was busy with other work.

| | 1.04 million files, 152 volumes | 10.07 million files, 1,332 volumes |
|---|---|---|
| First read after SIGKILL, cold cache | 2.64 s | 0.78 s |
| First read after SIGTERM, cold cache | 0.49 s | 0.42 s |
| Resident after the load | 153 MiB | 153 MiB |
| Resident 20 s after a restart (SIGKILL, SIGTERM) | 31, 26 MiB | 48, 45 MiB |
| Peak during that restart | 42, 32 MiB | 65, 65 MiB |

Between the two, the live heap grew by 1.03 bytes per file and resident memory by 2.14. After 80% of 50,100 files were deleted,
each server's files were at 1.02 to 1.03 times the live bytes 4.9 s later.

## Bugs and wrong guesses

- **A failed fsync survives a restart.** Linux marks the pages clean, so a restarted process reads records that the device never
  got, and would confirm them. Recovery now syncs and then evicts the tail from the page cache before it reads it. Found while
  modelling failed syncs in the in-memory file system.
- **A chunk did not name its file.** If a chunk file was lost, new chunks took the same offsets, and an old file record would
  have returned another file's bytes with valid checksums. Found by reasoning when chunks got their own file; an upload id now
  ties the two together.
- **"Missing: 0" before the first comparison.** A restarted replica reported no missing file until maintenance had looked, and the
  scheduler took that as proof that a rolled-back disk was intact.
- **One broken disk stopped the whole server from starting,** although a disk that failed later did not.
- **One flipped bit in `disk.json` kept a server from starting.** The random fault test found it. Refusing was safe but needed an
  operator, so the file now has a copy, and each is restored from the other.
- **A dense index assumes dense keys.** With plain uploads, 50 to 100% of a volume's keys are used. A test client that abandoned
  ten ids for each upload made the indexes 31 MB beside 120 MB of live copies, and missed the limit of 1.5 times the live bytes
  in runs of 8 minutes (5.9 times one copy, against 4.5). Frequent restarts add to it, because each discards prefetched keys.
  [sparse-index.md](sparse-index.md) has the fix.
- **Resident memory was mostly garbage.** Full-size runs gave 7.35, 3.78 and 3.91 bytes per file, with about 5 MB of live heap.
  Comparing 1,300 volumes after a start filled the collector's headroom, and comparing 150 did not. The test's limit was first
  raised to 20, which was wrong. A quiet server now collects and returns its garbage every 5 s, and the limit is 4 again.
  That alone broke another limit: the steady value fell to 30 MiB, and the replay after SIGKILL still peaked at 82, over twice
  as much. Collecting more often during the replay gave 2.30 bytes per file and a peak of 1.78 times the steady value.
  Replaying 8 replicas at a time instead of 16, and returning the garbage afterwards, gave 2.14 and 1.44.
- **Delays over 1 s in two full-size tests did not recur.** With 30,000 uploads a round, on 14 cores of a machine with a load average near 90,
  the longest commit took 539 ms among 1.9 million operations. With 18 cores to themselves but a shared disk, it took 243 ms in
  their first two minutes.
