# A client that filled its link aborted its own uploads

**Found by** a model tester of the commands and the Go client.

**Symptom.** On a healthy cluster behind 100 Mbit/s, `put` of a video and 900 photos left 538 files unsaved. Behind 20 Mbit/s, about 60 of 300 photos failed as invalid input.

**Cause.** One failed ping ended a transfer that was advancing, and the ping shared a full queue with the small uploads. The client started 64 MiB of
transfers whatever the link carried. It took the server's 400 for a stalled body as final.

**Fix.** A transfer ends only after 600 ms with neither progress nor an answered ping. Progress is the bytes that TCP has had acknowledged, or on other
systems than Linux those written. Uploads share a window of bytes that settles where one takes 2 s. A 400 that arrives after the server's stall timeout is retried.
Both cases then saved every file: 901 in 25 s, and 300 in 52 s, where the link needs 48 s.

**Failed attempt.** The first window served the oldest waiter first and ignored `QueueTimeout`. A model tester offered a gateway twice what its link carried, and
none of 2,000 uploads was confirmed in time. It also exempted files of up to 32 KiB, which then failed as before. With one window for all sizes, a burst of photos made a third of the small uploads time out, so each kind has its own.

**Elsewhere.** `get -` failed up to 2 of 400 files behind 10 Mbit/s. A longer timeout after each round of the replicas alone left 6 failures, since TCP starved
some of the 128 connections for over 10 s. The command now also adapts their count, from 8.

**Rejected.** Shrinking the window at every slow failure: one volume with two dead replicas would throttle the uploads to all others.

**Tests.** `TestTransferIsBoundedByItsOwnProgress`, `TestUploadsDoNotOverfillASlowLink`, `TestWindowKeepsItsThroughputInAnOverload`, `TestDownloadsDoNotOverfillASlowLink`.

**Cost.** A new client starts with 8 photos or 2 MiB in flight, and doubles that each round. A long upload leaves a paused server only after that server's socket buffer is full.
