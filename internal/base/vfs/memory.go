package vfs

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

// Operation is a kind of call that a Memory hook can observe or fail.
type Operation string

// The operations that are passed to a Hook.
const (
	OperationOpen     Operation = "open"
	OperationRead     Operation = "read"
	OperationWrite    Operation = "write" // includes Allocate
	OperationTruncate Operation = "truncate"
	OperationPunch    Operation = "punch"
	OperationSync     Operation = "sync"
	OperationSyncDir  Operation = "syncdir"
	OperationRename   Operation = "rename"
	OperationRemove   Operation = "remove"
	OperationMkdir    Operation = "mkdir"
	OperationStat     Operation = "stat"   // of a file or of the file system
	OperationAdvise   Operation = "advise" // Prefetch, EvictCache and StartWriteback
)

// Hook runs before an operation on the named file, with no lock held, so it
// may block or call Clone. An error fails the operation, except that
// SkipOperation makes it succeed with no effect.
type Hook func(operation Operation, name string) error

const defaultMemoryCapacity = 1 << 40

// Memory is an in-memory FS that tracks which changes have been synced. Its
// behavior is a function of its seed and the sequence of calls. The roots "/"
// and "." always exist.
type Memory struct {
	mutex       sync.Mutex
	random      rand.PCG
	directories map[string]*memoryDirectory
	locks       map[string]bool
	hook        Hook
	capacity    int64
	usedBytes   int64
	bootCount   int // handles and locks from an earlier boot are invalid
}

type memoryDirectory struct {
	entries        map[string]*inode
	durableEntries map[string]*inode
	unsynced       []entryChange
}

// entryChange is an atomic directory update: a creation, a removal or both (a rename).
type entryChange struct {
	removedName string
	addedName   string
	added       *inode
}

func (change entryChange) applyTo(entries map[string]*inode) {
	delete(entries, change.removedName)
	if change.added != nil {
		entries[change.addedName] = change.added
	}
}

func newMemoryDirectory() *memoryDirectory {
	return &memoryDirectory{entries: map[string]*inode{}, durableEntries: map[string]*inode{}}
}

// NewMemory returns an empty file system. The seed decides what crashes tear.
func NewMemory(seed uint64) *Memory {
	return &Memory{
		random:      *rand.NewPCG(seed, 0),
		directories: map[string]*memoryDirectory{"/": newMemoryDirectory(), ".": newMemoryDirectory()},
		locks:       map[string]bool{},
		capacity:    defaultMemoryCapacity,
	}
}

// SetHook installs the function that injects faults. A nil hook removes it.
func (m *Memory) SetHook(hook Hook) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hook = hook
}

// SetCapacity makes writes fail with ENOSPC once the files' allocated sectors
// would exceed capacityBytes.
func (m *Memory) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacity = capacityBytes
}

// run calls the hook, and then action under the lock.
func (m *Memory) run(operation Operation, name string, action func() error) error {
	m.mutex.Lock()
	hook := m.hook
	m.mutex.Unlock()
	var err error
	if hook != nil {
		err = hook(operation, name)
	}
	if err == nil {
		m.mutex.Lock()
		err = action()
		m.mutex.Unlock()
	}
	if err == nil || err == SkipOperation { //nolint:errorlint // a sentinel that hooks return unwrapped
		return nil
	}
	return &fs.PathError{Op: string(operation), Path: name, Err: err}
}

// findEntry returns the directory that contains name, or nil, and the file, or nil.
func (m *Memory) findEntry(name string) (*memoryDirectory, *inode) {
	directory := m.directories[filepath.Dir(name)]
	if directory == nil {
		return nil, nil
	}
	return directory, directory.entries[filepath.Base(name)]
}

func (m *Memory) changeEntry(directory *memoryDirectory, change entryChange) {
	for _, name := range []string{change.removedName, change.addedName} {
		if node := directory.entries[name]; node != nil && node != change.added {
			node.unlinked = true
			m.usedBytes -= node.current.allocatedBytes
		}
	}
	change.applyTo(directory.entries)
	directory.unsynced = append(directory.unsynced, change)
}

