# A listen queue for peers and health checks

**Problem.** A flood of HTTP callers filled a node's only listen queue, and the kernel then [dropped the SYNs of peers and health checks](bugs/accept-limit-drops-peers.md) too.

| Option | Outcome |
|---|---|
| A second port for peers | Not built. It needs firewall rules, a second address in the metadata, and a fallback during an upgrade |
| A socket filter on the offending addresses | Needs `CAP_NET_ADMIN` |
| Several listeners on one port, selected by DSCP or by the source port | Not built. Networks rewrite both, and DSCP changes their queueing |
| **... selected by the TTL** | Needs no privilege and no setting. Older peers connect as callers do |

`SO_ATTACH_REUSEPORT_CBPF` runs a program on each SYN. Peers send with a TTL of 192, far from the defaults of 64, 128 and 255. The first listener binds without `SO_REUSEPORT` and sets it
afterwards, or a second process at the address would silently get a share of the connections. Anyone can set a TTL, so this orders cooperating callers, and stops no attacker.

Health checks come from programs that we do not write. They are periodic, so a node learns their hosts before a flood, and steers those by address until they send another request.
A load balancer sends both from one address, and a SYN does not say which follows. That case needs `health-listen`.

**Test.** `TestPeersAndMonitorsConnectWhileCallersFillTheListenQueue` fills the callers' queue until the kernel drops SYNs, over IPv4 and IPv6, also without root. We did not repeat the flood on running nodes.
