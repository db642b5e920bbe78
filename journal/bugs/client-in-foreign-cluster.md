# A client used a node of another cluster

**Found by** a model tester of the clients.

**Symptom.** Without credentials, a node of another cluster took the former address of a node. A gateway then answered 404 for 30 of 90 saved files, and saved up to 20 of 95 uploads in the other cluster.

**Cause.** Only nodes sent their cluster id. A client also adopted the member list of whichever node answered.

**Fix.** A node names its cluster in the reply to an RPC upgrade. A client asks all its configured addresses, keeps the id of most of them, and sends it with every later upgrade and HTTP transfer. A node of another
cluster answers 421, and the client tries the next node and looks the volume up again. Nodes before release 0.3.0 name no cluster, and check only upgrades.
Keeping the first id was not enough: a second model tester gave one of five configured addresses to another cluster, and some new clients adopted it.
A tie is an error. If only a foreign node answers when the client starts, it cannot tell.

**Tests.** `TestPoolSelectsTheClusterOfMostSeeds`, `TestPoolStaysInTheClusterOfItsFirstConnection` (internal/rpc) and `TestRequestForAnotherClusterIsMisdirected` (internal/node).

**Cost.** One header, and at a client's start one more handshake with each configured address. Its first call waits 500 ms more if half of them are silent. A client or a gateway must be restarted to use a new cluster at the same addresses.
