# A client used a node of another cluster

**Found by** a model tester of the clients.

**Symptom.** Without credentials, a node of another cluster took the former address of a node. A gateway then answered 404 for 30 of 90 saved files, and saved up to 20 of 95 uploads in the other cluster.

**Cause.** Only nodes sent their cluster id. A client also adopted the member list of whichever node answered.

**Fix.** A node names its cluster in the reply to an RPC upgrade. A client keeps the first id that it sees, and sends it with every later upgrade and HTTP transfer. A node of another
cluster answers 421, and the client tries the next node and looks the volume up again. Nodes before release 0.3.0 name no cluster, and check only upgrades.
If a configured address already belongs to another cluster when the client starts, it cannot tell which is meant.

**Tests.** `TestPoolStaysInTheClusterOfItsFirstConnection` (internal/rpc) and `TestRequestForAnotherClusterIsMisdirected` (internal/node).

**Cost.** One header. A client or a gateway must be restarted to use a new cluster at the same addresses.
