# A gateway lent its token to callers behind a proxy

**Found by** a model tester of the HTTP interfaces, and one that reproduced the documented limits.

**Symptom.** With the settings that `smalti init` writes, a caller without a token deleted files: through a proxy that adds no header, by sending
`Host: localhost:9380`, and through the packaged `haproxy.cfg`, after `CONNECT host:443/healthz`. Local callers also got profiles from a gateway whose token was not `admin`.

**Cause.** The gateway took a request without signs of a proxy for a local one, and no test of a request can exclude a TCP proxy. `/healthz` answered 200 to any
method, and a 2xx to `CONNECT` turns HAProxy into a tunnel. Profiles and metrics never reach the cluster, so nothing compared them with the lent token's scope.

**Fix.** Lending needs `lend-token`. The HTTP server refuses `CONNECT` before any handler, which covers `/readyz`, `/cluster/*` and all node types.
A lent token permits metrics and profiles only if it states that scope. `require-token` remains, and overrides `lend-token`, so configurations that followed the manual still start.

**Tests.** `TestRequests/lending` (test/frontdoor) and `TestConnectIsRefused` (internal/httpserver).

**Cost.** A program that sent no token gets 401, which names the setting, until it sends one or the operator sets `lend-token`. Clusters without credentials are unaffected.
