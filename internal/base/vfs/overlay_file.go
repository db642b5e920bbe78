package vfs

import (
	"errors"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
)

// overlayInode is the content of a file of an Overlay.
type overlayInode struct {
	isUnlinked atomic.Bool

	mutex sync.RWMutex
	// sourcePath is empty for a file that was created or emptied in the Overlay.
	sourcePath string
	// A byte is in pages, else in the source if it is below sourceSize, and else zero. pages is nil until the first open.
	pages            map[int64][]byte
	size, sourceSize int64
}

type overlayFile struct {
	*overlayInode
	source File // nil without a sourcePath.
}

func (n *overlayInode) openFile(source Source, flags int) (_ File, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if flags&os.O_TRUNC != 0 {
		n.sourcePath, n.pages, n.size, n.sourceSize = "", nil, 0, 0
	}
	file := &overlayFile{overlayInode: n}
	if n.sourcePath != "" {
		if file.source, err = source.OpenFile(n.sourcePath, flags&(Direct|NoReadahead)); err != nil {
			return nil, err
		}
	}
	if n.pages == nil {
		if file.source != nil {
			if n.sourceSize, err = file.source.Size(); err != nil {
				return nil, errors.Join(err, file.Close())
			}
		}
		n.pages, n.size = map[int64][]byte{}, n.sourceSize
	}
	return file, nil
}

func (f *overlayFile) ReadAt(output []byte, offset int64) (int, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	for start := 0; start < len(output); {
		position := offset + int64(start)
		if page := f.pages[position/PageSize]; page != nil {
			start += copy(output[start:], page[position%PageSize:])
			continue
		}
		end := start + int(PageSize-position%PageSize)
		for end < len(output) && f.pages[(offset+int64(end))/PageSize] == nil {
			end += PageSize
		}
		if err := f.readSource(output[start:min(end, len(output))], position); err != nil {
			return start, err
		}
		start = end
	}
	if availableBytes := max(f.size-offset, 0); availableBytes < int64(len(output)) {
		return int(availableBytes), io.EOF
	}
	return len(output), nil
}

// readSource fills output, with zeros from sourceSize on. It does not shorten the read, which may have to be aligned.
func (f *overlayFile) readSource(output []byte, offset int64) error {
	length := int(min(max(f.sourceSize-offset, 0), int64(len(output))))
	if length > 0 {
		if count, err := f.source.ReadAt(output, offset); count < length {
			return err
		}
	}
	clear(output[length:])
	return nil
}

func (f *overlayFile) WriteAt(content []byte, offset int64) (count int, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for count < len(content) {
		position := offset + int64(count)
		page := f.pages[position/PageSize]
		if page == nil {
			page = AllocateAligned(PageSize)
			if position%PageSize != 0 || len(content)-count < PageSize {
				if err := f.readSource(page, position-position%PageSize); err != nil {
					return count, err
				}
			}
			f.pages[position/PageSize] = page
		}
		count += copy(page[position%PageSize:], content[count:])
		f.size = max(f.size, offset+int64(count))
	}
	return count, nil
}

func (f *overlayFile) WriteVectorAt(buffers [][]byte, offset int64) error {
	_, err := f.WriteAt(slices.Concat(buffers...), offset)
	return err
}

func (f *overlayFile) Truncate(size int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.size, f.sourceSize = size, min(f.sourceSize, size)
	maps.DeleteFunc(f.pages, func(index int64, _ []byte) bool { return index*PageSize >= size })
	if page := f.pages[size/PageSize]; page != nil {
		clear(page[size%PageSize:])
	}
	return nil
}

func (f *overlayFile) Allocate(offset, length int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.size = max(f.size, offset+length)
	return nil
}

func (f *overlayFile) Size() (int64, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.size, nil
}

func (f *overlayFile) Prefetch(offset, length int64) error {
	if f.source == nil {
		return nil
	}
	return f.source.Prefetch(offset, length)
}

func (f *overlayFile) Close() error {
	if f.source == nil {
		return nil
	}
	return f.source.Close()
}

func (f *overlayFile) AllocatedSize() (int64, error)   { return f.Size() }
func (f *overlayFile) IsLinked() (bool, error)         { return !f.isUnlinked.Load(), nil }
func (*overlayFile) PunchHole(int64, int64) error      { return errors.ErrUnsupported }
func (*overlayFile) Preallocate(int64, int64) error    { return nil }
func (*overlayFile) StartWriteback(int64, int64) error { return nil }
func (*overlayFile) EvictCache(int64, int64) error     { return nil }
func (*overlayFile) Sync() error                       { return nil }
