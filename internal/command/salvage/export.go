package salvage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// exporter exports one volume.
type exporter struct {
	*volume
	outputDirectory string
	report          func(Record) error
}

func (e *exporter) exportVolume(ctx context.Context, volumes []*volume) error {
	if e.isDropped && e.areDeletesFromClients() {
		return e.report(Record{State: Dropped, Volume: e.id})
	}
	importedIDs, recordedDeletes := e.loadImportedIDs(ctx, volumes), e.listRecordedDeletes()
	for _, id := range recordedDeletes {
		if err := e.report(Record{State: Deleted, ID: id, Volume: e.id}); err != nil {
			return err
		}
	}
	keys, tombstones, err := e.listKeys()
	if err != nil {
		return err
	}
	for key := range keys.Keys() {
		record := Record{ID: importedIDs[key], Volume: e.id, Key: key}
		if e.newest != nil && e.newest.Import == nil {
			record.ID = e.formatFileName(key)
		}
		switch _, isReported := slices.BinarySearch(recordedDeletes, record.ID); {
		case isReported:
		case tombstones.Contains(key) && e.areDeletesFromClients():
			record.State = Deleted
			err = e.report(record)
		default:
			err = e.exportFile(ctx, record, tombstones.Contains(key))
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// listKeys returns the keys that any evidence names, and those that have a tombstone. It reports why there may be others.
func (e *exporter) listKeys() (keys, tombstones bitmap.Bitmap, err error) {
	keys.AddAll(e.expectedKeys)
	tombstones.AddAll(e.indexedTombstones)
	gaps := slices.Clone(e.gaps)
	for _, r := range e.replicas {
		stored, deleted, damage := r.ListAllKeys()
		keys.AddAll(stored)
		tombstones.AddAll(deleted)
		if damage != nil {
			gaps = append(gaps, describeDamage(r, damage))
		}
	}
	for _, gap := range gaps {
		err = errors.Join(err, e.report(Record{State: Incomplete, Volume: e.id, Error: gap}))
	}
	// Only the catalog tells a later delete of a disputed key from its void tombstone.
	tombstones = tombstones.Subtract(bitmap.New(e.newest.GetDisputedKeys()))
	for _, entry := range e.entries {
		tombstones.AddAll(entry.Deleted)
	}
	keys.AddAll(tombstones)
	return keys, tombstones, err
}

func describeDamage(r replica, damage error) string {
	return fmt.Sprintf("%s: %v", r.Disk().Directory(), damage)
}

// exportFile exports the saved content of record's key or, without a proof, each distinct content.
func (e *exporter) exportFile(ctx context.Context, record Record, hasTombstone bool) error {
	for _, r := range e.replicas {
		r.RetainFile(record.Key)
		defer r.ReleaseFile(record.Key)
	}
	copies, lastDamage := e.listCopies(ctx, record.Key)
	record.State = Unproven
	if index := slices.IndexFunc(copies, func(c storedCopy) bool { return e.isSavedContent(record.Key, c) }); index >= 0 {
		savedDigest := copies[index].Digest
		record.State, copies = Saved, slices.DeleteFunc(copies, func(c storedCopy) bool { return c.Digest != savedDigest })
	}
	if hasTombstone {
		record.State = Tombstoned
	}
	var exported []storage.Digest
	for _, c := range copies {
		if slices.Contains(exported, c.Digest) {
			continue
		}
		record.Name, record.ContentType, record.Size, record.ModifiedAt = c.Name, c.ContentType, c.Size, c.ModifiedAt
		path, err := e.writeCopy(c, record.Key, len(exported))
		if damage, isDamaged := errors.AsType[sourceError](err); isDamaged {
			lastDamage = fmt.Sprintf("%s: %v", c.source, damage)
			continue
		} else if err != nil {
			return err
		}
		record.Path, exported = path, append(exported, c.Digest)
		if err := e.report(record); err != nil {
			return err
		}
	}
	if len(exported) > 0 {
		return nil
	}
	if !hasTombstone {
		record.State, record.Error = Damaged, lastDamage
	}
	return e.report(record)
}

// formatFileName returns the file id of key, if the secret is known. No text from a client becomes part of a path.
func (v *volume) formatFileName(key uint32) string {
	if v.precedesCatalogs {
		return fmt.Sprintf("key-%d", key)
	}
	if len(v.secret) != fileid.SecretSize {
		return fmt.Sprintf("disk-%016x-key-%d", v.disk, key)
	}
	return fileid.NewSigner(v.id, []byte(v.secret)).Sign(key, 1).String()
}

// writeCopy durably exports a copy, of whose key variantIndex other contents are exported already.
func (e *exporter) writeCopy(found storedCopy, key uint32, variantIndex int) (path string, err error) {
	if e.outputDirectory == "" {
		return "", nil
	}
	directory := filepath.Join(e.outputDirectory, strconv.FormatUint(uint64(e.id), 10))
	if path = filepath.Join(directory, e.formatFileName(key)); variantIndex > 0 {
		path += "." + strconv.Itoa(variantIndex)
	}
	if err := (vfs.OS{}).MkdirAll(directory); err != nil {
		return "", err
	}
	file, err := os.Create(path + vfs.TemporarySuffix)
	if err != nil {
		return "", err
	}
	defer os.Remove(file.Name())
	if err = e.copyContent(file, found); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return "", err
	}
	return path, errors.Join(os.Rename(file.Name(), path), vfs.OS{}.SyncDir(directory))
}
