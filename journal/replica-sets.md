# One definition of roles and quorums

## Problem

Whether the target of a move counts was decided in five places, and three successive bugs each fixed one: for [deletes](bugs/move-target-acknowledges-delete.md), [drops](bugs/drop-counts-move-target.md)
and [imports](bugs/targets-count-as-replicas.md). Five constants defined the quorum. Zones and erasure coding would have had to change all of them.

## Decision

`internal/cluster/replicaset` is pure. It derives a role (initial voter, voter, learner) from the stored id and `Replaces`, so no format changed. A `Set` is a conversion of the caller's slice, and a predicate takes the facts as a function of the index.

| Option | Why not |
|---|---|
| Store the role | A second source of truth, and a new format |
| Copy the members into one struct type | A copy for each decision, or a cache to keep current |
| Pass bit masks | Nothing bounds the length of a chain of learners |

A test shows that the predicates allocate nothing. An upload still compares a count with a constant.

A zone is one more `Level` before `RackLevel`. A shard is one more `Role`, for which `IsVoter` and `IsLearner` are both false, so that it counts in no delete, drop or confirmation. `CanCompleteMove` counts copies, and needs a rule for stripes.

## The model

The test visits all 1,207 configurations that four added learners can reach, with chained moves, rollbacks and completions.

- A saved file has a holder in every confirmation of every later configuration.
- Metadata that is restored to any configuration cannot be confirmed without a replica of each later delete or drop, unless the restore also loses the completion of a move.
- The loss of any one replica prevents no decision.

It takes 0.4 s, and finds each of twelve planted errors, among them the first two bugs above. It assumes that coordinators and replicas know the current configuration; `test/fencing` covers outdated views.

**The exception is real.** Replica 4 replaces 1, and acknowledges a delete with 2. Metadata from before the move is then confirmed by 1 and 3, if both have been down since. The fault model excludes this, and a test keeps the counterexample.

## Where the copies disagreed

| Rule | Disagreement | Result |
|---|---|---|
| Record of a move | One voter sufficed if the two others were drained or missing, although a confirmation excuses neither. The model finds a lost delete | Two voters, or all whose loss is not waived. After the loss of two disks, a delete takes effect but gets 503 until a move ends |
| Drop | It counts no learner, and a delete does | Both stay. A learner syncs for a drop without a recorded move, and the model fails if it counts |
| Completion of a move | It counts other learners, also of the same chain | It stays: it counts copies on distinct disks |
| All initial voters are present | One copy took a learner with an initial id, which only a rebuild creates, for a voter | It does not count, so abandoned uploads are kept |
