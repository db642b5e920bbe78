package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/format"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// file is a version of a key that is being imported.
type file struct {
	*format.Needle
	// subject names the file in events.
	subject Warning
	// replicaName is that of its replica in the history.
	replicaName string
	version     stamp
	held        heldVersion
	// isDisputed is set if the held version differs, and its counts do not prove that it is right.
	isDisputed bool
	// chunks are those of a manifest.
	chunks []fileid.Needle
}

// clusterError is a failure that every other file would have too. It ends the import.
type clusterError struct{ error }

func (e clusterError) Unwrap() error { return e.error }

// importEntry applies one entry of a replica's index to the map, or records its refusal.
func (p *pass) importEntry(ctx context.Context, r replica, run *format.Run, entry format.Entry) error {
	f := &file{
		subject: Warning{Volume: p.job.volumeID, Path: r.BasePath, Key: formatKey(entry.Key)},
		version: newStamp(r.Replica, entry), held: p.findHeldVersion(entry.Key), replicaName: p.getReplicaName(r),
	}
	var err error
	if f.Needle, err = run.ReadNeedle(entry); f.Needle != nil {
		f.version.Time, f.subject.ID = f.AppendedAt, fileid.Needle{Volume: p.job.volumeID, Key: f.Key, Cookie: f.Cookie}.String()
	}
	if entry.IsDeleted() && f.Needle != nil && f.Cookie != vacuumTombstoneCookie {
		f.version.Checksum = f.Cookie
	}
	isDelete := entry.IsDeleted() || err == nil && f.isExpired()
	switch conflict := format.FindKeyConflict(err); {
	case conflict != nil:
		p.addKeyConflict(keyConflict{entry: entry, header: conflict, version: f.version, subject: f.subject})
		return nil
	case entry.IsSuperseded:
		return nil
	case f.deletesOtherID(r):
		p.warn(f, "its delete is ignored, because another replica has the file with another cookie")
		return nil
	case isDelete:
		if p.isChange(r, entry) {
			p.deleteFile(entry.Key, f) // Damage does not produce the size of a delete, so its needle may be unreadable.
		}
		if err = nil; !entry.IsDeleted() {
			return nil
		}
	case f.Needle != nil && p.session.IsDeleted(f.Key, f.Cookie):
		return nil
	case err == nil && isDeleteOfOtherID(f.held.stamp, f.version, f.Cookie):
		err = p.saveUndeletedID(ctx, f)
	case err == nil && p.isChange(r, entry):
		err = p.importFile(ctx, f)
	case err == nil:
		err = p.verifyFile(ctx, f)
	}
	if err == nil {
		err = p.reviewRejectedVersion(ctx, f, entry)
	}
	if _, isFatal := errors.AsType[clusterError](err); err == nil || isFatal || ctx.Err() != nil {
		return cmp.Or(ctx.Err(), err)
	}
	f.subject.Cause = err.Error()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// Replicas come in the order of their revisions.
	if earlier, found := p.refusals[entry.Key]; !found || f.isDisputed || f.version.Revision == earlier.version.Revision && f.version.mayFollow(earlier.version) {
		p.refusals[entry.Key] = refusal{version: f.version, event: Refusal(f.subject), cause: err, isDisputed: f.isDisputed}
	}
	return nil
}

func (f *file) isLater() bool { return !f.held.isKnown || f.version.follows(f.held.stamp) }

// getUploadTime returns the time at which SeaweedFS saved the file, or else the time that it was given.
func (f *file) getUploadTime() time.Time { return time.Unix(0, cmp.Or(f.AppendedAt, f.ModifiedAt*1e9)) }

func (f *file) isExpired() bool { return f.TTL > 0 && time.Since(f.getUploadTime()) > f.TTL }

func (p *pass) deleteFile(key uint64, f *file) {
	if f.isLater() || f.held.IsInferred {
		p.applyDelete(key, f)
	}
}

func (p *pass) applyDelete(key uint64, f *file) {
	p.session.Delete(key, f.version.encode())
	if f.held.isLive {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.job.result.DeletedCount++
		delete(p.history.Votes, key)
	}
}

// readChecksums verifies the content, completes f.version, and returns the size of the content.
func (f *file) readChecksums() (size int64, err error) {
	f.version.NameChecksum, f.version.IsManifest = f.getNameChecksum(), f.IsManifest()
	size, f.version.Checksum, err = f.CopyContent(io.Discard)
	return size, err
}

func (f *file) getNameChecksum() uint32 { return crc32.Checksum([]byte(f.Name), castagnoli) }

func (p *pass) importFile(ctx context.Context, f *file) error {
	size, err := f.readChecksums()
	if err != nil {
		return err
	}
	switch held := f.held; {
	case held.isLive && f.getVote() == held.getVote() && !f.isOverwrite():
		if f.version.Revision >= held.Revision {
			p.session.SetStamp(f.Key, f.version.encode())
		}
		p.confirmHeldVersion(f)
		return nil
	case held.isLive && !f.isOverwrite() && f.isCopyOfHeld():
		return p.resolveDisagreement(ctx, f, size)
	case !f.isLater() && held.IsInferred:
		return p.judgeVacuumedFile(ctx, f, size)
	case !f.isLater():
		return nil
	}
	p.clearVotes(f.Key)
	return p.saveFile(ctx, f, size)
}

