package features

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	plainCollection    = "plain"
	privateCollection  = "private"
	expiringCollection = "expiring"
	// revokedCollection is private too, and its read key is replaced throughout the run.
	revokedCollection = "revoked"
	fileTTL           = 20 * time.Second
)

var collections = []string{plainCollection, privateCollection, expiringCollection}

// Content has a marker, which is markerPrefix and its seed, every markerInterval bytes.
const (
	markerPrefix   = "\xf7\x8bfile\xc3\x00"
	markerInterval = 1 << 10
)

// content stands for pseudo-random bytes, which are generated on demand.
type content struct {
	seed uint64
	size int
}

func (c content) generateBytes() []byte {
	marker := binary.LittleEndian.AppendUint64([]byte(markerPrefix), c.seed)
	data := make([]byte, c.size)
	_, _ = rand.NewChaCha8(sha256.Sum256(marker)).Read(data) // never fails
	for offset := 0; offset+len(marker) <= len(data); offset += markerInterval {
		copy(data[offset:], marker)
	}
	return data
}

// pickContent draws mostly thumbnails, and some photos of several blocks of a stripe.
func (s *scenario) pickContent() content {
	maxSize := 16 << 10
	if s.drawOneIn(20) {
		maxSize = 600 << 10
	}
	return content{s.random.Uint64(), 64 + s.random.IntN(maxSize)}
}

type file struct {
	id, collection string
	content        content
	// isSaved is set by an acknowledged upload, and isDeleting before the first delete.
	isSaved, isDeleting atomic.Bool
}

func (s *scenario) createCollections() {
	create := func(arguments ...string) {
		s.cluster.RunCommand(append([]string{"admin", "collection", "create"}, arguments...)...)
	}
	create(plainCollection)
	create(privateCollection, "--private")
	create(revokedCollection, "--private")
	create(expiringCollection, "--ttl", fileTTL.String())
	s.readKey = strings.TrimSpace(string(s.cluster.RunCommand("admin", "collection", "key", privateCollection)))
}

// signReadToken follows docs/collections.md.
func signReadToken(readKey, fileID string, expiry time.Time) string {
	claims := fmt.Sprintf("%s.%d", fileID, expiry.Unix())
	mac := hmac.New(sha256.New, []byte(readKey))
	mac.Write([]byte(claims))
	return fmt.Sprintf("%s.%x", claims, mac.Sum(nil))
}

// assignFile returns a nil file on failure.
func (s *scenario) assignFile(collection string) (f *file, uploadToken string, e Event) {
	e = Event{Kind: Assign, Variant: collection}
	response := s.sendToNode(&e, s.pickNode(s.cluster.MetadataNodes), http.MethodPost, "/dir/assign?collection="+collection, nil, "Authorization", "Bearer "+s.cluster.Token)
	var reply struct{ FID, Auth string }
	_ = json.Unmarshal(response.Body, &reply) // CheckRecord reports a success without an id.
	e.Subject = reply.FID
	if s.events.add(e); !e.isSuccess() {
		return nil, "", e
	}
	if collection == expiringCollection {
		s.events.add(Event{Kind: Expire, Subject: e.Subject, Start: e.Start + fileTTL, End: e.End + fileTTL})
	}
	return &file{id: reply.FID, collection: collection, content: s.pickContent()}, reply.Auth, e
}

// uploadFile returns the failed assign, or the upload.
func (s *scenario) uploadFile(collection string) (*file, Event) {
	f, token, e := s.assignFile(collection)
	if f == nil {
		return nil, e
	}
	body := f.content.generateBytes()
	e = Event{Kind: Upload, Variant: collection, Subject: f.id, Digest: computeDigest(body)}
	s.sendToNode(&e, s.pickFileNode(), http.MethodPut, "/"+f.id+"?jwt="+token, body)
	s.events.add(e)
	f.isSaved.Store(e.isSuccess())
	if collection != revokedCollection {
		s.files.add(f)
		s.readFile(f)
	}
	return f, e
}

// pickFileNode may return a server without a replica, which redirects.
func (s *scenario) pickFileNode() *cluster.Node { return s.pickNode(s.cluster.VolumeServers) }

func (s *scenario) newFileEvent(kind Kind, f *file) Event {
	e := Event{Kind: kind, Variant: f.collection, Subject: f.id}
	if s.stripes.isEncoded(f.id) {
		e.Variant += ", encoded"
	}
	return e
}

// readFile reads a range in a quarter of its calls.
func (s *scenario) readFile(f *file) Event {
	var (
		target = "/" + f.id
		header []string
	)
	if f.collection == privateCollection {
		target += "?jwt=" + signReadToken(s.readKey, f.id, time.Now().Add(time.Hour))
	}
	first := s.random.IntN(f.content.size)
	last := first + s.random.IntN(f.content.size-first)
	if s.drawOneIn(4) {
		header = append(header, "Range", fmt.Sprintf("bytes=%d-%d", first, last))
	}
	e := s.newFileEvent(Read, f)
	body := s.sendToNode(&e, s.pickFileNode(), http.MethodGet, target, nil, header...).Body
	if e.Status == http.StatusPartialContent {
		if whole := f.content.generateBytes(); bytes.Equal(body, whole[first:last+1]) {
			body = whole
		}
	}
	if e.isSuccess() {
		e.Digest = computeDigest(body)
	}
	s.events.add(e)
	return e
}

func (s *scenario) deleteFile(f *file) Event {
	f.isDeleting.Store(true)
	e := s.newFileEvent(Delete, f)
	s.sendToNode(&e, s.pickFileNode(), http.MethodDelete, "/"+f.id, nil, "Authorization", "Bearer "+s.cluster.Token)
	s.events.add(e)
	return e
}

func (s *scenario) readRandomFile() {
	if files := s.files.getAll(); len(files) > 0 {
		s.readFile(pickSkewed(s, files, 800))
	}
}

// deleteRandomFile reads the file before the delete, which would hide its loss.
func (s *scenario) deleteRandomFile() {
	if files := s.files.getAll(); len(files) > 0 {
		f := pickElement(s, files)
		read := func(s *scenario) { s.readFile(f) }
		read(s)
		s.runConcurrently(read, func(s *scenario) {
			s.deleteFile(f)
			s.runConcurrently(read, read, read)
		})
	}
}
