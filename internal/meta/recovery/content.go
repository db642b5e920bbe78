package recovery

import (
	"bytes"
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
)

// This file decides which content of a key was saved: the one with a proof, or else the one on which all replicas
// agree. A majority of copies proves nothing, since a restored disk can bring back the content of a failed upload.

// content is one of the readable contents of a key.
type content struct {
	holders            []*member
	isPinned, isMarked bool
}

// keyCopies is what the present replicas have under a key.
type keyCopies struct {
	key      uint32
	contents []*content
	// hasPin and hasMark are set even if no content matches.
	hasPin, hasMark, hasUnreadableCopy bool
}

// commitProvenFiles commits the files of verified replicas and those whose copies are all verified.
// It leaves the other keys in comparedKeys.
func (v *MergedVolume) commitProvenFiles() {
	v.reinstateUnlistedReplicas()
	var unproven bitmap.Bitmap
	// Some replica had other content for a pinned key, which may have returned since its verification.
	pinned := v.listPinnedKeys()
	for _, holder := range v.members {
		holder.held = holder.held.Subtract(pinned)
		if holder.IsIndex && holder.isPresent {
			holder.held.AddAll(v.stripe.manifest.GetKeys())
		}
		v.verified.AddAll(holder.held)
		if !holder.isPresent {
			holder.held = holder.reported
		}
	}
	v.committed.AddAll(v.verified)
	retired := slices.Clone(v.retired)
	v.reinstateRetired()
	for _, holder := range v.members {
		unproven.AddAll(holder.stored.Subtract(holder.verified.Subtract(pinned)))
	}
	for _, holder := range v.members {
		proven := holder.stored.Subtract(unproven)
		holder.held.AddAll(proven)
		v.committed.AddAll(proven)
	}
	for _, holder := range v.members {
		unproven.AddAll(holder.lost)
	}
	for _, holder := range retired {
		if holder.isVerified && v.hasQuorum() { // Otherwise absent members may have the only tombstones of its files.
			holder.verified = holder.stored.Subtract(v.committed)
			unproven.AddAll(holder.verified)
		}
	}
	v.comparedKeys = unproven.Subtract(v.verified.Subtract(v.findKeysWithOneHolder())).Subtract(v.deleted)
}

// findKeysWithOneHolder returns the keys that a member stores without holding them, unless two present members hold them.
func (v *MergedVolume) findKeysWithOneHolder() bitmap.Bitmap {
	var unheld, heldOnce, heldTwice bitmap.Bitmap
	for _, holder := range v.members {
		if holder.isPresent {
			unheld.AddAll(holder.stored.Subtract(holder.held))
			heldTwice.AddAll(holder.held.Intersect(heldOnce))
			heldOnce.AddAll(holder.held)
		}
	}
	return unheld.Subtract(heldTwice)
}

func (v *MergedVolume) decideComparedFiles(comparison *Comparison) {
	for key := range v.comparedKeys.Keys() {
		if copies := v.groupCopies(key, comparison); v.verified.Contains(key) {
			v.addFurtherHolders(copies)
		} else {
			v.decideFile(copies)
		}
	}
}

// groupCopies groups the copies of key by content. A copy that comparison lacks counts as unreadable.
func (v *MergedVolume) groupCopies(key uint32, comparison *Comparison) keyCopies {
	holders := slices.DeleteFunc(v.listReplicas(), func(holder *member) bool { return !holder.stored.Contains(key) && !holder.lost.Contains(key) })
	if comparison.equal.Contains(key) {
		isMarked := comparison.marked.Contains(key)
		return keyCopies{key: key, contents: []*content{{holders: holders, isMarked: isMarked}}, hasMark: isMarked}
	}
	copies, pinned := comparison.others[key], v.pinnedDigests[key]
	grouped := keyCopies{key: key, hasPin: pinned != nil, hasMark: slices.ContainsFunc(copies, func(found Copy) bool { return found.Mark != 0 })}
	byDigest := map[string]*content{}
	for _, holder := range holders {
		index := slices.IndexFunc(copies, func(found Copy) bool { return found.Replica == holder.Id && found.Disk == holder.Disk })
		if index < 0 || len(copies[index].Digest) == 0 {
			grouped.hasUnreadableCopy = true
			continue
		}
		digest := copies[index].Digest
		group := byDigest[string(digest)]
		if group == nil {
			group = &content{
				isPinned: grouped.hasPin && bytes.HasPrefix(digest, pinned),
				isMarked: slices.ContainsFunc(copies, func(found Copy) bool { return found.Mark == catalog.ComputeMark(digest) }),
			}
			byDigest[string(digest)], grouped.contents = group, append(grouped.contents, group)
		}
		group.holders = append(group.holders, holder)
	}
	return grouped
}