// OpenFile implements FS.
func (m *Memory) OpenFile(name string, flags int) (File, error) {
	var file File
	err := m.run(OperationOpen, name, func() error {
		directory, node := m.findEntry(name)
		switch {
		case directory == nil, node == nil && flags&os.O_CREATE == 0:
			return syscall.ENOENT
		case node == nil:
			node = &inode{}
			m.changeEntry(directory, entryChange{addedName: filepath.Base(name), added: node})
		case flags&os.O_EXCL != 0:
			return syscall.EEXIST
		case flags&os.O_TRUNC != 0:
			m.changeContent(node, contentChange{kind: changeTruncate})
		}
		// A shared lock is only tested, and not held.
		if flags&(ExclusiveLock|SharedLock) != 0 && m.locks[filepath.Clean(name)] {
			return ErrLocked
		}
		if flags&ExclusiveLock != 0 {
			m.locks[filepath.Clean(name)] = true
		}
		file = &memoryFile{memory: m, name: name, node: node, bootCount: m.bootCount, holdsLock: flags&ExclusiveLock != 0}
		return nil
	})
	return file, err
}

// Remove implements FS. The removal of a directory is durable at once.
func (m *Memory) Remove(name string) error {
	return m.run(OperationRemove, name, func() error {
		if path := filepath.Clean(name); m.directories[path] != nil {
			if len(m.listEntries(path)) > 0 {
				return syscall.ENOTEMPTY
			}
			delete(m.directories, path)
			return nil
		}
		directory, node := m.findEntry(name)
		if node == nil {
			return syscall.ENOENT
		}
		m.changeEntry(directory, entryChange{removedName: filepath.Base(name)})
		return nil
	})
}

// Rename implements FS.
func (m *Memory) Rename(oldName, newName string) error {
	return m.run(OperationRename, oldName, func() error {
		directory, node := m.findEntry(oldName)
		if node == nil {
			return syscall.ENOENT
		}
		if filepath.Dir(oldName) != filepath.Dir(newName) {
			return syscall.EXDEV
		}
		m.changeEntry(directory, entryChange{filepath.Base(oldName), filepath.Base(newName), node})
		return nil
	})
}

// MkdirAll implements FS.
func (m *Memory) MkdirAll(directory string) error {
	return m.run(OperationMkdir, directory, func() error {
		for path := filepath.Clean(directory); m.directories[path] == nil; path = filepath.Dir(path) {
			m.directories[path] = newMemoryDirectory()
		}
		return nil
	})
}

// ReadDir implements FS.
func (m *Memory) ReadDir(directory string) ([]string, error) {
	var names []string
	err := m.run(OperationOpen, directory, func() error {
		path := filepath.Clean(directory)
		if m.directories[path] == nil {
			return syscall.ENOENT
		}
		names = m.listEntries(path)
		return nil
	})
	return names, err
}

func (m *Memory) listEntries(directory string) []string {
	names := slices.Collect(maps.Keys(m.directories[directory].entries))
	for path := range m.directories {
		if path != directory && filepath.Dir(path) == directory {
			names = append(names, filepath.Base(path))
		}
	}
	slices.Sort(names)
	return names
}

// SyncDir implements FS.
func (m *Memory) SyncDir(name string) error {
	return m.run(OperationSyncDir, name, func() error {
		directory := m.directories[filepath.Clean(name)]
		if directory == nil {
			return syscall.ENOENT
		}
		for _, change := range directory.unsynced {
			change.applyTo(directory.durableEntries)
		}
		directory.unsynced = nil
		return nil
	})
}

// Lock implements FS.
func (m *Memory) Lock(name string) (io.Closer, error) {
	return m.OpenFile(name, os.O_CREATE|ExclusiveLock)
}

// GetSpace implements FS.
func (m *Memory) GetSpace(directory string) (space Space, err error) {
	err = m.run(OperationStat, directory, func() error {
		space = Space{TotalBytes: m.capacity, AvailableBytes: max(0, m.capacity-m.usedBytes)}
		return nil
	})
	return space, err
}

// GetMount implements FS.
func (m *Memory) GetMount(path string) (Mount, error) {
	return Mount{Point: "/"}, m.run(OperationStat, path, func() error { return nil })
}
