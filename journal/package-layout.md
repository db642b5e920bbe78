# The layout of the packages

**Problem.** `internal/` had 53 packages in one list. The manual had a table of layers, but nothing checked it.

**Choice.** Eleven groups, with one `depguard` allow list for each. The move changed no logic.

| Option | Result |
|---|---|
| A strict order of the groups | Impossible without moving code: `cluster/protocol` imports `net/rpc` while `net/auth` imports `cluster/fileid`, and `net/httpserver` imports `api/httpapi`. The lists name such leaf packages singly |
| Short names within a group: `meta/state`, `meta/server`, `volume/server` | Not tried. `state` and `server` are common variable names here, and would hide the packages; two packages named `server` need aliases wherever a cluster is started |
| Renaming `session`, `replication`, `seaweedfs`, `imported` and `oldcluster` | Done: `metaclient`, `upload`, `format`, `serve` and `proxy`. One parameter and one test helper collided with the new names |

Earlier entries, and the patches in `experiments/`, use the paths of their own commits.
