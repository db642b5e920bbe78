# The commands and the local cluster

## A directory of 100,000 photos

**Problem.** An upload waits for two fsyncs and a commit, so a command that sends one file at a time saves a few hundred a
second, however fast the cluster is.

`smalti put` keeps up to 512 uploads and 64 MiB in flight on one Go client, which batches their assigns. A file counts for at
most 8 MiB of that budget, so videos go eight at a time. It prints each id unbuffered, because the output is the only record.

`benchmarks/directory.sh 100000 16000` (12 volume servers, 32 cores and one disk; the files are in the page cache):

| Command | Seconds, three runs | Per second (median) | Command's CPU |
|---|---|---|---|
| `put`, 100,000 files of 16 KB | 3.96, 4.07, 5.07 | 24,600 | 14 s |
| `rm`, the same files | 1.09, 1.09, 1.15 | 91,700 | 5 s |

At 1.2 GB/s over three copies, `put` is within a factor of two of what 1 MiB uploads write to this disk (2.2 GB/s).

### Beside SeaweedFS, and the way back

Files of 2 to 32 KiB, on 14 cores of a busy machine. `weed` 4.18 sends one file at a time and syncs no copy, so it got only 1,000.

| Seconds | `weed`, 1,000 files | `smalti`, 1,000 files | `smalti`, 100,000 files |
|---|---|---|---|
| Upload | 5.9, 6.7, 5.9 | 0.38, 0.35, 0.31 | 4.8, 3.8 |
| Download | 2.1, 1.8, 1.4 | 0.70, 1.36, 0.27 | 5.6 |

The worst gap was the download: `smalti get` took one id, and a process for each file read 35 a second, against about 560 for
`weed download`. `get -` now reads the output of `put`. Its first version took 21 s for 100,000 files: each had a temporary
name, and a quarter of the time went to the directory's lock. New files are now created directly, and the collector runs less
often; the two changes were not measured separately.

## 600 servers on one machine

`smalti dev --volume-servers 600` was ready in 3.5 s, with 21.9 MiB resident for each idle process. Of a server's 21 MiB, 15
are the binary, which all of them share. Two settings matter on a shared machine, and are flags so that they appear in each
node's `command`:

- `--threads`. Go starts one processor per core in every process, and idle processors spin in search of work.
- `--gc-headroom`. A live heap of a few MiB is collected after every few MiB of allocation. An untouched ballast raises that
  threshold without becoming resident. A high `GOGC` would do the same for small heaps, but would multiply the gigabyte of a
  full metadata node.

A node's outgoing connection can hold the port on which a restarting node must listen. Outgoing sockets therefore set
`SO_REUSEADDR`, and `IP_BIND_ADDRESS_NO_PORT` so that a fixed source address does not reserve a port for each connection.

## Bugs

- With `SMALTI_CONFIG` set, `smalti init` and `smalti version` failed: the flag parser runs the hooks of every command whose
  flag is in the environment, selected or not. The test of a secured cluster found it.
- `/submit` stalled for 5 s, or for a streamed body indefinitely, while one volume server was paused. A fault test found it. It
  now hedges a buffered body after 100 ms, and races `/healthz` before it streams one.
- The status page answered 404, and no test noticed until the first screenshot. The endpoint test now fetches it.
- `node-seaweedfs` never reads the reply to an upload, so a script that uses it stays alive until the server closes the idle
  connection. With a two-minute idle timeout, its test took 127 s. The timeout is now 30 s.

At `32daac8`, on a busy machine, 1,000 files of 2 to 32 KiB took `weed` 5.9, 6.7 and 5.9 s to upload and `smalti` 0.38, 0.35 and 0.31. Their download took
2.1, 1.8 and 1.4 s against 0.70, 1.36 and 0.27.
