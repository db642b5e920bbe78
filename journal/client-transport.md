# The Go client: HTTP or multiplexed frames

Both are built: `Config.HTTPOnly` moves small files' content over `net/http`. Assigns use frames in both. Three
alternating runs of 3 s on an idle 32-core machine, 12 volume servers, 4 KiB files, closed loop:

| | Frames | HTTP |
|---|---|---|
| Uploads/s | 90,357, 108,486, 116,644 | 52,496, 50,952, 54,849 |
| Server CPU for an upload, µs | 176, 116, 118 | 264, 265, 261 |
| Reads/s | 237,913, 253,338, 277,541 | 60,643, 61,314, 65,195 |
| Server CPU for a read, µs | 59, 60, 58 | 209, 211, 210 |

Frames are the default. Many requests share a write and a wake-up, and a frame can be hedged after milliseconds, while an
HTTP transfer moves only when its server misses a ping. The HTTP read figure is a third of what the load generator's own
HTTP client gets from the same servers; the client keeps only 256 idle connections to a server, which may be why. The two
were not compared under faults.

Content over 256 KiB uses HTTP, so that it does not delay the calls that share a connection. That limit was not tuned, and
looks too high for reads: at 64 KiB and 256 KiB, plain HTTP is 1.4 and 2.6 times as fast as frames, which copy the content
into the send queue and into a new buffer at the client.

Reads of more than 32 KiB have since moved to HTTP, on connections without `net/http`'s transport: see [read-path.md](read-path.md).
The HTTP read figures above predate that.
