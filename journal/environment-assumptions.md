# Assumptions about the environment

A model compared the code's assumptions with their sources, and ran nodes in unusual environments.

| Assumption | Decision |
|---|---|
| `x509.Verify` with default options is what peers do | They use the chain, and require `clientAuth`. One function now verifies for both sides, once for each usage |
| Whoever renews a file sends SIGHUP | Nodes poll the contents every 2 s, and load what two polls agree on. A watch of the file would miss a swapped symbolic link. A failed reload is repeated, which also lets a gateway refuse a token while the metadata is silent |
| A dial's timeout excludes DNS | Connections to SeaweedFS use the nodes' dialer. That broke the simulation, whose old cluster had a name |
| `statx` exists | Without it, a mount has no creation time, as on some file systems |
| A reload finds the signal handler | The units have `Restart=always`. No handler can precede the Go runtime. We did not run systemd |
| `tcpi_rcv_ooopack` counts losses | It counts every segment after a gap. A sample now counts at most one such loss. Ignoring the counter would hide a lossy downlink |
| `findmnt` prints paths | It escapes them, and the generator decodes them |
| A 500 of SeaweedFS proves the cookie | It does not. The delete is then recorded with its cookie, as after a 404, so only the comment changed |
| A replica's fingerprint survives a rename | It does not, and the importer notices a removed local path separately. The modification time would not do, since copies can keep it. Only the comment changed |
| The machine has the memory and the descriptors of the defaults | Budgets and the collector follow the cgroup, and connections the limit on descriptors. Under a simulated limit of 256 MiB, a gateway peaked at 113 MiB, against 475. The importer's budgets are still fixed |
| 30 s suits idle connections | Load balancers keep theirs for 60 s. The default is 75 s, and a setting. Eleven minutes would cover more of them, but let idle connections fill `max-connections` |
