# The example proxy configurations failed assigns and logged tokens

**Found by** model testers of the HTTP interfaces and of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| HAProxy failed about 1% of the assigns when two metadata nodes crashed | `leastconn` prefers dead nodes, and a retry avoids only the last one, so all retries alternated between the two | `roundrobin`, and 9 retries |
| nginx answered a quarter of all assigns with 502 while one caller asked for a full rack | A 503 counts as a failure of the node, so such requests took out all five | The nodes are listed again as backups that never count failures; 5 tries |
| Through nginx, an HTTP/1.0 upload without `Content-Length` got 201 and stored 0 bytes | nginx forwards it as HTTP/1.1 without a body, so the gateway's check does not apply | nginx answers 411 |
| `?jwt=` tokens were in nginx's logs | The error log has the request line, and the second example inherited the access log | Both logs are off in both examples |

Failed for HAProxy: `on-error mark-down`. A retried 503 counts as a connection error, so one request for a full rack took out every node.
So did `fastinter 50ms` on a busy machine, because that interval is also the timeout of the check.
Rejected for nginx: `max_fails=0` alone keeps sending a fifth of the assigns to a paused node, and without `http_503` a partitioned node's refusals reach the callers.

**Tests.** `TestProxies`, `TestProxiesUseTheRemainingMajority` and `TestProxiesLogNoToken` (`make test-proxies`).

**Cost.** A request that every node refuses is tried 5 or 10 times instead of 3 or 4. nginx no longer logs why an upstream failed.
