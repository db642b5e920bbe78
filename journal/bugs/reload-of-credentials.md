# A reload kept the old token, and accepted damaged files

**Found by** model testers of the HTTP interfaces and of the clients.

**Symptom.** A gateway whose token was narrowed from `api` to `assign` logged a successful reload and kept deleting. A truncated token file, or a `token.key` that
lacked its last 10 bytes, was also reloaded successfully, and valid requests then got 401.

**Cause.** A token is presented when a connection opens, and a busy client opens none. `pem.Decode` skips a block that it cannot parse. The gateway stored any text as its token.

**Fix.** After `SetToken`, the next call opens a new connection, and the previous one closes once its calls have ended. Every PEM file (token keys, authorities, certificates, private keys)
is refused if a block is incomplete; a leading byte order mark, which also hid a block, is skipped. A gateway keeps its previous token if the new one is malformed or the metadata nodes refuse it.
`END` lines are counted too, after a model tester of this fix noted that a damaged `BEGIN` line still hid a block. A file that is cut exactly between two blocks cannot be recognized.

**Tests.** `TestSetTokenAppliesToTheNextCallAndSparesPendingOnes` (internal/rpc), `TestKeyFile*` (internal/auth) and `TestGatewayCredentials/reload` (test/frontdoor).

**Cost.** One handshake with each node in use after a change of the token. Removing a gateway's token needs a restart.
