// Package metadata is the state machine that the metadata nodes replicate:
// servers, volumes, replicas, and two bits for every file.
//
// The state has two parts. Ordered state (Server, Volume, Settings) changes in
// slot order. Commutative state (bitmaps, pinned digests, heartbeats) only
// grows by joins, and is applied as soon as a slot is chosen. Three rules make
// every node's state equal to sequential execution:
//
//  1. Applying a commutative command reads no ordered state. It may name a
//     volume whose creation this node has not applied yet.
//  2. Applying an ordered command reads no commutative state, no clock and no
//     map order. Decisions that depend on those are made by the proposer.
//  3. A proposer validates a commutative command (CheckCommit, CheckDelete,
//     CheckHeld, FilterHeartbeat) at most one window before its slot. A change
//     at slot t that withdraws a permission is therefore final at t + window,
//     and only then is a file set closed or commutative state discarded.
//
// One goroutine applies commands. Readers run concurrently with it: ordered
// values are immutable and read without a lock, and commutative state has a
// lock per volume. A read shows local state; linearizability needs a read round.
package metadata
