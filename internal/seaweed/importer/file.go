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
		p.addKeyConflict(f.replicaName, keyConflict{entry: entry, header: conflict, version: f.version, subject: f.subject})
		return nil
	case entry.IsSuperseded:
		return nil
	case f.deletesOtherID(r):
		p.warn(f, "its delete is ignored, because another replica has the file with another cookie")
		return nil
	case isDelete:
		p.deleteFile(entry.Key, f) // Damage does not produce the size of a delete, so its needle may be unreadable.
		return nil
	case f.Needle != nil && p.session.IsDeleted(f.Key, f.Cookie):
		if f.isDisputed = f.overwritesHeld() && p.session.MayHaveExpired(f.Key, f.Cookie, f.TTL > 0 && !p.options.DropsTTL); !f.isDisputed {
			p.checkDeleteEvidence(f)
			return nil
		}
		err = fmt.Errorf("%w; the imported version has since expired or been deleted", importclient.ErrExpiringOverwrite)
	case err == nil && isDeleteOfOtherID(f.held.stamp, f.version, f.Cookie):
		err = p.saveUndeletedID(ctx, f)
	case err == nil:
		err = p.importFile(ctx, f)
	}
	if _, isFatal := errors.AsType[clusterError](err); err == nil || isFatal || ctx.Err() != nil {
		return cmp.Or(ctx.Err(), err)
	}
	f.subject.Cause = err.Error()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// Replicas come in the order of their revisions.
	if earlier, found := p.refusals[entry.Key]; !found || f.isDisputed || f.version.hasHigherCounts(earlier.version) {
		p.refusals[entry.Key] = refusal{version: f.version, event: Refusal(f.subject), cause: err, isDisputed: f.isDisputed}
	}
	return nil
}

// checkDeleteEvidence keeps the volume from being removable if f, whose id gets 404, may be the only copy of a live file.
func (p *pass) checkDeleteEvidence(f *file) {
	if f.Cookie != f.held.Cookie || !p.session.IsDeleteUnproven(f.Key) {
		return
	}
	warning := f.subject
	warning.Cause = `its import volume is gone, so it is either deleted or lost: save it from SeaweedFS under a new id if you need it, and then "smalti rm" this id`
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unprovenDeletes[f.Key] = warning
}

// overwritesHeld reports whether f is a later write than the held version. A vacuum resets the counts, so other content or a later time then suffices.
func (f *file) overwritesHeld() bool {
	if f.version.Revision == f.held.Revision {
		return f.version.hasHigherCounts(f.held.stamp)
	}
	return f.isAppendedAfterHeld() || hasOtherContent(f.Needle, f.held.Checksum)
}

func (f *file) getObservation() observation { return observation{f.version, f.Cookie, true} }

// getUploadTime returns the time at which SeaweedFS saved the file, or else the time that it was given.
func (f *file) getUploadTime() time.Time { return time.Unix(0, cmp.Or(f.AppendedAt, f.ModifiedAt*1e9)) }

func (f *file) isExpired() bool { return f.TTL > 0 && time.Since(f.getUploadTime()) > f.TTL }

// deleteFile reconciles a tombstone or an expired file with the map.
func (p *pass) deleteFile(key uint64, f *file) {
	isApplied := !f.held.isKnown || f.version.isBetterEvidence(f.held.stamp)
	if f.held.IsLive {
		isExpiredCopy := f.version.hasEqualCounts(f.held.stamp) // It expires by the clocks of the cluster, or was imported without its TTL.
		isApplied = !isExpiredCopy && p.recordDifference(f.replicaName, key, f.held, observation{stamp: f.version})
	}
	if isApplied {
		p.applyDelete(key, f.held, f.version)
	}
}

// readChecksums verifies the content, completes f.version, and returns the size of the content.
func (f *file) readChecksums() (size int64, err error) {
	f.version.NameChecksum, f.version.IsManifest = f.getNameChecksum(), f.IsManifest()
	size, f.version.Checksum, err = f.CopyContent(io.Discard)
	return size, err
}

func (f *file) getNameChecksum() uint32 { return crc32.Checksum([]byte(f.Name), castagnoli) }

// importFile reconciles a live file with the map.
func (p *pass) importFile(ctx context.Context, f *file) error {
	// The type, the time or the expiry may be all that an overwrite changes.
	held, isOverwrite := f.held, f.version.hasHigherCounts(f.held.stamp)
	changesExpiry, needsCopy := held.IsLive && p.changesExpiry(f), p.session.NeedsCopy(f.Key)
	f.version.Checksum, f.version.NameChecksum, f.version.IsManifest = held.Checksum, f.getNameChecksum(), f.IsManifest()
	needsUpload := isOverwrite || changesExpiry || needsCopy
	if held.IsLive && !needsUpload && f.StatesChecksum(held.Checksum) && f.getVote() == held.getVote() {
		p.confirmHeldVersion(f)
		return nil
	}
	size, err := f.readChecksums()
	switch isEqual := held.IsLive && f.getVote() == held.getVote(); {
	case err != nil:
		return err
	case isEqual && (isOverwrite || needsCopy):
		f.isDisputed = needsCopy // The held version does not replace a refused one.
		return p.saveFile(ctx, f, size)
	case isEqual && changesExpiry:
		return p.replaceExpiry(ctx, f, size)
	case isEqual:
		p.confirmHeldVersion(f)
		return nil
	case held.IsLive && f.isCopyOfHeld():
		return p.resolveDisagreement(ctx, f, size)
	case held.isDeleted && f.isCopyOfHeld() && !p.hasVotes(f.Key):
		p.warn(f, "it is not imported, because another replica has it with another cookie, and that id is deleted")
		return nil
	case held.isDeleted && f.isCopyOfHeld(), !held.IsLive && f.version.hasEqualCounts(held.stamp):
		// The operator has deleted the other id of a disagreement, or the other copy had expired and this one has not.
	case !p.recordDifference(f.replicaName, f.Key, held, f.getObservation()):
		return nil
	}
	f.isDisputed = held.isKnown && !isOverwrite
	p.clearVotes(f.Key)
	if err := p.saveFile(ctx, f, size); err != nil {
		return err
	}
	p.recordChange(f.Key, held, f.getObservation().getResult(), f.replicaName)
	return nil
}

// saveFile makes f the version of its key.
func (p *pass) saveFile(ctx context.Context, f *file, size int64) error {
	switch {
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

// save uploads content, and checks that the servers have computed the size and the checksum of the source.
func (p *pass) save(ctx context.Context, f *file, content *io.SectionReader, attributes client.Attributes, getChecksum func() uint32) error {
	if attributes.Timestamp = time.Unix(f.ModifiedAt, 0); f.ModifiedAt == 0 {
		attributes.Timestamp = f.getUploadTime()
	}
	p.prepareChange()
	stored := importclient.Attributes{Attributes: attributes, ExpiresAtUnix: p.computeExpiry(f)}
	var mismatch error
	info, err := p.session.Save(ctx, f.Key, f.Cookie, f.version.encode(), content, stored, func(info client.FileInfo) error {
		if expected := formatChecksum(getChecksum()); info.Size != content.Size() || info.ETag != expected {
			mismatch = fmt.Errorf("the cluster saved %d bytes with checksum %s, expected %d with %s", info.Size, info.ETag, content.Size(), expected)
		}
		return mismatch
	}, f.chunks...)
	switch {
	case errors.Is(err, importclient.ErrDeleted):
		return nil
	case mismatch != nil || errors.Is(err, client.ErrTooLarge) || errors.Is(err, importclient.ErrExpiringOverwrite):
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
