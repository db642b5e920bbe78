package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// A copy that differs from the committed content nearly always lost a race between two uploads. But it is a saved file if
// restored metadata has given its id other content, or if a recovery had to decide without it. The replica
// cannot tell, so it keeps the content as a plain file until the id is deleted.
const (
	displacedNameFormat    = "displaced-%d-%d-%x" // The volume, the key and the keyed digest.
	displacedTemporaryName = "displaced" + vfs.TemporarySuffix
)

func parseDisplacedName(name string) (volume, key uint32, keyedDigest []byte, isValid bool) {
	_, err := fmt.Sscanf(name, displacedNameFormat, &volume, &key, &keyedDigest)
	return volume, key, keyedDigest, err == nil
}

// keepDisplacedCopy makes the content of key durable outside the store, as far as it is intact. It fails while a read fault may still end.
func (m *Manager) keepDisplacedCopy(d *disk, store *storage.ReplicaStore, scheme *digest.Scheme, key uint32) error {
	local, err := store.Open(key)
	if m.isCopyCorrupt(store, key, err) {
		return nil
	} else if err != nil {
		return err
	}
	defer local.Close()
	path, err := d.writeDisplacedCopy(store.ID().Volume, key, scheme.NewHasher(), func(output io.Writer) error {
		return writeIntactBlocks(output, local, func(err error) bool { return m.isCopyCorrupt(store, key, err) })
	})
	if err != nil {
		return err
	}
	m.metrics.displacedFiles.Inc()
	m.config.Logger.Warn("a copy differs from the committed content; it is kept until its id is deleted",
		"volume", store.ID().Volume, "key", key, "path", path)
	return nil
}

// keepUniqueCopies calls keepDisplacedCopy for those keys of a retired replica whose content no replica of volume has.
func (m *Manager) keepUniqueCopies(d *disk, store *storage.ReplicaStore, volume *protocol.Volume, keys []uint32) error {
	scheme, local := digest.NewScheme(volume.FormatVersion(), volume.Secret), map[uint32]contentID{}
	timeout := comparisonTimeout
	verifiesContent := d.mayHaveLastCopy(store) // A corrupt copy keeps its stored digest.
	var failure error
	for _, key := range keys {
		if found, err := identifyCopy(scheme, store, key); err == nil {
			local[key] = found
			if scheme.IsWeak() || verifiesContent {
				size, _ := store.GetSize(key) // After an error, the next attempt gets it.
				timeout += computeReadTime(size)
			}
		} else if !m.isCopyCorrupt(store, key, err) {
			failure = err // The other keys are read too, so that their grace periods overlap.
		}
	}
	if failure != nil {
		return failure
	}
	failure = m.removeMatchedCopies(volume, local, verifiesContent, timeout, bytes.Equal)
	m.removeDeletedKeys(d, volume.Id, local)
	if len(local) > 0 && failure != nil {
		m.offerStoredCopies(volume, local, false)
	}
	var offerErr error
	if verifiesContent {
		saved := maps.Clone(local)
		if replicaset.IsInitial(store.ID().Replica) {
			maps.DeleteFunc(saved, func(key uint32, found contentID) bool { return !d.isSavedContent(store, key, found.getDigest()) })
		}
		offerErr = m.offerUnidentifiedCopies(volume, saved, timeout)
	}
	if len(local) > 0 && failure != nil {
		return newUnmatchedError(failure, local)
	}
	for key, found := range local {
		if offerErr != nil { // The store stays, and an earlier attempt may have written the copy.
			if _, err := d.readFileRange(fmt.Sprintf(displacedNameFormat, volume.Id, key, []byte(found[len(found)-digestSize:])), 0, 1); err == nil {
				continue
			}
		}
		if err := m.keepDisplacedCopy(d, store, scheme, key); err != nil {
			m.offerStoredCopies(volume, local, false) // The store stays, so a repair can read it without a displaced copy.
			return newUnmatchedError(err, local)
		}
	}
	if offerErr != nil {
		return newUnmatchedError(offerErr, local)
	}
	return nil
}

// removeDeletedKeys removes from local the keys that were deleted during the comparison. After a failed lookup, the remaining keys stay.
func (m *Manager) removeDeletedKeys(d *disk, volume uint32, local map[uint32]contentID) {
	for key := range local {
		if isDeleted, err := m.isDeletedFromOwnVolume(m.ctx, d, volume, key); err != nil {
			return
		} else if isDeleted {
			delete(local, key)
		}
	}
}

// unmatchedError is the failure of a comparison, with the keys for which no replica has shown a copy.
type unmatchedError struct {
	error
	keys []uint32
}

func newUnmatchedError(cause error, local map[uint32]contentID) error {
	return unmatchedError{cause, slices.Collect(maps.Keys(local))}
}

func (e unmatchedError) Unwrap() error { return e.error }

var errUnidentifiedCopies = errors.New("the replica is kept until another one has fetched the files that only it can supply")

