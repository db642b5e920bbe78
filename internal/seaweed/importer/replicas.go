package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/format"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/internal/seaweed/proxy"
)

// sampleSize is how many files show whether a replica belongs to the imported volume.
const sampleSize = 16

func (p *pass) getReplicaName(r replica) string { return p.host + ":" + r.BasePath }

// identifyReplicas sets p.copyCount, and removes from the history the replicas that may have moved or got
// another name, which would otherwise count twice.
func (p *pass) identifyReplicas(ctx context.Context, replicas []replica) error {
	h := &p.history
	if p.isForwarding() && !h.IsVerified {
		servers, err := p.old.ListServers(ctx, p.settings.OldMasters, fileid.Needle{Volume: p.job.volumeID})
		if err != nil && !errors.Is(err, proxy.ErrUnknownVolume) && !p.options.ForcesSwitch {
			return err
		}
		if slices.Sort(servers); len(servers) > 0 {
			if slices.ContainsFunc(h.Servers, func(server string) bool { return !slices.Contains(servers, server) }) {
				h.discardComparisons()
				for _, votes := range h.Votes {
					clear(votes) // The key stays disputed.
				}
			}
			h.Servers, p.copyCount = servers, len(servers)
		}
	}
	if len(p.session.Progress()) == 0 {
		h.OnlyDirectoryID = replicas[0].ReadDirectoryID()
	}
	for _, r := range replicas {
		if r.ReadDirectoryID() != h.OnlyDirectoryID || len(replicas) > 1 {
			h.OnlyDirectoryID = ""
		}
		fingerprint, err := r.GetFingerprint()
		if err != nil {
			return err
		}
		name := p.getReplicaName(r)
		for other, record := range h.Replicas {
			if other != name && (record.Fingerprint == fingerprint || p.isRemovedLocally(other)) {
				h.removeReplica(other)
			}
		}
		record := h.Replicas[name]
		record.Fingerprint = fingerprint
		h.Replicas[name], p.copyCount = record, max(p.copyCount, r.CopyCount)
	}
	return nil
}

// countReplicas returns how many replicas must agree to speak for all.
func (p *pass) countReplicas() int {
	if len(p.history.Servers) > 0 && !p.history.IsVerified {
		return p.copyCount // The masters have counted them, and the history may name one that was replaced.
	}
	return max(p.copyCount, len(p.history.Replicas))
}

func (p *pass) isRemovedLocally(replicaName string) bool {
	basePath, isLocal := strings.CutPrefix(replicaName, p.host+":")
	return isLocal && !format.HasReplica(basePath)
}

func (h *history) removeReplica(name string) {
	h.setFinal(name, false)
	delete(h.Replicas, name)
	delete(h.Differences, name)
	for _, votes := range h.Votes {
		delete(votes, name)
	}
}

// updateOnlySource is called before a replica is read. It spares a resumed pass the comparison of a replica with itself.
func (p *pass) updateOnlySource(r replica) {
	name := p.getReplicaName(r)
	for range p.session.Entries() {
		if p.history.OnlySource != name || !r.HasIndexPrefix(p.history.Replicas[name].Verified) {
			p.history.OnlySource = ""
		}
		return
	}
	p.history.OnlySource = name
}

// recordRevision is called when a pass has read a replica.
func (h *history) recordRevision(name string, r replica) {
	record := h.Replicas[name]
	record.Revision = r.Revision
	if entries := r.Entries(); len(entries) > 0 {
		record.HighestKey = max(record.HighestKey, entries[len(entries)-1].Key)
	}
	h.Replicas[name] = record
}

// checkOrigin fails if a replica has the keys of the imported volume for other files, as that of another cluster does.
func (p *pass) checkOrigin(r replica) error {
	if verified := p.history.Replicas[p.getReplicaName(r)].Verified; verified.Length > 0 && r.HasIndexPrefix(verified) {
		return nil
	}
	mismatchedKeys := map[uint64]bool{}
	for entry := range r.ListAllEntries() {
		held := p.findHeldVersion(entry.Key)
		if entry.IsDeleted() || !held.IsLive && !held.isDeleted {
			continue
		}
		for run := range r.SplitIntoRuns([]format.Entry{entry}) {
			switch needle, err := run.ReadNeedle(entry); {
			case err != nil:
			case needle.Cookie == held.Cookie:
				return nil
			case hasOtherContent(needle, held.Checksum): // Equal content may have a damaged cookie, or be a file of both clusters.
				mismatchedKeys[entry.Key] = true
			}
		}
		if len(mismatchedKeys) == sampleSize {
			break
		}
	}
	switch {
	case len(mismatchedKeys) == 0, len(mismatchedKeys) == 1 && p.options.ForcesSwitch:
		return p.checkUnrelatedReplica(r)
	case len(mismatchedKeys) == 1:
		return fmt.Errorf("%s: no sampled key has its imported cookie, and one has other content: expected the volumes of one cluster; --switch takes the key for used again", r.BasePath)
	}
	return fmt.Errorf("%s: %d sampled keys were imported with another cookie and content: expected the volumes of one cluster", r.BasePath, len(mismatchedKeys))
}

// checkUnrelatedReplica fails if a vacuum of a replica that shares no file with the map would delete served files, or
// one of the map's would delete the replica's. Its host and path prove nothing: another cluster's disk may be mounted there.
func (p *pass) checkUnrelatedReplica(r replica) error {
	if !p.session.IsSwitched() || p.options.ForcesSwitch {
		return nil
	}
	for held := range p.session.Entries() {
		if _, isListed := r.FindEntry(held.Key); !isListed && held.State == importclient.Live && decodeStamp(held.Stamp).Revision < r.Revision {
			return fmt.Errorf("%s: it has none of the imported files: expected the volumes of one cluster; --switch deletes those files", r.BasePath)
		}
	}
	for _, entry := range r.Entries() {
		if _, isMapped := p.session.Find(entry.Key); !isMapped && !entry.IsDeleted() {
			if inferred, isKnown := p.history.Vacuum.infer(entry.Key); isKnown && r.Revision < inferred.Revision {
				return fmt.Errorf("%s: it has none of the imported files: expected the volumes of one cluster; --switch takes its files for deleted", r.BasePath)
			}
		}
	}
	return nil
}
