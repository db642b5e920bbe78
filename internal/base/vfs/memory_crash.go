package vfs

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
)

// SkipOperation, returned by a Hook, turns the operation into a successful
// no-op. Tests skip a sync with it to show that they depend on that sync.
var SkipOperation = errors.New("skip this operation") //nolint:staticcheck,revive,errname // a signal, like fs.SkipDir

// CrashMode selects what happens to unsynced changes in Memory.Crash.
type CrashMode int

const (
	// DropUnsynced is a power loss that keeps only what was synced.
	DropUnsynced CrashMode = iota
	// TearUnsynced is a power loss that keeps a random subset of the unsynced
	// sectors, length changes and directory updates.
	TearUnsynced
	// KeepUnsynced is a process crash. Unsynced changes stay visible, and a
	// later power loss can still drop them.
	KeepUnsynced
)

// Crash invalidates all open files, releases all locks and treats unsynced
// changes as mode says. To crash under running goroutines, crash a Clone.
func (m *Memory) Crash(mode CrashMode) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.bootCount++
	clear(m.locks)
	if mode == KeepUnsynced {
		return
	}
	random := rand.New(&m.random)
	m.usedBytes = 0
	for _, path := range slices.Sorted(maps.Keys(m.directories)) {
		directory := m.directories[path]
		for _, change := range directory.unsynced {
			// A rename survives only if the creation of its source did.
			isRename := change.added != nil && change.removedName != ""
			if isRename && directory.durableEntries[change.removedName] != change.added {
				continue
			}
			if mode == TearUnsynced && random.IntN(2) == 0 {
				change.applyTo(directory.durableEntries)
			}
		}
		directory.entries, directory.unsynced = maps.Clone(directory.durableEntries), nil
		for _, name := range slices.Sorted(maps.Keys(directory.entries)) {
			node := directory.entries[name]
			if mode == TearUnsynced {
				node.tearUnsynced(random)
			}
			*node = inode{current: node.durable.clone(), durable: node.durable}
			m.usedBytes += node.current.allocatedBytes
		}
	}
}

// tearUnsynced makes some unsynced sectors durable: either a prefix in write
// order or an arbitrary subset. A lost sector keeps its old bytes, or zeros.
func (node *inode) tearUnsynced(random *rand.Rand) {
	var pieces []contentChange
	for _, change := range node.unsynced {
		for change.kind == changeWrite && change.offset%sectorSize+change.length > sectorSize {
			length := sectorSize - change.offset%sectorSize
			pieces = append(pieces, contentChange{changeWrite, change.offset, length, change.data[:length]})
			change = contentChange{changeWrite, change.offset + length, change.length - length, change.data[length:]}
		}
		pieces = append(pieces, change)
	}
	keepProbability := random.Float64()
	if random.IntN(2) == 0 {
		pieces, keepProbability = pieces[:random.IntN(len(pieces)+1)], 1
	}
	for _, piece := range pieces {
		if random.Float64() < keepProbability {
			node.durable.apply(piece)
		}
	}
}

// Clone returns an independent copy, including the unsynced changes but not
// the hook, open files or locks. Starting a node on an old clone simulates a
// rolled-back disk. Each clone draws a new seed from m.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemory(m.random.Uint64())
	clone.capacity, clone.usedBytes = m.capacity, m.usedBytes
	copies := map[*inode]*inode{nil: nil}
	copyInode := func(node *inode) *inode {
		if _, copied := copies[node]; !copied {
			copies[node] = &inode{node.current.clone(), node.durable.clone(), slices.Clone(node.unsynced), node.unlinked, node.syncFailed}
		}
		return copies[node]
	}
	for path, directory := range m.directories {
		copied := newMemoryDirectory()
		for name, node := range directory.entries {
			copied.entries[name] = copyInode(node)
		}
		for name, node := range directory.durableEntries {
			copied.durableEntries[name] = copyInode(node)
		}
		for _, change := range directory.unsynced {
			change.added = copyInode(change.added)
			copied.unsynced = append(copied.unsynced, change)
		}
		clone.directories[path] = copied
	}
	return clone
}
