# A client's transfer on a dead connection waited for 15 minutes

**Found by** model testers of the Go client and of the gateway.

**Symptom.** After a firewall lost its state, `get -` took 944 s. A stream without a temporary file waited 939 s for a dead host. A server without free descriptors left half of a gateway's large transfers unanswered.

**Cause.** A transfer had no timeout of its own. It waited while pings succeeded on another connection, and without any bound if it could not be repeated.

**Fix.** A transfer ends after 2 s of retransmissions, 10 s without an answer that a server sends at once, or 40 s without any progress. One dead idle connection
discards that server's others. A stream that cannot be repeated waits 30 s. The first two cases then took 10 s and 30 s.

**Rejected.** `TCP_USER_TIMEOUT` also ends a connection whose window stays closed, which is a paused server. A short timeout for the first answer on a pooled
connection cannot tell a dead one from a photo in an overload, and would start a storm of handshakes.

**Test.** `TestTransferIsBoundedByItsOwnProgress`.

**Cost.** One `getsockopt` for each 100 ms that a transfer waits. A download fails if every replica needs over 10 s for its next bytes.
