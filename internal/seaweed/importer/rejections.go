package importer

import (
	"context"
	"errors"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/format"
)

// rejection is a version that the stamps order before the held one, although it has a higher revision or a later time.
// The held counts may include the failed requests of a replica that was replaced since, and a clock may be wrong.
type rejection struct {
	Cookie   uint32 `json:"cookie,omitempty"`
	Checksum uint32 `json:"checksum,omitempty"`
	IsDelete bool   `json:"isDelete,omitempty"`
	// HeldTime identifies the held version.
	HeldTime int64 `json:"heldTime"`
}

// reviewRejectedVersion is called after f was compared with the map. If f was rejected, it is applied or refused once all replicas have it.
func (p *pass) reviewRejectedVersion(ctx context.Context, f *file, entry format.Entry) error {
	held := f.held
	mayBeLater := f.version.Revision > held.Revision || held.Time != 0 && f.version.Time > held.Time
	if !mayBeLater || !held.isKnown || held.IsInferred || held.isDeleted || p.findHeldVersion(entry.Key) != held {
		return nil
	}
	rejected, size := rejection{IsDelete: entry.IsDeleted(), HeldTime: held.Time}, int64(0)
	switch {
	case rejected.IsDelete && !held.isLive, !rejected.IsDelete && held.isLive && f.StatesChecksum(held.Checksum):
		return nil
	case rejected.IsDelete:
		f.subject.ID = fileid.Needle{Volume: p.job.volumeID, Key: entry.Key, Cookie: held.cookie}.String()
	default:
		var err error
		if size, err = f.readChecksums(); err != nil || held.isLive && f.version.Checksum == held.Checksum {
			return err
		}
		rejected.Cookie, rejected.Checksum = f.Cookie, f.version.Checksum
	}
	agreeingCount := p.recordRejection(f.replicaName, entry.Key, rejected)
	// Without the masters, a replica of the history that was replaced cannot be told from one that is still to be read.
	mayBeUnanimous := agreeingCount >= p.copyCount && p.copyCount >= quorum
	isUnanimous := agreeingCount >= p.countReplicas() || mayBeUnanimous && p.options.ForcesSwitch
	// A vacuum also raises the revision of a replica that has lost the held request.
	mayBeOutdated := f.version.Time <= held.Time && f.version.DeleteCount == 0 && f.version.WriteCount == 1
	switch f.isDisputed = true; {
	case mayBeOutdated && (isUnanimous || mayBeUnanimous):
		return errors.New(`the replicas have an earlier version than the imported one, so they have lost a request, or a clock is wrong: ` +
			`repeat that request, keep the imported version with --switch, or delete the file with "smalti rm"`)
	case isUnanimous && rejected.IsDelete:
		p.applyDelete(entry.Key, f)
	case isUnanimous:
		p.clearVotes(entry.Key)
		return p.saveFile(ctx, f, size)
	case mayBeUnanimous:
		return errors.New(`as many replicas as the volume should have differ from the imported version: import any other replica; if there is none, --switch applies their version`)
	case f.hasUncountedRequest():
		return errors.New(`its index shows an earlier version than the imported one, and its time a later one: import the other replicas, ` +
			`and then this one again; or keep the imported version with --switch, or delete the file with "smalti rm"`)
	}
	return nil
}

// recordRejection returns how many replicas have that version of key.
func (p *pass) recordRejection(replicaName string, key uint64, rejected rejection) (agreeingCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.history.Rejections[replicaName] == nil {
		p.history.Rejections[replicaName] = map[uint64]rejection{}
	}
	p.history.Rejections[replicaName][key] = rejected
	for _, rejections := range p.history.Rejections {
		if other, found := rejections[key]; found && other == rejected {
			agreeingCount++
		}
	}
	return agreeingCount
}
