# `ok-to-stop` accepted the only metadata or index node that a server or gateway reached

- **Found by** a model's reading of an [earlier fix](ok-to-stop-ignores-cut-links.md).
- **Symptom.** The volume servers reached only one metadata node. Its stop was accepted, and all uploads then got 503.
- **Cause.** The check knew only the links within each role, and no node knew the gateways.
- **Fix.** Every 2 s, each volume server and gateway reports to every metadata node, a gateway with the index nodes that answer it. The check refuses if one of them has reached a selected node in the last 5 s, and no remaining node that keeps a majority.
- **Failed attempts.** None. Pings on demand would not do, since the cluster cannot call a gateway.
- **Tests.** `TestStopOfTheOnlyMetadataNodeThatTheVolumeServersReachIsRefused`, `TestStopOfTheOnlyMetadataNodeThatAGatewayReachesIsRefused`, `TestStopMustLeaveEachGatewayAnIndexNode`.
- **Cost.** One call every 2 s on each of those links, and a list of the processes in each node's status. Not measured.
