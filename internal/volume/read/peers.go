package read

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// While the barrier is late, the replicas of a volume answer for each other; see docs/outage-reads.md.

// peerReports has the report of each replica of volume on one key.
type peerReports struct {
	volume  *protocol.Volume
	reports []readstate.Report
	// hasSupersededReplica is the result of readstate.HasSupersededReplica.
	hasSupersededReplica bool
}

// waitForBarrierOrPeers returns a barrier, or the record of a file that the replicas have found to be live during the call.
// It fails with NotFound if they have found the file to be deleted.
func (r Reader) waitForBarrierOrPeers(ctx context.Context, key uint32, deadline time.Time) (*metaclient.Barrier, *protocol.FileRecord, error) {
	var peers peerReports
	answer := readstate.RefuseWithoutLog
	barrier, err := r.service.session.WaitForHedgedBarrier(ctx, deadline, func(ctx context.Context) bool {
		if r.Volume().PermitsPeerReads() {
			if peers = r.collectReports(ctx, key); !peers.hasSupersededReplica {
				answer = readstate.DecideFromPeers(peers.reports)
			}
		}
		return answer != readstate.RefuseWithoutLog
	})
	switch {
	case err != nil && peers.reports != nil:
		return nil, nil, fmt.Errorf("%w; %s: %s", err, answer.Refusal(r.VolumeID()).Error(), peers)
	case err != nil || barrier != nil:
		return barrier, nil, err
	}
	if r.service.metrics.peerReads.Inc(); answer == readstate.NotFound {
		return nil, nil, replica.NewNotFoundError(protocol.FileState_FILE_STATE_DELETED)
	}
	return nil, &protocol.FileRecord{State: protocol.FileState_FILE_STATE_SAVED, Holders: peers.listHolders()}, nil
}

// collectReports ends at the first report that rules out an answer.
func (r Reader) collectReports(ctx context.Context, key uint32) peerReports {
	volume := r.Volume()
	fingerprint := r.ComputeSetFingerprint(volume)
	local, localTokens := r.ReportKey(key, fingerprint)
	if local <= readstate.ReportIncomplete {
		return peerReports{volume: &protocol.Volume{Replicas: []*protocol.VolumeMember{volume.FindMember(r.ID())}}, reports: []readstate.Report{local}}
	}
	checks, reports := make([]pendingCheck, len(volume.Replicas)), make([]readstate.Report, len(volume.Replicas))
	for index, member := range volume.Replicas {
		if member.Id != r.ID() {
			checks[index] = r.service.peers.startCheck(member, r.PackFile(key), fingerprint)
		}
	}
	tokens := make([][]uint64, len(volume.Replicas))
	for index, member := range volume.Replicas {
		if reports[index], tokens[index] = local, localTokens; member.Id != r.ID() {
			reports[index], tokens[index] = checks[index].waitForReport(ctx)
		}
		if reports[index] <= readstate.ReportIncomplete {
			return peerReports{volume: volume, reports: reports[:index+1]}
		}
	}
	return peerReports{volume, reports, readstate.HasSupersededReplica(tokens)}
}

func (p peerReports) listHolders() (holders []*protocol.VolumeMember) {
	for index, report := range p.reports {
		if report == readstate.ReportVerified {
			holders = append(holders, p.volume.Replicas[index])
		}
	}
	return holders
}

func (p peerReports) String() string {
	if p.hasSupersededReplica {
		return "another process has taken over the disk of one of them"
	}
	descriptions := make([]string, len(p.reports))
	for index, report := range p.reports {
		descriptions[index] = fmt.Sprintf("%s %v", p.volume.Replicas[index].GetLocation().GetAddress(), report)
	}
	return strings.Join(descriptions, ", ")
}

// openReported opens a file with the record from waitForBarrierOrPeers.
func (r Reader) openReported(ctx context.Context, key uint32, record *protocol.FileRecord) (*File, error) {
	file := &File{replica: r, key: key, reported: record}
	if file.openCached() {
		return file, nil
	}
	isLocal, err := file.openHedged(ctx)
	if err == nil && (!isLocal || r.IsLive(key, file.Info.Digest)) {
		return file, nil
	}
	if file.closeLocal(); isLocal {
		r.service.metrics.remoteReads.Inc()
		file, err = r.OpenRemote(ctx, key, record, AccessContent)
	}
	return file, err
}
