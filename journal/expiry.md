# Expiry

## Problem

A file must never be gone before its ttl, must be gone within 1% of it or 10 s, and must not return. A minority of the metadata nodes, and any volume server, may have a wrong clock. A file has no timestamp in the metadata.

## When was a key assigned?

Nodes get keys in advance, and an idle node holds them for any length of time.

| Option | Outcome |
|---|---|
| One expiry for a volume | Not built. A ttl of a minute would need new volumes every few seconds |
| The controller stamps the granted keys periodically, and pools drop keys after a timeout | Not built. A suspended machine stops the monotonic clock too, and then assigns keys that are about to expire. A crash before the stamp adds the downtime to the ttl |
| A command closes a range of keys, and a second one stamps it | Not built. It needs no timeout, but puts the total order on the path of assigns |
| The grant carries the expiry, and each assign checks it against the clocks of a majority | Chosen. It costs assigns with a ttl one more round trip, which concurrent assigns share |

The tolerance is divided: half for holding keys, a fifth for rounding, which bounds a volume at 500 marks, and the rest for the delete.

A grant with an expiry changes the volume's epoch. The first design changed it only for a new mark, not for an extended one. The catalogs of an idle volume would then lack its last keys for an hour, and a rebuild would restart their ttl.

The first design also let a grant lower earlier marks, so that a mark from a fast clock would heal itself. But a delayed grant would then expire keys early that were assigned after it was stamped. Now only the marks of a sealed volume are lowered.

## Which clock?

The median of the answers is wrong when two of three answering nodes are. Any three of five clocks include a right one, so the third lowest answer is an upper bound and the third highest a lower bound, whichever nodes answer.
Grants and assigns use the upper bound, and deletes the lower.

## The delete

A new command for a range would be smaller, but the change feed, the catalogs, commits, drops and rebuilds would each have to learn it. `DeleteFiles` already takes 64 keys in a word, so expiry uses it unchanged.
Unused keys get tombstones too, which is why a late upload gets 410. An idle pool with a ttl therefore holds 64 keys instead of 1,024.

The controllers alone would leave a window after a downtime in which overdue files are served. So a node whose own clock has passed a mark asks a metadata node to delete that file first. The majority's clocks still decide.

## Imports

The importer takes a range of keys for each rounded expiry. Before the cutover, it must not take the tombstone of an expiry for a delete through Smalti: an overwrite at SeaweedFS renews the file, and would have been skipped.
