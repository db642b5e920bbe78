# Stalled downloads stayed open, and slow ones were cut

**Found by** a model tester of the HTTP interfaces, and a model's review of the assumptions about net/http.

**Symptom.** A client that read 4 MiB and stopped kept its connection and buffers for 638 s. With a `memory-limit` of 128 MiB, 171 of them made every other read of a photo fail.
A download at a steady 2 KiB/s was cut. A handler that waited for a hung dependency outlived its client.

**Cause.** The write deadline grew by 1 s for each 8 KiB sent, without a limit, and one deadline covered a write of 256 KiB. The HTTP server never noticed a disconnect.

**Fix.** Writes have no deadline. Every 2 s one goroutine reads `TCP_INFO` of each connection with a request. After 15 checks with no completed write and no newly
acknowledged byte, it resets a connection that is in a write, and cancels the request of one whose client has closed. Extending a deadline after each partial write would not do:
with `TCP_NOTSENT_LOWAT`, the kernel wakes a writer only after tens of KiB. A refusal for lack of memory now has the code `overloaded`.

**Elsewhere.** Discarding an unread body of up to 256 KiB accepted one byte in each 30 s, or else kept the handler's last deadline, which broke the pipe of a refused form. It now needs 16 KiB in each 30 s, like longer bodies.

**Tests.** `TestDownloadThatStallsAfterAFastStartIsClosed` (internal/blobapi); `TestSlowReaderOutlastsStallTimeoutInOneWrite`, `TestContextEndsOnlyAfterTheClientDisconnects` and
`TestDiscardingABodyIgnoresTheDeadlineOfTheHandler` (internal/httpserver).

**Cost.** A proxy that fills a large buffer and then stops reading for 30 s loses the download, as nginx does past `proxy_max_temp_file_size`. The checks' CPU is unmeasured.
Outside Linux, only completed writes count as progress.