// saveFile makes f the version of its key.
func (p *pass) saveFile(ctx context.Context, f *file, size int64) error {
	switch {
	case f.TTL > 0 && !p.options.DropsTTL:
		return fmt.Errorf("the file %w", newTTLError(f.TTL))
	case len(f.Headers) > 0 && !p.options.DropsHeaders:
		return fmt.Errorf("the file has the Seaweed- headers %.200s, which Smalti does not store; --drop headers imports it without them", f.Headers)
	case f.IsManifest():
		return p.saveManifest(ctx, f)
	}
	attributes := client.Attributes{Name: f.Name, ContentType: f.ContentType}
	if stored := f.GetStoredContent(); stored != nil {
		return p.save(ctx, f, stored, attributes, func() uint32 { return f.version.Checksum })
	}
	return p.saveStream(ctx, f, attributes, size, func() (io.ReadCloser, error) {
		content, err := f.OpenContent()
		return io.NopCloser(content), err
	})
}

// isOverwrite reports whether the index shows a write after the held one. Its type or time may be all that differs.
func (f *file) isOverwrite() bool { return f.version.Revision == f.held.Revision }

func newTTLError(ttl time.Duration) error {
	return fmt.Errorf("has a TTL of %s, and files in Smalti do not expire; --drop ttl imports what has not expired yet", ttl)
}

// judgeVacuumedFile handles a file that the replicas with a later vacuum lack. One of them may have lost its upload,
// and this one its delete, so it takes two replicas to decide. Keys are assigned in ascending order, so a replica
// without a higher key may not have been in service for the upload.
func (p *pass) judgeVacuumedFile(ctx context.Context, f *file, size int64) error {
	switch lackingCount := p.history.countLaterRevisions(f.version.Revision, f.replicaName); {
	case lackingCount < p.getDeleteQuorum():
		if agreeingCount, _ := p.castVote(f); agreeingCount >= quorum {
			return p.saveFile(ctx, f, size)
		}
	case f.Key <= p.history.Vacuum.HighestKey:
		p.warn(f, "it is not imported, because the replicas with a later vacuum have deleted it")
		return nil
	}
	return errors.New(`a replica with a later vacuum lacks the file, and has either seen its delete or missed its upload: import the other replicas, ` +
		`and then this one again; or vacuum this one to keep the file, or delete it with "smalti rm"`)
}

// save uploads content, and checks that the servers have computed the size and the checksum of the source.
func (p *pass) save(ctx context.Context, f *file, content *io.SectionReader, attributes client.Attributes, getChecksum func() uint32) error {
	if attributes.Timestamp = time.Unix(f.ModifiedAt, 0); f.ModifiedAt == 0 {
		attributes.Timestamp = f.getUploadTime()
	}
	var mismatch error
	info, err := p.session.Save(ctx, f.Key, f.Cookie, f.version.encode(), content, attributes, func(info client.FileInfo) error {
		if expected := formatChecksum(getChecksum()); info.Size != content.Size() || info.ETag != expected {
			mismatch = fmt.Errorf("the cluster saved %d bytes with checksum %s, expected %d with %s", info.Size, info.ETag, content.Size(), expected)
		}
		return mismatch
	}, f.chunks...)
	switch {
	case errors.Is(err, importclient.ErrDeleted):
		return nil
	case mismatch != nil || errors.Is(err, client.ErrTooLarge):
		return err
	case err != nil:
		return clusterError{fmt.Errorf("save %s: %w", f.subject.ID, err)}
	}
	p.warnOfChanges(f, attributes, info)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.job.result.SavedCount++
	p.job.result.SavedBytes += content.Size()
	return nil
}

// warnOfChanges reports the attributes that the cluster has repaired, because a header cannot hold them.
func (p *pass) warnOfChanges(f *file, expected client.Attributes, saved client.FileInfo) {
	if saved.Name != expected.Name {
		p.warn(f, fmt.Sprintf("the name %q is stored as %q", expected.Name, saved.Name))
	}
	// The cluster detects the type of a file that has one of these, and SeaweedFS does for the first.
	isUninformative := expected.ContentType == "application/octet-stream" || expected.ContentType == "application/x-www-form-urlencoded"
	if saved.ContentType != strings.TrimSpace(expected.ContentType) && !isUninformative {
		p.warn(f, fmt.Sprintf("the type %q is stored as %q", expected.ContentType, saved.ContentType))
	}
	if expected.Timestamp.Sub(saved.ModifiedAt) > time.Minute {
		p.warn(f, fmt.Sprintf("the time %s is in the future, and is stored as the present", expected.Timestamp.UTC().Format(time.RFC3339)))
	}
}

func (p *pass) warn(f *file, cause string) {
	warning := f.subject
	warning.Cause = cause
	p.Report(warning)
}
