// Package indexnode runs one node of the name index.
//
// A replicated log orders the commands. Its state machine must not block and its snapshots must be
// small, so its whole state is the number of commands so far. The rows are behind it:
//
//	replog ──▶ journal ──▶ applier ──▶ store
//
// # Invariants
//
//   - The journal has only committed commands, so any node's copy of a sequence is valid everywhere,
//     and the journal and the store may each be ahead of what precedes them.
//   - The journal is synced up to the counter before the log stores or installs a snapshot. A node
//     thus never drops its copy of a command from the log before it has another.
//   - The journal is trimmed only up to the sequence that the store has flushed.
//   - A reply follows the applier. A read waits for its log round, and then for the applier.
//   - After a restart of a majority, the log grows and serves only once it is compared with the archive and the volume servers.
//   - A garbage file is deleted only once a restore point has the command that made it garbage.
//
// # Catching up
//
// An empty directory is a valid state at sequence 0, and the log keeps such a node from voting until
// it has learned every earlier slot. When the log installs a snapshot, the node fetches the missing
// commands from its peers' journals. If those are trimmed, or if its own state is corrupt, it stops
// the log, copies a peer's checkpoint, and starts again. Neither step needs a majority.
//
// # Directory
//
//	lock
//	waiver              after a bootstrap that accepted a loss: the ids of the archive's files then, one on each line
//	log/                the replicated log; its snapshot record 0 is the counter, 8 bytes big-endian
//	state-N/identity    the text "format 1 of cluster ID", and its big-endian CRC-32
//	state-N/journal/    see package journal
//	state-N/store/      see package pebblestore
//	state-N.incomplete  exists while state-N is written or removed
//
// The complete state with the highest N is in use. A checkpoint is copied to the next N, and the
// previous state is removed once the log has opened on it, so the disk needs space for both.
package indexnode
