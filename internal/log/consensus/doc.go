// Package consensus implements a leaderless replicated log as a pure state
// machine: it has no goroutine, no clock and no I/O.
//
// Slot s belongs to the lane of node s mod N, and each lane is an independent
// Multi-Paxos log whose leader is normally its owner. docs/consensus.md gives
// the protocol and its invariants.
//
// # Driving a Core
//
// A driver creates a [Core] with [New], passes it every record of the
// write-ahead log with [Core.ReplayRecord], and calls [Core.Start]. Then it
// repeats, on one goroutine or under one lock:
//
//  1. [Core.SetTime].
//  2. Any number of inputs: [Core.Receive], [Core.Propose], [Core.StartRead],
//     [Core.MarkDurable] and so on.
//  3. [Core.TakeOutput], and the work that the [Output] lists.
//  4. If the disk is idle, [Core.TakeWrite]. The driver appends the [Write] to
//     the log and syncs it in the background.
//  5. A wait for the next input, or for [Output.Deadline].
//
// The core holds back every vote until the write that it depends on is
// durable, so nothing in an Output waits for the disk, and all that changes
// during one fsync shares the next one.
package consensus
