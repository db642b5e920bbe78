# With tokens, a gateway did not hide faults

**Found by** model testers of the HTTP interfaces and of request histories.

| Symptom | Cause | Fix |
|---|---|---|
| A `PUT` got 401 when it was sent again after 6 minutes, or after a key rotation | Every attempt used the first upload token | The gateway verifies the token when the request starts, and has a new one issued when the replicas refuse it |
| One node that missed a rotation made half of all requests, also reads, get 401 | A hedged call took the first 401 as final | It tries the other nodes, and 401 needs half of them |
| With that node first in `--metadata`, `status`, `ls` and `admin` still failed | They try the nodes in a loop of their own | The same rule there |
| Requests got 503 at once during a restart of the metadata nodes | Verifying and issuing tokens was not retried | They use the client's retries |
| An upload that stalled near its id's expiry got 503 `sealed` | The buffering deadline was checked only between reads, so no replica knew of the upload | A timer starts the stream while the read waits |

Letting an upload token renew itself was rejected, because any holder could then keep it valid forever.
Forms, and gateways with an `assign` token, needed [more](slow-forms-at-gateway.md).

**Tests.** `TestGatewayCredentials` (test/frontdoor), `TestSessionReportsARefusedTokenOnlyFromHalfOfTheNodes` (internal/cli) and `TestTokenIsRefusedOnlyByHalfOfTheNodes` (internal/rpc).

**Cost.** A `PUT` of over 16 KiB, a form or a compressed body from a local caller now makes one more call to a metadata node. Each upload has a timer, and an invalid token is tried at 2 or 3 nodes. Unmeasured.
