package vfs

import (
	"bytes"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"
)

// inode is a file: what readers see, what a power loss keeps, and the changes between them.
type inode struct {
	current    content
	durable    content
	unsynced   []contentChange
	unlinked   bool
	syncFailed bool
}

type changeKind int

const (
	changeWrite changeKind = iota
	changeAllocate
	changePunch
	changeTruncate // to the length offset
)

type contentChange struct {
	kind   changeKind
	offset int64
	length int64
	data   []byte // of changeWrite; immutable
}

func (m *Memory) changeContent(node *inode, change contentChange) {
	before := node.current.allocatedBytes
	node.current.apply(change)
	node.unsynced = append(node.unsynced, change)
	if !node.unlinked {
		m.usedBytes += node.current.allocatedBytes - before
	}
}

type memoryFile struct {
	memory    *Memory
	name      string
	node      *inode
	bootCount int
	closed    bool
	holdsLock bool
}

func (f *memoryFile) isClosed() bool { return f.closed || f.bootCount != f.memory.bootCount }

func (f *memoryFile) run(operation Operation, action func() error) error {
	return f.memory.run(operation, f.name, func() error {
		if f.isClosed() {
			return fs.ErrClosed
		}
		return action()
	})
}

func (f *memoryFile) change(operation Operation, change contentChange) error {
	return f.run(operation, func() error {
		if change.offset < 0 || change.length < 0 {
			return syscall.EINVAL
		}
		if operation == OperationWrite {
			if change.length == 0 {
				return nil
			}
			missing := f.node.current.countMissingBytes(change.offset, change.length)
			if missing > 0 && f.memory.usedBytes+missing > f.memory.capacity {
				return syscall.ENOSPC
			}
		}
		f.memory.changeContent(f.node, change)
		return nil
	})
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	var count int
	err := f.run(OperationRead, func() error {
		if offset < 0 {
			return syscall.EINVAL
		}
		count = f.node.current.readAt(buffer, offset)
		return nil
	})
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.WriteVectorAt([][]byte{data}, offset); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *memoryFile) WriteVectorAt(buffers [][]byte, offset int64) error {
	data := bytes.Join(buffers, nil)
	return f.change(OperationWrite, contentChange{changeWrite, offset, int64(len(data)), data})
}

func (f *memoryFile) Allocate(offset, length int64) error {
	return f.change(OperationWrite, contentChange{kind: changeAllocate, offset: offset, length: length})
}

func (f *memoryFile) Preallocate(int64, int64) error {
	return f.runInfallible(OperationAdvise, func() {})
}

func (f *memoryFile) PunchHole(offset, length int64) error {
	return f.change(OperationPunch, contentChange{kind: changePunch, offset: offset, length: length})
}

func (f *memoryFile) Truncate(size int64) error {
	return f.change(OperationTruncate, contentChange{kind: changeTruncate, offset: size})
}

func (f *memoryFile) Prefetch(int64, int64) error { return f.runInfallible(OperationAdvise, func() {}) }

func (f *memoryFile) StartWriteback(int64, int64) error {
	return f.runInfallible(OperationAdvise, func() {})
}

func (f *memoryFile) runInfallible(operation Operation, action func()) error {
	return f.run(operation, func() error {
		action()
		return nil
	})
}

// runWithoutHook runs action under the lock, without calling the hook.
func (f *memoryFile) runWithoutHook(action func()) error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if f.isClosed() {
		return fs.ErrClosed
	}
	action()
	return nil
}

func (f *memoryFile) Size() (size int64, err error) {
	err = f.runInfallible(OperationStat, func() { size = f.node.current.size })
	return size, err
}

func (f *memoryFile) AllocatedSize() (size int64, err error) {
	err = f.runInfallible(OperationStat, func() { size = f.node.current.allocatedBytes })
	return size, err
}

func (f *memoryFile) IsLinked() (isLinked bool, err error) {
	err = f.runInfallible(OperationStat, func() { isLinked = !f.node.unlinked })
	return isLinked, err
}

// EvictCache reveals what a failed Sync has lost, in the whole file.
func (f *memoryFile) EvictCache(int64, int64) error {
	return f.runInfallible(OperationAdvise, func() {
		node := f.node
		if !node.syncFailed {
			return
		}
		unsynced := node.unsynced
		if !node.unlinked {
			f.memory.usedBytes += node.durable.allocatedBytes - node.current.allocatedBytes
		}
		node.current, node.unsynced, node.syncFailed = node.durable.clone(), nil, false
		for _, change := range unsynced {
			f.memory.changeContent(node, change)
		}
	})
}

func (f *memoryFile) Sync() error {
	err := f.run(OperationSync, func() error {
		for _, change := range f.node.unsynced {
			f.node.durable.apply(change)
		}
		f.node.unsynced = nil
		return nil
	})
	if err != nil {
		// Linux marks the pages of a failed writeback clean: they stay
		// readable, and no later sync writes them.
		_ = f.runWithoutHook(func() { f.node.unsynced, f.node.syncFailed = nil, true })
	}
	return err
}

func (f *memoryFile) Close() error {
	return f.runWithoutHook(func() {
		f.closed = true
		if f.holdsLock {
			delete(f.memory.locks, filepath.Clean(f.name))
		}
	})
}
