package recovery

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// This file decides which content of a key was saved. That needed two votes, and a replica votes once.
// But another copy of its disk may have voted too, so only the copies on current disks count as votes.

// content is one of the contents of a key.
type content struct {
	digest  []byte
	holders []*member
}

// listContents also returns the commit marks that the disks have for each key.
func (v *mergedVolume) listContents(ctx context.Context, disks diskSet, keys []uint32) (map[uint32][]*content, map[uint32][]catalog.Mark, error) {
	contents, marks := make(map[uint32][]*content, len(keys)), map[uint32][]catalog.Mark{}
	for _, holder := range slices.Concat(v.members, v.retired) {
		stored := slices.DeleteFunc(slices.Clone(keys), func(key uint32) bool { return !holder.stored.Contains(key) && !holder.lost.Contains(key) })
		if len(stored) == 0 {
			continue
		}
		response, err := disks.listDigests(ctx, &protocol.ListStoredDigestsRequest{
			Disk: holder.Disk, Volume: v.Id, Replica: holder.Id, Keys: stored, Format: v.Format, Secret: v.Secret,
		})
		if err != nil {
			return nil, nil, err
		}
		for position, mark := range response.Marks {
			if key := stored[position]; mark != 0 {
				marks[key] = append(marks[key], catalog.Mark(mark))
			}
		}
		digests := response.Digests
		for position, key := range stored {
			index := slices.IndexFunc(contents[key], func(other *content) bool { return bytes.Equal(other.digest, digests[position]) })
			if index < 0 {
				index, contents[key] = len(contents[key]), append(contents[key], &content{digest: digests[position]})
			}
			contents[key][index].holders = append(contents[key][index].holders, holder)
		}
	}
	return contents, marks, nil
}

func listReadable(contents []*content) []*content {
	return slices.DeleteFunc(slices.Clone(contents), func(candidate *content) bool { return len(candidate.digest) == 0 })
}

// findKeysWithOneHolder returns the keys that a member stores without holding them, unless two present members hold them.
func (v *mergedVolume) findKeysWithOneHolder() storage.Bitmap {
	var unheld, heldOnce, heldTwice storage.Bitmap
	for _, holder := range v.members {
		if holder.isPresent {
			unheld.AddAll(holder.stored.Subtract(holder.held))
			heldTwice.AddAll(holder.held.Intersect(heldOnce))
			heldOnce.AddAll(holder.held)
		}
	}
	return unheld.Subtract(heldTwice)
}

// addFurtherHolders is for a key that one verified replica holds. Without them, no other copy could be served once that replica fails.
func (v *mergedVolume) addFurtherHolders(key uint32, contents []*content, marks []catalog.Mark) {
	readable := listReadable(contents)
	holders, isProofKnown := selectOnly(readable, func(candidate *content) bool {
		return slices.ContainsFunc(candidate.holders, func(holder *member) bool { return holder.held.Contains(key) })
	})
	if len(holders) == 1 && v.isContradicted(key, holders[0], readable, marks) {
		holders[0].held = holders[0].held.Subtract(storage.NewBitmap([]uint32{key}))
		holders, _ = v.findProvenHolders(key, readable, marks)
	} else if !isProofKnown {
		holders, isProofKnown = v.findProvenHolders(key, readable, marks)
	}
	if !isProofKnown {
		if holders, _ = v.findHolders(key, readable, true); len(holders) < 2 {
			return
		}
	}
	v.addHolders(key, holders)
}

// isContradicted reports whether a proof, or else two votes, are for other content than the one that only the verified replica has.
// A verification describes the log of its time, and damage may have exposed an earlier record since.
func (v *mergedVolume) isContradicted(key uint32, verified *member, readable []*content, marks []catalog.Mark) bool {
	if len(marks) > 0 {
		return !slices.ContainsFunc(readable, func(candidate *content) bool {
			return candidate.holders[0] == verified && slices.Contains(marks, catalog.ComputeMark(candidate.digest))
		})
	}
	holders, isProofKnown := v.findProvenHolders(key, readable, nil)
	if !isProofKnown {
		holders, _ = v.findHolders(key, readable, true)
	}
	return len(holders) > 0 && holders[0] != verified
}

// addPin also commits the key. Under a weak digest scheme, one pin may be a prefix of another.
func (v *mergedVolume) addPin(pin *protocol.PinnedDigest) {
	v.committed.Add(pin.Key)
	if known, isKnown := v.pinnedDigests[pin.Key]; !isKnown || known != nil && bytes.HasPrefix(pin.Digest, known) {
		v.pinnedDigests[pin.Key] = pin.Digest
	} else if !bytes.HasPrefix(known, pin.Digest) {
		v.pinnedDigests[pin.Key] = nil
	}
}

func (v *mergedVolume) listPins() (pins []*protocol.PinnedDigest) {
	for _, key := range slices.Sorted(maps.Keys(v.pinnedDigests)) {
		if digest := v.pinnedDigests[key]; digest != nil {
			pins = append(pins, &protocol.PinnedDigest{Key: key, Digest: digest})
		}
	}
	return pins
}

