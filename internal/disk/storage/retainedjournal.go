package storage

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// A journal is retained if a read fault or a full disk has kept recovery from repeating all its writes. The logs
// may then reuse its locations. So its files are appended anew, once all of it is readable, and only then is it removed.
const (
	retainedJournalPrefix = journalFileName + "-retained-"
	minSalvageDelay       = time.Second
	maxSalvageDelay       = time.Hour
	// maxSalvageResourceDelay applies to a lack of space or descriptors, when a retry reads no bad sector.
	maxSalvageResourceDelay = 5 * time.Second
)

// retainJournal renames the journal. The caller syncs the directory.
func (d *Disk) retainJournal() error {
	name := retainedJournalPrefix + rand.Text()
	d.retainedJournals = append(d.retainedJournals, name)
	return d.options.FS.Rename(filepath.Join(d.options.Directory, journalFileName), filepath.Join(d.options.Directory, name))
}

// CheckJournalsReplayed fails while a retained journal may have files that the replicas lack.
func (d *Disk) CheckJournalsReplayed() error {
	if int(d.salvagedCount.Load()) < len(d.retainedJournals) {
		return fmt.Errorf("%s* cannot be replayed", filepath.Join(d.options.Directory, retainedJournalPrefix))
	}
	return nil
}

// salvageJournal calls appendRetainedFiles now, and with a growing delay until that succeeds.
func (d *Disk) salvageJournal(name string, retryDelay time.Duration) {
	err := d.appendRetainedFiles(filepath.Join(d.options.Directory, name))
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		d.salvagedCount.Add(1)
		return
	}
	if d.Err() != nil {
		return
	}
	if isResourceError(err) && retryDelay > maxSalvageResourceDelay {
		retryDelay = maxSalvageResourceDelay
	} else {
		d.options.Logger.Warn("keeping a journal that cannot be replayed", "name", name, "retry_delay", retryDelay, "error", err)
	}
	d.tasks.AfterFunc(retryDelay, func() { d.salvageJournal(name, min(2*retryDelay, maxSalvageDelay)) })
}

func isResourceError(err error) bool {
	return errors.Is(err, ErrNoSpace) || errors.Is(err, ErrOverloaded)
}

// appendRetainedFiles stores the files of the journal at path whose keys have no entry, and removes it.
func (d *Disk) appendRetainedFiles(path string) error {
	stored, err := vfs.ReadFile(d.options.FS, path)
	if err != nil {
		return err
	}
	content, err := d.followJournalLink(path, stored)
	if err != nil {
		return err
	}
	journaled := d.parseJournal(content)
	for id, entries := range journaled {
		d.mutex.Lock()
		r, isClosed := d.replicas[id], d.replicas == nil
		d.mutex.Unlock()
		if isClosed {
			return ErrClosed
		}
		if r == nil {
			continue
		}
		err = cmp.Or(err, r.salvageEntries(entries))
	}
	if err != nil {
		return err
	}
	return d.releaseJournal(filepath.Base(path))
}

// salvageEntries appends the files of entries whose keys have no entry. If that fails, it keeps them for OpenJournaledFile.
func (r *ReplicaStore) salvageEntries(entries []journalEntry) error {
	requests := r.listSalvageRequests(entries)
	err := r.committer.commitAll(requests)
	for _, q := range requests {
		key := q.header.key()
		if err == nil {
			r.journaledFiles.Delete(key)
		} else if r.IsKeyFree(key) {
			r.journaledFiles.LoadOrStore(key, record{header: slices.Clone(q.header), prefetched: slices.Concat(q.payload...)})
		}
	}
	if err == nil {
		r.hasLostFiles.Store(true) // The files must be compared with the metadata.
	}
	return err
}

// IsKeyFree reports whether key is known to have neither a file nor a tombstone.
func (r *ReplicaStore) IsKeyFree(key uint32) bool {
	e, err := r.findEntry(key)
	return err == nil && e.state == stateFree
}

// OpenJournaledFile returns a reader for the file of key that a retained journal has yet to append, or nil.
// That file is the replica's copy only while IsKeyFree(key).
func (r *ReplicaStore) OpenJournaledFile(key uint32) *Reader {
	value, _ := r.journaledFiles.Load(key)
	file, found := value.(record)
	if !found {
		return nil
	}
	return &Reader{replica: r, key: key, info: file.header.getFileInfo(), file: file}
}

// listSalvageRequests returns a request for each file record of entries, the latest first.
func (r *ReplicaStore) listSalvageRequests(entries []journalEntry) (requests []*request) {
	slices.SortFunc(entries, func(a, b journalEntry) int { return cmp.Compare(a.location, b.location) })
	for _, e := range entries {
		for rest := header(e.records); ; {
			length, ok := rest.parseLength(r.salt)
			if !ok || length+rest.payloadLength() > len(rest) {
				break
			}
			h := rest[:length]
			if h.kind().isFile() {
				requests = append(requests, &request{operation: operationSalvage, header: h, payload: [][]byte{rest[length:h.recordLength()]}})
			}
			rest = rest[h.recordLength():]
		}
	}
	slices.Reverse(requests)
	return requests
}

func (b *batch) stageSalvage(q *request) error {
	staged, err := b.findChange(q.header.key())
	if err != nil || staged.next.state != stateFree && staged.next.state != stateUnscanned {
		if staged.next.state == stateUnreadable {
			return staged.next.checkStored()
		}
		return err
	}
	return b.stageFile(q, staged, forMaintenance)
}
