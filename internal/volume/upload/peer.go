package upload

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// noticeDelay is how long outcomes are collected for one Notify. A read that
	// overtakes its notice costs a lookup.
	noticeDelay = 5 * time.Millisecond
	// A peer that missed files is told so every missedInterval, until it answers
	// or maxMissedAttempts have failed. It also finds them by itself, later.
	missedInterval    = 500 * time.Millisecond
	maxMissedAttempts = 600
	// maxMissedFileCount bounds the files that one such message names. The peer finds the others by a comparison.
	maxMissedFileCount = 4096
)

// peer is another volume server.
type peer struct {
	replicator *Replicator
	client     *rpc.Client
	streams    streamPool
	quota      *semaphore.Weighted
	diskQuotas sync.Map // Disk id to *semaphore.Weighted.
	// diskReserves is like diskQuotas; see sink.acquireQuota.
	diskReserves sync.Map
	// answerCount counts the peer's votes and its answers to pings.
	answerCount atomic.Uint64

	mutex  sync.Mutex
	notice *protocol.NotifyRequest // nil while none is scheduled.
	missed map[uint32]struct{}     // Volumes; nil while no attempt is scheduled.
	// missedFiles are sent once, with the next attempt.
	missedFiles []uint64
}

func (r *Replicator) getPeer(address string) *peer {
	found, isKnown := r.peers.Load(address)
	if !isKnown {
		found, _ = r.peers.LoadOrStore(address, &peer{replicator: r, client: r.clients.Client(address), quota: semaphore.NewWeighted(peerQuotaFactor * r.quotaBytes)})
	}
	return found.(*peer)
}

// findPeer returns the server that has the replica of member now. Its address can change during a long upload.
func (u *upload) findPeer(member *protocol.VolumeMember) *peer {
	for _, current := range u.Replica.Volume().Replicas {
		if current.Id == member.Id {
			member = current
		}
	}
	return u.replicator.getPeer(member.Location.GetAddress())
}

func (p *peer) queueSaved(file, incarnation uint64, isNamed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.notice == nil:
		p.replicator.tasks.AfterFunc(noticeDelay, p.sendNotice)
		p.notice = &protocol.NotifyRequest{Incarnation: incarnation}
	case p.notice.Incarnation != incarnation:
		protocol.Notify.Send(p.client, p.notice)
		p.notice = &protocol.NotifyRequest{Incarnation: incarnation}
	}
	if isNamed {
		p.notice.NamedFiles = append(p.notice.NamedFiles, file)
	} else {
		p.notice.UnnamedFiles = append(p.notice.UnnamedFiles, file)
	}
}

func (p *peer) sendNotice() {
	p.mutex.Lock()
	notice := p.notice
	p.notice = nil
	p.mutex.Unlock()
	protocol.Notify.Send(p.client, notice)
}

// queueMissed tells the peer that it lacks a saved file.
func (p *peer) queueMissed(file uint64) {
	volume, _ := protocol.UnpackFile(file)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.scheduleMissedLocked([]uint32{volume}, 1)
	if len(p.missedFiles) < maxMissedFileCount {
		p.missedFiles = append(p.missedFiles, file)
	}
}

func (p *peer) scheduleMissedLocked(volumes []uint32, attempt int) {
	if p.missed == nil {
		p.missed = map[uint32]struct{}{}
		p.replicator.tasks.AfterFunc(missedInterval, func() { p.sendMissed(attempt) })
	}
	for _, volume := range volumes {
		p.missed[volume] = struct{}{}
	}
}

func (p *peer) sendMissed(attempt int) {
	p.mutex.Lock()
	request := &protocol.NotifyRequest{MissedVolumes: slices.Collect(maps.Keys(p.missed)), MissedFiles: p.missedFiles}
	p.missed, p.missedFiles = nil, nil
	p.mutex.Unlock()
	protocol.Notify.Start(p.client, request, func(_ *protocol.Empty, err error) {
		if err != nil && attempt < maxMissedAttempts && p.replicator.ctx.Err() == nil {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.scheduleMissedLocked(request.MissedVolumes, attempt+1)
		}
	})
}

func (r *Replicator) handleNotify(request *protocol.NotifyRequest, responder rpc.Responder[protocol.Empty]) {
	for _, file := range request.NamedFiles {
		r.manager.MarkSaved(request.Incarnation, file, true)
	}
	for _, file := range request.UnnamedFiles {
		r.manager.MarkSaved(request.Incarnation, file, false)
	}
	for _, file := range request.MissedFiles {
		volume, key := protocol.UnpackFile(file)
		if local := r.manager.Get(volume); local != nil {
			local.AddMissedKey(key)
		}
	}
	for _, volume := range request.MissedVolumes {
		if local := r.manager.Get(volume); local != nil {
			local.SetRepairHint()
		}
	}
	responder.Reply(&protocol.Empty{}, nil)
}