// offerUnidentifiedCopies fails with errUnidentifiedCopies if no replica of volume can identify its own copy of a key of local. That
// takes an intact header or, under a weak scheme, intact content. Without it, a repair could not use a displaced copy.
func (m *Manager) offerUnidentifiedCopies(volume *protocol.Volume, local map[uint32]contentID, timeout time.Duration) error {
	err := m.removeMatchedCopies(volume, local, false, timeout, func(found, _ []byte) bool { return len(found) > 0 })
	if len(local) == 0 {
		return nil
	}
	if err == nil || !volume.IsRebuilt() { // A rebuild may have chosen the other content of a replica that has not answered.
		m.offerStoredCopies(volume, local, true)
	}
	return cmp.Or(err, errUnidentifiedCopies)
}

func (m *Manager) offerStoredCopies(volume *protocol.Volume, local map[uint32]contentID, isCommitted bool) {
	for key, found := range local {
		m.sendOffer(volume, &protocol.DisplacedCopyOffer{Volume: volume.Id, Key: key, Digest: found, Address: m.session.Address(), IsCommitted: isCommitted})
	}
}

// removeMatchedCopies deletes each key from local for which the answer of a replica of volume satisfies isMatch. It returns the first error of a call.
func (m *Manager) removeMatchedCopies(
	volume *protocol.Volume, local map[uint32]contentID, verifiesContent bool, timeout time.Duration, isMatch func(found, local []byte) bool,
) (failure error) {
	for _, member := range volume.Replicas {
		if len(local) == 0 {
			return nil
		}
		request := &protocol.ListStoredDigestsRequest{
			Disk: member.Disk, Volume: volume.Id, Replica: member.Id, Keys: slices.Sorted(maps.Keys(local)), Format: volume.Format, Secret: volume.Secret,
			VerifiesContent: verifiesContent,
		}
		ctx, cancel := context.WithTimeout(m.ctx, timeout)
		response, err := protocol.ListStoredDigests.Call(ctx, m.config.Peers.BulkClient(member.Location.GetAddress()), request)
		cancel()
		for index, found := range response.GetDigests() {
			if key := request.Keys[index]; isMatch(found, local[key]) {
				delete(local, key)
			}
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

// writeIntactBlocks writes the content of local to output, with zeros for each block whose error satisfies isCorrupt.
func writeIntactBlocks(output io.Writer, local *storage.Reader, isCorrupt func(error) bool) error {
	for offset, size := int64(0), local.Info().Size; offset < size; {
		content, err := local.Next(offset, size-offset)
		if errors.Is(err, storage.ErrCorrupt) {
			content, err = local.NextBlock(offset, size-offset)
		}
		if isCorrupt(err) {
			content = make([]byte, min(storage.MinBlockSize, size-offset))
		} else if err != nil {
			return err
		}
		if _, err := output.Write(content); err != nil {
			return err
		}
		offset += int64(len(content))
	}
	return nil
}

// writeDisplacedCopy opens no file under its final name, so the disk's guard lets an operator remove it.
func (d *disk) writeDisplacedCopy(volume, key uint32, hasher *digest.Hasher, writeContent func(io.Writer) error) (path string, err error) {
	d.displacementMutex.Lock()
	defer d.displacementMutex.Unlock()
	system, temporaryPath := d.Guard(), filepath.Join(d.Directory(), displacedTemporaryName)
	file, err := system.OpenFile(temporaryPath, os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return "", err
	}
	err = writeContent(io.MultiWriter(io.NewOffsetWriter(file, 0), hasher))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return "", errors.Join(err, system.Remove(temporaryPath))
	}
	path = filepath.Join(d.Directory(), fmt.Sprintf(displacedNameFormat, volume, key, hasher.Sum().Keyed))
	if err := system.Rename(temporaryPath, path); err != nil {
		return "", err
	}
	return path, system.SyncDir(d.Directory())
}

// removeInterruptedCopy removes what a crash or an error in writeDisplacedCopy has left. The store still had that content.
func (d *disk) removeInterruptedCopy() error {
	d.displacementMutex.Lock()
	defer d.displacementMutex.Unlock()
	if err := d.Guard().Remove(filepath.Join(d.Directory(), displacedTemporaryName)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// eraseDisplacedCopies removes those of deleted files, and offers the others for repairs.
func (m *Manager) eraseDisplacedCopies(ctx context.Context, d *disk) error {
	names, err := d.Guard().ReadDir(d.Directory())
	if slices.Contains(names, displacedTemporaryName) {
		err = errors.Join(err, d.removeInterruptedCopy())
	}
	for _, name := range names {
		volume, key, keyedDigest, isValid := parseDisplacedName(name)
		if !isValid {
			continue
		}
		isDeleted, err := m.isDeletedFromOwnVolume(ctx, d, volume, key)
		if err == nil && isDeleted {
			err = d.Guard().Remove(filepath.Join(d.Directory(), name))
		} else if err == nil {
			err = m.offerDisplacedCopy(ctx, &protocol.DisplacedCopyOffer{Volume: volume, Key: key, Digest: keyedDigest, Address: m.session.Address()})
		}
		if err != nil {
			return err
		}
	}
	return err
}
