package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

const (
	slowDownloadSize   = 3 << 20
	receiveWindowBytes = 64 << 10
)

// A download that has begun must finish unless a server fails, whatever happens to its file and its volume.
var _ = register(&invariants, invariant{name: "Downloads finish", checkAfterConvergence: func(s *simulation) error {
	if !harness.IsDeterministic || !s.drawOneIn(6) {
		return nil
	}
	s.round.severity = max(s.round.severity, transient) // An immediate seal fails uploads.
	f := s.assignFile(drawElement(s, s.metadataAddresses)).file
	if f == nil {
		return nil
	}
	body := s.newContent()
	body.size, f.contents = slowDownloadSize, []*content{body}
	server := drawElement(s, f.assignment.Locations).Address
	if !s.uploadContent(f, server, body).isSuccess() {
		return nil
	}
	s.application.endpoint.SetReceiveWindow(receiveWindowBytes)
	defer s.application.endpoint.SetReceiveWindow(0)
	var data []byte
	var err error
	s.runUnlocked(func() {
		var response *http.Response
		if response, err = (&http.Client{Transport: s.httpClient.Transport}).Get("http://" + server + "/" + f.id); err != nil {
			return
		}
		defer response.Body.Close()
		<-s.startTask(func() { s.reclaimFile(f, server) })
		data, err = io.ReadAll(response.Body)
	})
	if err != nil || !bytes.Equal(data, body.getBytes()) {
		return errors.Join(fmt.Errorf("the download of %s from %s has %d bytes, expected %v", f.id, server, len(data), body), err)
	}
	s.waitForConvergence()
	return nil
}})

// reclaimFile deletes f, and compacts or moves its replica at server. It takes less than the timeout of a stalled download.
func (s *simulation) reclaimFile(f *file, server string) {
	s.deleteFile(f, server)
	_ = s.runAdmin(5*time.Second, "seal %d --immediate", f.volume)
	if s.drawOneIn(2) {
		_ = s.runAdmin(5*time.Second, "compact %d", f.volume)
	} else {
		_ = s.runAdmin(5*time.Second, "move %d %s --immediate", f.volume, server)
	}
	s.sleepUpTo(10 * time.Second)
}
