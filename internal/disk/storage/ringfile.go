package storage

import (
	"errors"
	"sync"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// ringLayout has the sizes of one kind of journal.
type ringLayout struct {
	size                           int64
	maxFrameLength, maxBatchLength int
	// writebackLength is the mean length of a piece of writeback.
	writebackLength int64
	// The ring is opened when a period has minBatchCount batches. It is removed after
	// maxIdlePeriodCount consecutive periods with less than half as many.
	minBatchCount, maxIdlePeriodCount int

	frames sync.Pool
}

var localLayout = &ringLayout{
	size: journalSize, maxFrameLength: 512 << 10, maxBatchLength: maxJournaledLength, writebackLength: 256 << 10,
	minBatchCount: minJournalBatchCount, maxIdlePeriodCount: 1,
}

func (l *ringLayout) getFrameBuffer() *[]byte {
	if buffer, isPooled := l.frames.Get().(*[]byte); isPooled {
		return buffer
	}
	return new(vfs.AllocateAligned(l.maxFrameLength))
}

// ringFile stores the frames of a ring.
type ringFile interface {
	isWritable() bool
	// writeFrame makes frame durable at offset. It calls release once it no longer uses frame, possibly after it has returned.
	writeFrame(offset int64, frame []byte, release func()) error
	close()
	// remove also closes the file.
	remove() error
}

// localRingFile is a ringFile in the disk's directory.
type localRingFile struct{ *cachedFile }

func createLocalRingFile(d *Disk) (ringFile, error) {
	f := localRingFile{d.newCachedFile(journalFileName)}
	f.flags = vfs.Direct
	d.space.adjust(journalSize)
	err := f.create()
	if err == nil {
		// The first lap then cannot run out of space.
		err = f.use(func(file vfs.File) error { return file.Allocate(0, journalSize) })
	}
	if isOutOfSpace(err) {
		err = ErrNoSpace
	}
	if err == nil {
		err = d.syncDirectory(d.createdCount.Add(1))
	}
	if err != nil {
		return nil, errors.Join(err, f.remove())
	}
	return f, nil
}

func (localRingFile) isWritable() bool { return true }

func (f localRingFile) writeFrame(offset int64, frame []byte, release func()) error {
	defer release()
	if err := f.writeAt(offset, frame); err != nil {
		return err
	}
	if err := f.sync(); err != nil {
		return f.disk.fail(err) // Recovery would repeat the frame, so its keys must not be used until then.
	}
	return nil
}

func (f localRingFile) remove() error {
	f.disk.space.adjust(-journalSize)
	return f.cachedFile.remove()
}
