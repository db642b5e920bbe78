package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// destination takes the contents and the records.
type destination struct {
	outputDirectory string
	report          func(Record) error
}

// exporter exports one volume.
type exporter struct {
	*volume
	destination
	// imported is nil unless it is an import volume.
	imported *importedVolume
}

func (e *exporter) exportVolume(ctx context.Context) error {
	isReserved := collection.IsReserved(e.getClass().GetCollection())
	if e.isDropped && e.areDeletesFromClients() {
		return e.report(Record{State: Dropped, Volume: e.id, Secret: []byte(e.secret)})
	}
	for _, gap := range e.gaps {
		if err := e.report(Record{State: Incomplete, Volume: e.id, Error: gap}); err != nil {
			return err
		}
	}
	for key := range e.expectedKeys.Keys() {
		var err error
		switch record, hasTombstone := e.describeFile(key), e.isDropped || e.tombstones.Contains(key); {
		case e.imported != nil && e.imported.deletedIDs[record.ID]: // exportImport has reported it.
		case hasTombstone && isReserved:
			record.State = Tombstoned
			err = e.report(record)
		case hasTombstone && e.areDeletesFromClients():
			record.State = Deleted
			err = e.report(record)
		case record.ExpiresAt != 0 && record.ExpiresAt <= time.Now().Unix():
			record.State = Expired
			err = e.report(record)
		case hasTombstone:
			record.State = Tombstoned
			err = e.exportFile(ctx, record)
		default:
			record.State, record.Error = e.findRestriction(record)
			err = e.exportFile(ctx, record)
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// getClass prefers that of the import, which may have been set after this disk's last state of the volume.
func (e *exporter) getClass() *protocol.VolumeClass {
	if e.imported != nil && e.imported.class != nil {
		return e.imported.class
	}
	return e.newest.GetClass()
}

// describeFile returns what the catalogs and the map have of key.
func (e *exporter) describeFile(key uint32) Record {
	record := Record{Volume: e.id, Key: key}
	if e.imported != nil {
		record.ID = e.imported.ids[protocol.PackFile(e.id, key)]
	} else if e.newest != nil {
		record.ID = e.formatFileName(key)
	}
	if class := e.getClass(); e.newest != nil || e.precedesCatalogs {
		record.Collection, record.IsPrivate, record.TTLSeconds = collection.FormatName(class.GetCollection()), class.GetIsPrivate(), class.GetTtlSeconds()
		record.ExpiresAt, _ = collection.Marks(e.newest.GetExpiryMarks()).FindExpiry(key)
	}
	return record
}

// findRestriction returns the state of a file that must not be uploaded as it is, with the cause, or no state.
func (e *exporter) findRestriction(record Record) (state State, cause string) {
	switch isUnmapped := e.imported != nil && record.ID == ""; {
	case collection.IsReserved(record.Collection), isUnmapped && e.imported.hasLastMap:
		return Internal, ""
	case isUnmapped:
		return Unconfirmed, "no directory has the last map of its import, so it has no id"
	case e.lacksDeletes || e.imported != nil && e.imported.lacksDeletes:
		return Unconfirmed, "no directory has all deletes of its volume"
	case record.TTLSeconds != 0 && record.ExpiresAt == 0:
		return Unconfirmed, "its volume has a ttl, and no directory has its expiry"
	}
	return "", ""
}

func describeDamage(r replica, damage error) string {
	return fmt.Sprintf("%s: %v", r.Disk().Directory(), damage)
}

// exportFile exports the saved content of record's key or, without a proof, each distinct content. It keeps a state that record has.
func (e *exporter) exportFile(ctx context.Context, record Record) error {
	for _, r := range e.replicas {
		r.RetainFile(record.Key)
		defer r.ReleaseFile(record.Key)
	}
	copies, lastDamage := e.listCopies(ctx, record.Key)
	if index := slices.IndexFunc(copies, func(c storedCopy) bool { return e.isSavedContent(record.Key, c, copies) }); index >= 0 {
		savedDigest := copies[index].Digest
		record.State, copies = cmp.Or(record.State, Saved), slices.DeleteFunc(copies, func(c storedCopy) bool { return c.Digest != savedDigest })
	}
	record.State = cmp.Or(record.State, Unproven)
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
	if record.State != Tombstoned {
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
