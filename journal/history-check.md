# Detecting restored metadata

In 0.1.0, five metadata directories restored from a copy made a healthy cluster. It answered 404 for every later file, issued their ids again, and had the
volume servers erase them. One restored node with two outdated ones split the cluster permanently.

## What identifies a history

| Option | Verdict |
|---|---|
| The log index | An idle log skips 262,144 slots for one seal, so a restored one soon passes any index |
| A random token that is committed every second | Blind within that second, and old tokens must be kept for servers that were away |
| A digest of the prefix | Exact, but a server that returns after a month needs the digest at its own old length |
| A command with which each process starts an era | Nothing else of that process may get a slot before it, which needs a gate on every proposal |
| A digest, and an era that starts at the first batch of each process | Chosen. A batch already names its process, so there is no command and no gate |

The digest first covered the batches' content. Then one flipped bit in one node's memory would halt all five, since a comparison cannot say which side is wrong. It
now covers the slot and the process, which identify a batch. So a difference is always a real divergence.

A majority vote among the nodes does not help either. In the reported split, the three nodes that agreed were the ones that had lost commands.

Appending a batch takes 52 ns, and a check with the new position 0.4 µs (one run, on a machine with six runnable threads for each core). A call grows by about 35 bytes each way.

## A caller that is ahead

A server whose last answer came from a faster node presents a position that this node has not reached. To prove it lost takes a read round and a wait for the total order,
which an upload must never do. Commits and `Sync` calls pass if the position is in the node's current era. Heartbeats get the exact check.

The proof must wait for the node's own highest chosen slot too, because a read round omits the batches that were applied ahead of the prefix.

## What no witness can see

A copy that is taken just before every node stops looks exactly like that crash. A file on two replicas without a commit is then either abandoned or saved. To
tell them apart, a 201 would have to wait for a third fsync. Instead the volumes that were open keep such files, and are drained so that no key is granted twice. [A later entry](erasure.md) extends the keeping to all volumes.

| Considered | Why not |
|---|---|
| Skip the key counters ahead | No bound on a lost grant is safe, and the servers' bitmaps are dense |
| Commit every file that two replicas have, after each restart | A second protocol, on the path of every ordinary restart |
| Export the files to a side directory | A later delete would not reach them, and a rebuild would not find them |

After a kill of all 11 processes, the first upload was saved 42 to 106 ms after the last node was ready, and 28 to 144 ms with one server dead (8 restarts each, busy machine, data in memory).

## Mistakes

- Only the calls that lead to an erasure carried the position at first. The outside check then saw restored nodes acknowledge a delete in the 14 ms before they halted, and
  the file returned with the original disks. Every call of a registered server that changes or reads file states now carries it, and waits for the confirmation.
- The two nodes with the complete history did not halt, rightly, but took 0.9 s for each refusal and gave no reason. A node now refuses at once beside a halted majority.
- The simulator's first check required a restored node to halt. Three seeds showed other safe ends: disk versions leave no voter, the intact node halts first, or the
  intact node knew too little to differ.
