# A server without free descriptors left connections in its backlog

**Found by** a model tester of the clients.

**Symptom.** While one of three volume servers was at `RLIMIT_NOFILE`, half of the reads through a gateway had no response after 45 s.

**Cause.** The kernel completed each TCP handshake, `accept` failed, and the server only slept and tried again. Its older RPC connections still answered pings, so clients kept waiting.

**Fix.** The server holds a spare descriptor. At the limit it frees that, accepts, and resets the connection, so any client moves on at once. If another goroutine takes the
freed descriptor first, connections wait as before, until the client's own timeout. The warning is logged once a second instead of 20 times.

**Test.** `TestConnectionIsResetWithoutFreeDescriptors` (internal/httpserver).

**Cost.** One descriptor.
