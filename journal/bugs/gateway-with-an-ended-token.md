# A gateway with an ended token stayed ready, or refused public reads

**Found by** a model tester of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| With an expired or revoked token, uploads and S3 failed while `/readyz` was 200 | The check was a lookup, which needs no token | It also has the token verified |
| After a missed key rotation, anonymous reads of public files got 401 | Nodes refused the connection of a token with an unknown key | The connection is anonymous, as with an expired token, until the node loads that key |

**Tests.** `TestGatewayIsNotReadyWithARefusedToken` and `TestKeyRotationOverlaps`.

**Cost.** A second call for each `/readyz`. A load balancer drops all gateways whose shared token has expired, although they would serve public reads.
