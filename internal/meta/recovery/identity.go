package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// This file decides which evidence belongs together. Two bootstraps share nothing but their ids. Two histories
// of one bootstrap may have given an id to different volumes, which their secrets tell apart.

// errAmbiguousDrop reports a volume with files, and a drop of its id that may be that of another volume.
var errAmbiguousDrop = errors.New("a drop without a secret names a volume that has files")

// selectIncarnation returns the incarnation of the sources that know a volume, or 0 if none does. It fails if they have several.
func selectIncarnation(sources []*source) (selected uint64, err error) {
	addresses := map[uint64][]string{}
	for _, described := range sources {
		for _, position := range described.Positions {
			if described.nextVolume != 0 {
				selected = position.Incarnation
				addresses[selected] = slices.Compact(append(addresses[selected], described.client.Address()))
			}
		}
	}
	if len(addresses) <= 1 {
		return selected, nil
	}
	var groups []string
	for _, incarnation := range slices.Sorted(maps.Keys(addresses)) {
		groups = append(groups, fmt.Sprintf("bootstrap %016x at %s", incarnation, strings.Join(addresses[incarnation], ", ")))
	}
	return 0, fmt.Errorf("the disks have volumes of different bootstraps of the cluster: %s. "+
		"Keep one: stop the volume servers of the others, and restart their metadata nodes on empty directories", strings.Join(groups, "; "))
}

// selectVolume returns the union of the reports of the volume that gets the id of evidence, or nil if the id must stay unknown.
func selectVolume(evidence Evidence) (*MergedVolume, error) {
	all, isPresent := append(evidence.sortReports(), findDisputes(evidence)...), evidence.IsPresent
	var secrets [][]byte
	var drop *protocol.Volume
	for _, evidence := range all {
		secret := evidence.Volume.GetSecret()
		if len(secret) > 0 && !slices.ContainsFunc(secrets, func(other []byte) bool { return bytes.Equal(other, secret) }) {
			secrets = append(secrets, secret)
		}
		// A drop with a secret accounts for those without one.
		if evidence.Volume.IsDropped() && len(drop.GetSecret()) == 0 {
			drop = evidence.Volume
		}
	}
	var selected *MergedVolume
	for _, secret := range secrets {
		switch candidate := newMergedVolume(all, isPresent, secret, len(secrets) == 1); {
		case candidate.isDropped():
		case selected != nil && selected.hasStoredFiles() && candidate.hasStoredFiles():
			return nil, fmt.Errorf("two volumes with files have the id %d, one on %s and one on %s; stop the servers of the one to set aside",
				candidate.Id, selected.formatLocations(), candidate.formatLocations())
		case selected == nil || candidate.rankEvidence() > selected.rankEvidence():
			selected = candidate
		}
	}
	switch hasAnonymousDrop := drop != nil && len(drop.Secret) == 0; {
	case selected == nil && drop == nil:
		return nil, nil
	case selected == nil || hasAnonymousDrop && selected.rankEvidence() < hasAbsentFiles:
		return &MergedVolume{Volume: drop}, nil
	case hasAnonymousDrop:
		return nil, errAmbiguousDrop
	case selected.absentCount == len(selected.members) && selected.rankEvidence() < hasAbsentFiles:
		// Former holders describe it, who may have missed its drop. Without a file or a replica, it could never be repaired or dropped.
		return nil, nil
	}
	selected.haveSameServer = evidence.HaveSameServer
	return selected, nil
}

// The results of rankEvidence.
const (
	isEmpty = iota
	hasAbsentReplicas
	hasAbsentFiles
	hasPresentFiles
)

// rankEvidence returns how strong the evidence of a live file is.
func (v *MergedVolume) rankEvidence() int {
	switch {
	case v.hasStoredFiles():
		return hasPresentFiles
	case v.absentCount > 0 && v.committed.Subtract(v.deleted).Count() > 0:
		return hasAbsentFiles
	case !v.hasQuorum():
		return hasAbsentReplicas
	}
	return isEmpty
}

func (v *MergedVolume) hasStoredFiles() bool {
	return v.stored.Subtract(v.deleted).Count() > 0 || bitmap.Bitmap(v.stripe.manifest.GetKeys()).Subtract(v.deleted).Count() > 0
}

func (v *MergedVolume) formatLocations() string {
	var addresses []string
	for _, replica := range v.Replicas {
		addresses = append(addresses, replica.Location.GetAddress())
	}
	return strings.Join(addresses, ", ")
}
