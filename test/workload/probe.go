package workload

import (
	"net/http"
	"strings"

	"github.com/mosaic-lens/smalti/test/history"
)

const (
	probeRate            = 5
	collidingContentSize = 4 << 10
)

// accessOutcomes maps each way to refuse a request to Failed.
var accessOutcomes = map[int]history.Outcome{
	http.StatusOK: history.OK, http.StatusCreated: history.OK, http.StatusAccepted: history.OK,
	http.StatusBadRequest: history.Failed, http.StatusUnauthorized: history.Failed, http.StatusForbidden: history.Failed,
	http.StatusNotFound: history.Failed, http.StatusTemporaryRedirect: history.Redirected,
}

// EnableProbes adds colliding contents, more races, and requests without permission to the load.
// The cluster must have tokens.
func (w *Workload) EnableProbes() { w.hasProbes.Store(true) }

func (s *scenario) runProbes() {
	if s.hasProbes.Load() {
		s.uploadCollidingContents()
		s.raceUploads()
		s.readDeletedFileEverywhere()
		s.probeAccess()
	}
}

// uploadCollidingContents sends two contents with one XXH3 digest to one id.
func (s *scenario) uploadCollidingContents() {
	files, replicas := s.assignFiles(1)
	for _, f := range files {
		f.content = content{seed: f.content.seed, size: collidingContentSize, collisionIndex: 1}
		f.otherContent = content{seed: f.content.seed, size: collidingContentSize, collisionIndex: 2}
		s.raceContents(f, replicas)
	}
}

// readDeletedFileEverywhere also reaches a server that wrongly takes itself for a replica.
func (s *scenario) readDeletedFileEverywhere() {
	f := s.files.takeLiveFile(s.random)
	if f == nil {
		return
	}
	s.readEveryReplica(f)
	if !s.goClient.delete(f).IsDefinite() {
		s.files.addLiveFile(f)
	}
	sendToEach(s.config.VolumeAddresses, func(address string) history.Outcome { return s.http.read(address, f, byteRange{}) })
}

// probeAccess tries to use the id and the upload token of one file for more than that file.
func (s *scenario) probeAccess() {
	owned, _ := s.assignFiles(1)
	batch, replicas := s.assignFiles(2)
	if owned == nil || batch == nil {
		return
	}
	sendProbe := func(address, method, path string) {
		s.http.send(address, exchange{
			operation: history.Operation{Kind: history.ProbeAccess},
			method:    method, path: path, token: owned[0].uploadToken, outcomes: accessOutcomes,
		})
	}
	target := batch[1]
	s.files.addFile(target)
	s.http.upload(s.pickAddress(replicas), target, target.content, false)
	firstID, _, _ := strings.Cut(batch[0].id, "_")
	sendProbe(s.pickAddress(replicas), http.MethodGet, "/"+firstID+"_1")
	sendProbe(s.pickAddress(replicas), http.MethodPut, "/"+batch[0].id)
	sendProbe(s.pickAddress(replicas), http.MethodDelete, "/"+owned[0].id)
	sendProbe(s.pickMetadataNode(), http.MethodPost, "/dir/assign")
}
