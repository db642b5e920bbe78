# The layout of an encoded volume

**Problem.** Three replicas turn 9 PB into 27 PB. Erasure coding needs one byte sequence for a volume, but its replicas differ: each has its own salt, order of
records and garbage. It is also the one feature that erases intact replicas, and a Reed-Solomon decoder returns wrong bytes without an error if any input is wrong.

This entry covers `internal/erasure` and `internal/disk/shardstore`. Every figure in it is from memory or a model, and none from a disk.

## The image

An image is a record for each file, in key order. It is never stored whole: the encoder reads ten positions of it at once, straight from the replica's files.

| Manifest in memory | Bytes for each file | For the 20 million files of a server |
|---|---|---|
| Sorted keys and 64-bit offsets | 12 | 240 MB |
| 32-bit offsets in units of 8 bytes | 4.1 | 83 MB, but records need padding, and an image ends at 32 GiB |
| **Key bitmap, a rank for each word, the low 32 bits of each offset, and the records at which they carry** | 4.2 | 84 MB |

Two replicas can have different names or times for one file, if its upload was repeated with other headers. So the verifier gets each file's header and
recomputed digests, and leaves the comparison to its caller. A comparison of attributes could refuse such a volume forever.

## Where to cut

The plan was to cut only between records or 4 MiB extents, so that no photo lies on two disks. All shards have the length of the longest piece, so that costs padding.
A model of the best possible cuts into ten pieces (50% thumbnails, 49% photos, 1% videos; 21 seeds):

| Volume | Padding, median | Worst | Space of RS(10,4), worst |
|---|---|---|---|
| 64 MiB | 22% | 40% | 1.96 |
| 1 GiB | 1.4% | 2.7% | 1.44 |
| 30 GiB | 0.06% | 0.09% | 1.40 |

**Chosen: equal pieces, cut anywhere.** The padding is under one row of 160 KiB, and there is no table of cuts to store or to get wrong.
At most nine files of a volume, of about 13,000, take a second seek.

Rows of small blocks that are striped over all data shards would let the encoder read the image in one sequence. Every photo would then take ten seeks, so that was not built.

## Two checksums in each block

One salted CRC for each 16 KiB keeps a zeroed, misplaced or foreign block out of a decode. It says nothing about the decoder's output: parity that changed
in memory before its CRC, or another matrix, gives wrong bytes from valid blocks. The file's own CRC covers only whole reads, and a video is read in ranges.

| Option | Cost |
|---|---|
| Checksums of each file's blocks, inside the image | A second layer of framing, whose blocks are not aligned with the shard's; a second CRC pass on each read |
| **A content checksum in each data block, which the parity covers, and a block checksum after it** | 8 bytes in 16 KiB. A healthy read computes one CRC |

A decoded block thus brings its own proof. A decoded parity block has none, so a rebuilt shard must also match its XXH3-128 in the descriptor.

The matrix is Cauchy's rather than the library's default, because a test can derive each coefficient from its definition, without the library.

## Reading

Validity is tracked for each row, not for each shard, so a stripe with a corrupt block in every shard is still read whole, unless five share a row.
One loop serves healthy, degraded and hedged reads, and the rebuilding and the move of a shard: it starts as many reads as the worst row lacks.
A shard's error is passed on as text only. Wrapped, its `fs.ErrNotExist` or `io.EOF` would have read as the absence or the end of a user's file.

## Verification in one pass

Parity is checked across the shards, and a file's digest along one. Two passes would read 24 shards' worth for RS(10,4). Instead, each data shard's
payloads feed a goroutine that hashes the records which start in it. Only the ends of the nine files across cuts are read twice.

## CPU

`BenchmarkStripe`, RS(10,4), 360 MB in memory, one thread, three runs. The first ran on an idle machine, and the others beside compilers.

| | Runs |
|---|---|
| Encode, GB/s of the image | 6.1, 2.6, 1.6 |
| Verify, GB/s of the image | 4.0, 1.2, 0.7 |
| Rebuild one shard, GB/s of output | 0.69, 0.41, 0.30 |
| Read 2.25 MB from its shard, ms | 0.6, 0.5, 0.5 |
| Decode 2.25 MB, ms | 4.2, 6.4, 5.7 |

A hard disk transfers 0.19 GB/s, so one core outruns it in each. Four threads gained nothing in the idle run; the cause was not examined.
