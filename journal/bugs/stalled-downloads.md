# Stalled downloads stayed open, and slow ones were cut

**Found by** a model tester of the HTTP interfaces, and a model's review of the assumptions about net/http.

**Symptom.** A client that read 4 MiB and stopped kept its connection and buffers for 638 s. With a `memory-limit` of 128 MiB, 171 of them made every other read of a photo fail.
A download at a steady 2 KiB/s was cut. A handler that waited for a hung dependency outlived its client.

**Cause.** The write deadline grew by 1 s for each 8 KiB sent, without a limit, and one deadline covered a write of 256 KiB. The HTTP server never noticed a disconnect.

**Fix.** Writes have no deadline. Every 2 s one goroutine reads `TCP_INFO` of each connection with a request. After 15 checks with no completed write and no newly
acknowledged byte, it resets a connection that is in a write, and cancels the request of one whose client has closed. Extending a deadline after each partial write would not do:
with `TCP_NOTSENT_LOWAT`, the kernel wakes a writer only after tens of KiB. A refusal for lack of memory now has the code `overloaded`.

**A regression**, found by a model tester of this fix: behind the packaged proxies, 15 of 24 steady downloads at 2 to 12 KiB/s were cut. A proxy reads in bursts, and its TCP window stays closed
between them, so it looks like a stalled client. A blocked write now gets 150 checks. That limit halves at each check, down to 15, while reads hold 70% of their memory, half of the connections
are open, or the node shuts down. It recovers by one in two checks. A fixed 15 under pressure would have cut the steady downloads together with much older stalls.

**Elsewhere.** Discarding an unread body of up to 256 KiB accepted one byte in each 30 s, or else kept the handler's last deadline, which broke the pipe of a refused form. It now needs 16 KiB in each 30 s, like longer bodies.

**Tests.** `TestDownloadThatStallsAfterAFastStartIsClosed` (internal/blobapi); `TestSlowReaderOutlastsStallTimeoutInOneWrite`, `TestReaderMayPauseUntilMemoryIsLow`, `TestContextEndsOnlyAfterTheClientDisconnects` and
`TestDiscardingABodyIgnoresTheDeadlineOfTheHandler` (internal/httpserver).

**Cost.** A stalled download keeps resources that nothing else needs for 5 minutes. A proxy that stops reading for that long, or for 30 s at a node that stays low on resources, loses the download, as nginx does past `proxy_max_temp_file_size`. The checks' CPU is unmeasured.
Outside Linux, only completed writes count as progress.

**Why 30 s cannot hold without pressure.** A steady reader's TCP acknowledges nothing for longer than that, exactly like a stalled one's. To check it, write without end to a loopback
socket (MTU 1,500, default buffers), read 4 MiB at once and then a fixed amount each second, and sample the sender's `tcpi_bytes_acked` each second for 120 s. On Linux 7.3 it stayed
constant for 69 s at 8 KiB/s, and for all 120 s both at 2 KiB/s and without reads. So a fixed 30 s cuts steady downloads.
`TestStalledDownloadEndsAfterStallTimeout` shows the difference from the promise of release 0.2.0.

**Not explained.** The reproducer of stalled downloads once failed. Eleven further runs passed, eight of them at once on three cores, where the last stalls ended after 55 to 60 s of the allowed 75.
Closing the oldest stalls ends the pressure, and the limit then recovers, so younger ones stay longer. That is the probable cause.
