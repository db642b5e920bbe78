# A replication stream on a dead connection had no timeout

**Found by** model testers of replication and of field conditions.

**Symptom.** After a firewall lost its state, 10 of 12 photos got 503 after 30 s. After a cut of 58 s had healed, the crash of another replica failed a video.

**Cause.** Only pings, on another connection, decided whether a peer was alive. A pooled stream that was dead, or one in TCP's backoff, was never replaced.

**Fix.** While the sender waits, it reads `TCP_INFO` four times a second. It replaces a stream whose retransmissions or keepalive probes are unanswered for 5 s, or for 1 s if
it comes from the pool, and then empties that peer's pool. Any acknowledged byte counts as progress, so a full link ends nothing. The kernel of a paused peer
answers, so that stream gets 30 s. The receiver's writes have a deadline, and its timeout within an extent is 10 s without a byte, where it was 3 s for 256 KiB.

**Rejected.** `TCP_USER_TIMEOUT` also ends a connection whose window stays closed, which is how a busy disk slows its senders.

**Tests.** `TestPhotoReplacesDeadIdleStreams`, `TestVideoReplacesDeadStream`, `TestMonitorEndsOnlyStreamsWithoutProgress`.

**Cost.** After a cut of over 5 s or a pause of over 30 s, a replica gets a video again from its first byte. An idle stream sends a keepalive probe every 2 s.
Systems other than Linux have only the timeout of 30 s. Speed was not measured.