// decideFile commits key if an upload of it may have been acknowledged.
func (v *mergedVolume) decideFile(key uint32, contents []*content, marks []catalog.Mark) {
	readable := listReadable(contents)
	holders, isProofKnown := v.findProvenHolders(key, readable, marks)
	mayBeSaved := true
	if !isProofKnown {
		holders, mayBeSaved = v.findHolders(key, readable, len(readable) < len(contents))
	}
	if !mayBeSaved {
		return
	}
	isMember := func(holder *member) bool { return slices.Contains(v.members, holder) }
	isOnlyRetired := len(holders) > 0 && !slices.ContainsFunc(holders, isMember) && !slices.ContainsFunc(holders, v.reinstateHolder)
	// A retired replica of release 0.2.0 would erase its copy of a committed file.
	if isOnlyRetired && v.FormatVersion() < version.Cluster3 {
		return
	}
	// If no content can be restored, a file that had 404 for good keeps that answer, and its copies.
	wasUnsaved := len(marks) == 0 && !v.committed.Contains(key) && (v.hasSeal || v.unsaved.Contains(key))
	if len(holders) == 0 && wasUnsaved {
		return
	}
	// Copies without a mark are those of the last uploads, or of a failed one whose id the absent replica saved.
	isAbsentVoter := func(voter *member) bool { return !voter.isPresent && voter.Id <= metadata.ReplicaCount }
	if len(holders) > 0 && !isProofKnown && !wasUnsaved && v.FormatVersion() >= version.Cluster3 && slices.ContainsFunc(v.members, isAbsentVoter) {
		holders, v.unconfirmedKeys = nil, append(v.unconfirmedKeys, key)
	}
	v.committed.Add(key)
	v.addHolders(key, holders)
}

func (v *mergedVolume) addHolders(key uint32, holders []*member) {
	for _, holder := range holders {
		holder.held.Add(key)
	}
	// Without a holder, a read gets 503 until all replicas answer with one content.
	if !slices.ContainsFunc(v.members, func(holder *member) bool { return holder.held.Contains(key) }) {
		v.undecidedKeys = append(v.undecidedKeys, key)
	}
}

// findHolders returns the present replicas that have the saved content of key by the count of its votes, or none if that is not known.
func (v *mergedVolume) findHolders(key uint32, readable []*content, hasUnreadableCopy bool) (holders []*member, mayBeSaved bool) {
	hasHiddenVote := v.lacksVoter() || hasUnreadableCopy || v.committed.Contains(key)
	holders, hasQuorum := selectOnly(readable, func(candidate *content) bool {
		return len(slices.DeleteFunc(slices.Clone(candidate.holders), func(holder *member) bool { return !holder.isCurrent() })) >= 2
	})
	if hasQuorum {
		return holders, true
	}
	voters := slices.Concat(v.members, v.retired)
	// With no other content in sight, only the pair of an outdated disk and a hidden vote is known to put one in doubt.
	if len(readable) == 1 && (!hasHiddenVote || !slices.ContainsFunc(voters, (*member).isOutdated)) {
		holders = readable[0].holders
	}
	isReported := func(holder *member) bool { return holder.reported.Contains(key) }
	switch {
	case len(holders) >= 2:
		return holders, true
	case !hasHiddenVote && v.hasFinalFiles:
		return nil, false
	case !hasHiddenVote && len(readable) > 1:
		return nil, slices.ContainsFunc(voters, func(voter *member) bool { return !voter.isCurrent() })
	case slices.ContainsFunc(v.members, isReported) && !slices.ContainsFunc(holders, isReported):
		return nil, true
	}
	// A single copy may have had its second vote from a disk that was restored since.
	return holders, true
}

// findProvenHolders applies the strongest proof that exists for key. It returns no holders if proofs contradict each other.
func (v *mergedVolume) findProvenHolders(key uint32, readable []*content, marks []catalog.Mark) (holders []*member, isProofKnown bool) {
	if pinned := v.pinnedDigests[key]; pinned != nil {
		holders, _ = selectOnly(readable, func(candidate *content) bool { return bytes.HasPrefix(candidate.digest, pinned) })
		return holders, true
	}
	if len(marks) > 0 {
		holders, _ = selectOnly(readable, func(candidate *content) bool { return slices.Contains(marks, catalog.ComputeMark(candidate.digest)) })
		return holders, true
	}
	return selectOnly(readable, func(candidate *content) bool {
		return slices.ContainsFunc(candidate.holders, func(holder *member) bool {
			return holder.verified.Contains(key) || holder.isCurrent() && holder.reported.Contains(key)
		})
	})
}

// selectOnly returns the holders of the content that matches, unless several do.
func selectOnly(contents []*content, matches func(*content) bool) (holders []*member, hasMatch bool) {
	for _, candidate := range contents {
		if matches(candidate) {
			if hasMatch {
				return nil, true
			}
			holders, hasMatch = candidate.holders, true
		}
	}
	return holders, hasMatch
}

// lacksVoter reports whether a replica that may have stored an uncommitted file gave no evidence.
func (v *mergedVolume) lacksVoter() bool {
	voterCount := 0
	for _, replica := range slices.Concat(v.members, v.retired) {
		if replica.Id <= metadata.ReplicaCount {
			voterCount++
		}
	}
	return v.absentCount > 0 || v.KeepsUncommitted && voterCount < metadata.ReplicaCount
}
