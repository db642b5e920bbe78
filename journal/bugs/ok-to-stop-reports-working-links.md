# `ok-to-stop` took working links to hundreds of servers for cut ones

- **Found by** a trial of the [check of the links](ok-to-stop-ignores-cut-links.md) with 500 TLS peers in one process, on one core of a busy machine.
- **Symptom.** The third check in a row still reported 148 peers as silent, so a stop would have been refused.
- **Cause.** A server opened all connections at once, and they delayed each other past the timeouts of a connection.
- **Fix.** It pings 64 peers at a time. In the same trial, the first check then reached all 500 in 2.8 s, and later ones took under 50 ms.
- **Failed attempts.** None.
- **Test.** `TestPingsOfHundredsOfPeersReportOnlyTheSilentOne`.
- **Cost.** With 64 silent peers, the refusal may also count peers that were not pinged. A cluster of hundreds of processes was not tried.