// findProvenHolders applies the strongest proof that exists. It returns no holders if proofs contradict each other.
func (c keyCopies) findProvenHolders() (holders []*member, hasProof bool) {
	switch {
	case c.hasPin:
		holders, _ = c.selectOnly(func(candidate *content) bool { return candidate.isPinned })
	case c.hasMark:
		holders, _ = c.selectOnly(func(candidate *content) bool { return candidate.isMarked })
	default:
		return c.selectByHolder(func(holder *member) bool {
			return holder.verified.Contains(c.key) || holder.isCurrent() && holder.reported.Contains(c.key)
		})
	}
	return holders, true
}

// selectOnly returns the holders of the content that matches, unless several do.
func (c keyCopies) selectOnly(matches func(*content) bool) (holders []*member, hasMatch bool) {
	for _, candidate := range c.contents {
		if matches(candidate) {
			if hasMatch {
				return nil, true
			}
			holders, hasMatch = candidate.holders, true
		}
	}
	return holders, hasMatch
}

func (c keyCopies) selectByHolder(matches func(*member) bool) (holders []*member, hasMatch bool) {
	return c.selectOnly(func(candidate *content) bool { return slices.ContainsFunc(candidate.holders, matches) })
}

// addFurtherHolders is for a key that one verified replica holds. Without them, no other copy could be served once that replica fails.
func (v *MergedVolume) addFurtherHolders(copies keyCopies) {
	holders, isReadable := copies.selectByHolder(func(holder *member) bool { return holder.held.Contains(copies.key) })
	proven, _ := copies.findProvenHolders()
	if len(holders) == 1 && copies.contradicts(holders[0]) {
		holders[0].held = holders[0].held.Subtract(bitmap.New([]uint32{copies.key}))
		holders = proven
	} else if !isReadable {
		holders = proven
	}
	v.addHolders(copies.key, holders)
}

// contradicts reports whether the content that only the verified replica has is in doubt: a proof is for other content, or there
// is none and other replicas share one. A verification describes the log of its time, and damage may have exposed an earlier record since.
func (c keyCopies) contradicts(verified *member) bool {
	if c.hasMark {
		return !slices.ContainsFunc(c.contents, func(candidate *content) bool { return candidate.isMarked && candidate.holders[0] == verified })
	}
	if holders, hasProof := c.findProvenHolders(); hasProof {
		return len(holders) > 0 && holders[0] != verified
	}
	return slices.ContainsFunc(c.contents, func(candidate *content) bool { return replicaset.HasUploadQuorum(len(candidate.holders)) })
}

// decideFile commits a key if an upload of it may have been acknowledged, unless that was already in doubt before the rebuild.
func (v *MergedVolume) decideFile(copies keyCopies) {
	key := copies.key
	isKnownCommitted := copies.hasMark || v.committed.Contains(key)
	holders, hasProof := copies.findProvenHolders()
	isUnanimous := !hasProof && len(copies.contents) == 1
	if isUnanimous && !copies.hasUnreadableCopy && !v.lacksVoter() && !v.lacksFormerVoter() {
		// A single copy may have had its second one on a disk that was restored since, unless a source knew all files.
		if holders = copies.contents[0].holders; len(holders) == 1 && v.hasFinalFiles && !isKnownCommitted {
			return
		}
	}
	if !slices.ContainsFunc(holders, v.isMember) {
		_ = slices.ContainsFunc(holders, v.reinstateHolder) // It stops at the first that joins.
	}
	// A key that a seal has left without a commit keeps that state, its copies and its answer, unless its content is found.
	if len(holders) == 0 && !isKnownCommitted && (v.hasSeal || v.unsaved.Contains(key) || v.lacksFormerVoter()) {
		return
	}
	if len(holders) == 0 && isUnanimous {
		v.unconfirmedKeys = append(v.unconfirmedKeys, key)
	}
	v.committed.Add(key)
	v.addHolders(key, holders)
}

func (v *MergedVolume) addHolders(key uint32, holders []*member) {
	for _, holder := range holders {
		holder.held.Add(key)
	}
	// Without a holder, a read gets 503 until all replicas answer with one content.
	if !slices.ContainsFunc(v.members, func(holder *member) bool { return holder.held.Contains(key) }) {
		v.undecidedKeys = append(v.undecidedKeys, key)
	}
}

// addPin also commits the key. Under a weak digest scheme, one pin may be a prefix of another.
func (v *MergedVolume) addPin(pin *protocol.PinnedDigest) {
	v.committed.Add(pin.Key)
	if known, isKnown := v.pinnedDigests[pin.Key]; !isKnown || known != nil && bytes.HasPrefix(pin.Digest, known) {
		v.pinnedDigests[pin.Key] = pin.Digest
	} else if !bytes.HasPrefix(known, pin.Digest) {
		v.pinnedDigests[pin.Key] = nil
	}
}

func (v *MergedVolume) listPinnedKeys() bitmap.Bitmap {
	return bitmap.New(slices.Collect(maps.Keys(v.pinnedDigests)))
}

func (v *MergedVolume) listPins() (pins []*protocol.PinnedDigest) {
	for key := range v.listPinnedKeys().Keys() {
		if digest := v.pinnedDigests[key]; digest != nil {
			pins = append(pins, &protocol.PinnedDigest{Key: key, Digest: digest})
		}
	}
	return pins
}
