# Ending the known wrong answers with five rules

**Problem.** Release 0.3.0 fixed about 230 bugs one at a time, and still listed 18 wrong answers, one of them a permanent loss. Nearly all were guesses after several failures:
a vote among copies, a witness excused by a drain, a returning disk merged into a newer history. Each fix of one guess had added a case to the next.

**Choice.** Remove the states in which Smalti guessed. Each rule has its own entry, with the options that were tried.

| Rule | The state that is gone | What it costs users | Product lines deleted | Added |
|---|---|---|---|---|
| Missing witnesses mean 503: [in the running cluster](missing-witnesses.md) | A volume that answers with fewer than two replicas' evidence | The loss of two replicas during a total outage needs an operator. Some ids that were never saved get 503 until they are deleted | 703 | 1,225 |
| The same [in a rebuild](rebuild-merge.md) | Content chosen by a vote; servers that nobody misses | An inventory if a server is absent. Differing copies get 503 | 720 | 1,275 |
| [A declared loss is final](final-loss.md) | A history that is merged outside a rebuild | A late server needs another rebuild or a wipe. Earlier backups can only be salvaged, under new ids | 230 | 2,185, of which 934 are `salvage` |
| [A rebuild suspends the import](import-suspension.md) | An import whose history forks | Two more commands after a rebuild during a migration | 1,302 | 1,222 |
| [Serving starts at cluster version 3](migration.md) | Two more behaviors of every procedure | One outage for clusters of 0.1.0 and 0.2.0. Their files are compared once | 444 | 851 |
| [The importer refuses conflicts](import-conflicts.md) | A key decided by SeaweedFS's clocks or a majority | A flag or a list of live ids after partly failed requests | 530 | 712 |

The counts are of each rule's first complete version, without tests and generated code. They include code that only moved into the new pure packages.

**Wrong guesses.**

- We expected the code to shrink, since a prototype of 50 lines had ended eight cases. It grew by about 3,500 lines. A refusal is short, but each needs a way out: a plan, a command that survives a crash, a line in the status.
- We expected the rules to be independent. The fence made "the disk returns" no remedy at all, so every test and error text that relied on it had to go through a second rebuild. That rebuild at first lost the cutover and the recorded deletes of the returning replicas.
- The first declaration took silence for loss: just after a power loss it gave up servers that were still booting.

**Rejected.**

| Option | Why |
|---|---|
| Digests in commits, against cloned processes | Commutative ones [still saved both contents](bugs/duplicated-process.md) for 82 of 100 keys. Ordered ones make uploads wait for a paused node |
| Entropy in ids, against resumed snapshots | Storage and tombstones use the key, so two ids would name one file |
| The fence without the 503 | It would make the loss of deletes permanent and silent |

What the rules cannot close is outside the [fault model](../docs/guarantees.md#fault-model).
