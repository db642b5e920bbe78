package importer

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/format"
)

// The checksum of a needle covers only its data. So each index entry is compared with its needle, and each
// needle's cookie, name and flags with those that another replica has put in the map.

const (
	// quorum is how many replicas must agree to overrule another.
	quorum = 2
	// maxVotedKeyCount bounds the size of a history, at about 300 bytes for each key.
	maxVotedKeyCount = 10_000
)

// vote is what the copies of one upload have in common. Their types, times and compression differ without any fault.
type vote struct {
	Cookie       uint32 `json:"cookie"`
	Checksum     uint32 `json:"checksum"`
	NameChecksum uint32 `json:"nameChecksum"`
	IsManifest   bool   `json:"isManifest,omitempty"`
}

func (o observation) getVote() vote { return vote{o.Cookie, o.Checksum, o.NameChecksum, o.IsManifest} }
func (f *file) getVote() vote       { return f.getObservation().getVote() }

// isCopyOfHeld reports whether f and the held file stem from one upload, so that damage explains their difference.
// A vacuum resets the counts, so across revisions only the content and the name tell.
func (f *file) isCopyOfHeld() bool {
	switch hasHeldContent := f.version.Checksum == f.held.Checksum; {
	case f.version.Revision != f.held.Revision:
		return hasHeldContent && f.version.NameChecksum == f.held.NameChecksum
	case !f.version.hasEqualCounts(f.held.stamp):
		return false
	case hasHeldContent:
		return true
	}
	_, checksum, err := f.InvertCompressionFlag().CopyContent(io.Discard)
	return err == nil && checksum == f.held.Checksum
}

// resolveDisagreement keeps the copy that most replicas have, and refuses f until that is known.
func (p *pass) resolveDisagreement(ctx context.Context, f *file, size int64) error {
	f.isDisputed = true
	heldID := fileid.Needle{Volume: p.job.volumeID, Key: f.Key, Cookie: f.held.Cookie}
	switch agreeingCount, opposingCount := p.castVote(f); {
	case agreeingCount >= quorum && agreeingCount > opposingCount:
		p.warn(f, fmt.Sprintf("it replaces the copy of another replica, %s, which differs from that of %d replicas", heldID, agreeingCount))
		return p.saveFile(ctx, f, size)
	case opposingCount >= quorum && opposingCount > agreeingCount:
		p.warn(f, fmt.Sprintf("it differs from the copy of %d replicas, %s, which was imported", opposingCount, heldID))
		return nil
	}
	return fmt.Errorf("its cookie, name or content differs from the copy of another replica, %s: import all replicas again, so that their majority decides", heldID)
}

// castVote records what f's replica has. It returns how many replicas have that, and how many the held version.
func (p *pass) castVote(f *file) (agreeingCount, opposingCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	votes := p.history.openVotes(f.Key)
	votes[f.replicaName] = f.getVote()
	for _, cast := range votes {
		switch cast {
		case f.getVote():
			agreeingCount++
		case f.held.getVote():
			opposingCount++
		}
	}
	return agreeingCount, opposingCount
}

// openVotes returns the votes on a key. Every later pass then votes on it, unless the history is full.
func (h *history) openVotes(key uint64) map[string]vote {
	votes := h.Votes[key]
	if votes == nil {
		if votes = map[string]vote{}; len(h.Votes) < maxVotedKeyCount {
			h.Votes[key] = votes
		}
	}
	return votes
}

// confirmHeldVersion is called if f equals the held version. It votes for that, if another replica has disagreed with it.
func (p *pass) confirmHeldVersion(f *file) {
	if f.version.isBetterEvidence(f.held.stamp) {
		p.session.SetStamp(f.Key, f.version.encode())
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if votes := p.history.Votes[f.Key]; votes != nil {
		votes[f.replicaName] = f.held.getVote()
	}
}

func (p *pass) hasVotes(key uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.history.Votes[key] != nil
}

func (p *pass) clearVotes(key uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.history.Votes, key)
}

// keyConflict is an index entry whose needle has another key. It is applied to neither.
type keyConflict struct {
	entry   format.Entry
	header  *format.HeaderError
	version stamp
	subject Warning
}

func (p *pass) addKeyConflict(replicaName string, conflict keyConflict) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.keyConflicts = append(p.keyConflicts, conflict)
	for _, key := range []uint64{conflict.entry.Key, conflict.header.Key} {
		if names := p.history.DamagedKeys[key]; !slices.Contains(names, replicaName) && len(p.history.DamagedKeys) < maxVotedKeyCount {
			p.history.DamagedKeys[key] = append(names, replicaName)
		}
	}
}

// resolveKeyConflicts returns a warning for each entry whose request the map has from elsewhere, and refuses the others.
func (p *pass) resolveKeyConflicts() (warnings []Warning) {
	for _, c := range p.keyConflicts {
		c.subject.Cause = "damaged: " + c.header.Error()
		indexed := p.findHeldVersion(c.entry.Key)
		hasIndexedKey := indexed.isKnown && !indexed.IsInferred
		// Either the needle's key is damaged, or that of the entry, which then hides any earlier entry with that key.
		isNeedleDamaged := p.hasRequest(c.entry.Key, c) && !c.version.hasHigherCounts(indexed.stamp)
		isEntryDamaged := p.hasRequest(c.header.Key, c) && (hasIndexedKey || c.entry.DeleteCount+c.entry.WriteCount == 1)
		if isNeedleDamaged || isEntryDamaged || p.session.IsDeleted(c.entry.Key, c.header.Cookie) {
			c.subject.Cause += "; another copy was imported, or the file is deleted"
			warnings = append(warnings, c.subject)
		} else {
			c.subject.ID = fileid.Needle{Volume: p.job.volumeID, Key: c.entry.Key, Cookie: c.header.Cookie}.String()
			p.refusals[c.entry.Key] = refusal{event: Refusal(c.subject)}
		}
	}
	return warnings
}

// hasRequest reports whether the map reflects the needle of a conflict, if that belongs to key.
func (p *pass) hasRequest(key uint64, c keyConflict) bool {
	held := p.findHeldVersion(key)
	if held.IsLive {
		return held.Cookie == c.header.Cookie && (!c.entry.IsDeleted() || held.DeleteCount > 0)
	}
	return held.isKnown && !held.IsInferred || p.session.IsDeleted(key, c.header.Cookie)
}
