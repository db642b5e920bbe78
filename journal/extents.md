# Extents: videos with their checksums inline

## The problem

A cold range of a video took two device requests, because its checksums were in a chunk's header ([read-cold.md](read-cold.md)). Chunks of 1 MiB
give a hard disk a quarter of its bandwidth. And each upload kept 1 MiB on three replicas for as long as it lasted, so larger chunks seemed to need more memory.

## Options

| Where the checksums are | Why not |
|---|---|
| In a header for each 4 MiB | Still two requests |
| In the file record | 1.3 MB for a file of 5 GiB, which a cold range must read |
| In each page, after 4,092 bytes | An extent would not hold a power of two, so the bursts of a stream would not end with it |
| **After each 8 KiB** | Chosen. 513 checksums fit in the one extra page that a chunk had anyway, and a range of 256 KiB reads 5% more |

Only the last was built. The checksums are running CRCs, as in a record, so one pass also gives the ETag. They are masked with the upload id and
the block number, and not with the location, so compaction copies an extent without decoding it.

A writer takes a staging buffer when bytes arrive, and returns it when the extent is full or after 250 ms. In the second case it allocates the
whole extent, and writes it in parts. A slow stream then costs more writes, but no memory and no contiguity. Leaving the parts in the page cache
was rejected on paper: the sync of any one video would write those of all the others.

An extent needs no header to be verified, so reading an unfinished upload needed no code of its own. The writer describes its
chunks in a file record that is never stored, and gives that to an ordinary reader.

## Result

Cold ranges of 256 KiB over HTTP, 128 readers, 12 servers on one flash disk; runs of 2 s on 16 cores of a busy machine, so exploratory.

| | Ranges/s | p99, ms | CPU for each, µs |
|---|---|---|---|
| 0.1.0 | 4,656; 6,002; 4,890 | 135; 86; 75 | 1,481; 1,228; 1,513 |
| Extents | 7,220; 7,782; 6,044 | 38; 46; 51 | 735; 855; 931 |
| SeaweedFS | 7,552; 8,114; 6,150 | 54; 50; 61 | 1,157; 1,104; 1,235 |
| Extents, again | 6,132; 7,254; 6,688 | 48; 45; 53 | 766; 935; 1,001 |

Both systems now read about 270 KB for a range, and saturate the device at 1.7 to 2.2 GB/s. Our median rate is 8% below SeaweedFS's, within the spread of either.

## Syncs

Each of these was removed from the source in turn, and `TestPowerLossAtEverySyncPoint` or `TestUpgradeIsDurableAndNeedsEverySync` failed each time:
the sync of a batch; the mark that a direct write needs one; the sync of a stream's chunks, and of a compaction's; the directory's, for a record file and for a
chunk file; and the file's and the directory's when `disk.json` is upgraded. `TestPowerLossWorkloadNeedsEverySync` skips syncs in the same way in every test run.
