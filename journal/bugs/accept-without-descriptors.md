# A server without free descriptors left connections in its backlog

**Found by** a model tester of the clients.

**Symptom.** While one of three volume servers was at `RLIMIT_NOFILE`, half of the reads through a gateway had no response after 45 s.

**Cause.** The kernel completed each TCP handshake, `accept` failed, and the server only slept and tried again. Its older RPC connections still answered pings, so clients kept waiting.

**Fix.** The server holds 16 spare descriptors. At the limit it waits with `poll` for a connection, frees one, accepts, and resets the connection, so any client moves on at once.
If other goroutines take all 16 in those short intervals, connections wait as before. The warning is logged once a second instead of 20 times.

**Failed attempt.** The first fix had one spare, and freed it after each `EMFILE`. `accept4` reports that even with an empty backlog, so `Accept` then blocked with the descriptor free.
A model tester of that fix saw an outgoing connection take it within 3 s, 4 times of 4.

**Tests.** `TestConnectionIsResetWithoutFreeDescriptors` and `TestSpareDescriptorIsHeldBetweenConnections` (internal/httpserver).

**Cost.** 16 descriptors.
