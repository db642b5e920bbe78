package simulation

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
)

var _ = register(&operations, operation{name: "assign, and upload competing contents", weight: 3, run: func(s *simulation) bool {
	f := s.assignFile(drawElement(s, s.metadataAddresses)).file
	if f == nil {
		return false
	}
	f.contents = []*content{s.newContent(), s.newContent()}
	var uploads []<-chan struct{}
	for range 1 + s.random.IntN(3) {
		uploads = append(uploads, s.startTask(func() {
			s.sleepUpTo(drawElement(s, []time.Duration{2 * time.Millisecond, time.Second, 6 * time.Second}))
			s.uploadContent(f, s.drawRoute(f), drawElement(s, f.contents))
		}))
	}
	s.waitForTasks(uploads...)
	return f.savedContent != nil
}})

func (s *simulation) assignFile(address string) *answer {
	a := newAnswer(assignRequest, address, nil)
	if reply := s.sendHTTP(a, http.MethodGet, "dir/assign", nil); a.isSuccess() {
		var assigned struct {
			FID, URL string
			Replicas []struct{ URL string }
		}
		require.NoError(s.t, json.Unmarshal(reply, &assigned))
		a.file = s.addFile(assigned.FID)
		a.file.assignment = client.Assignment{ID: assigned.FID, Locations: []client.Location{{Address: assigned.URL}}, ExpiresAt: time.Now().Add(time.Minute)}
		for _, replica := range assigned.Replicas {
			a.file.assignment.Locations = append(a.file.assignment.Locations, client.Location{Address: replica.URL})
		}
	}
	return s.recordAnswer(a)
}

// uploadContent sends one of f.contents.
func (s *simulation) uploadContent(f *file, route string, body *content) *answer {
	a := newAnswer(uploadRequest, route, f)
	a.content = body
	body.openUploadCount++
	if route == goClientRoute {
		s.callGoClient(a, http.StatusCreated, func(ctx context.Context) error {
			_, err := s.goClient.Put(ctx, f.assignment, bytes.NewReader(body.getBytes()), client.Attributes{})
			return err
		})
	} else {
		s.sendHTTP(a, http.MethodPut, f.id, body.getBytes())
	}
	if a.status == http.StatusConflict || a.status == http.StatusInsufficientStorage {
		body.openUploadCount--
	}
	return s.recordAnswer(a)
}
