package features

import (
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/s3client"
)

const (
	bucketPath = "/photos"
	// These two bound the search for a linearization. A prefix then gets only reads.
	maxWritesPerPrefix, maxIndefiniteWritesPerPrefix = 24, 6
	// minPartSize applies to each part but the last.
	minPartSize = 5 << 20
)

// prefix is the keys that one listing covers.
type prefix struct {
	text string

	mutex      sync.Mutex
	knownETags objectETags
	// indefiniteCount includes the writes in progress.
	writeCount, indefiniteCount int
}

func (p *prefix) formatPath(nameIndex int) string {
	return fmt.Sprint(bucketPath, "/", p.text, nameIndex)
}

// reserveWrite reports whether p takes another write.
func (p *prefix) reserveWrite() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.writeCount >= maxWritesPerPrefix || p.indefiniteCount >= maxIndefiniteWritesPerPrefix {
		return false
	}
	p.writeCount++
	p.indefiniteCount++
	return true
}

func (p *prefix) finishWrite(e Event) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !e.isIndefinite() || e.Detail == refusedConnection {
		p.indefiniteCount--
	}
	if e.isSuccess() && e.ETag != "" {
		p.knownETags[e.NameIndex] = e.ETag
	}
}

func (p *prefix) getKnownETag(nameIndex int) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.knownETags[nameIndex]
}

// pickWritablePrefix reserves a write in the newest prefix, or in a new one.
func (s *scenario) pickWritablePrefix() *prefix {
	for {
		if prefixes := s.prefixes.getAll(); len(prefixes) > 0 && prefixes[len(prefixes)-1].reserveWrite() {
			return prefixes[len(prefixes)-1]
		}
		s.prefixes.add(&prefix{text: fmt.Sprintf("p%d/", s.scenarioCount.Add(1))})
	}
}

func parseAccessKey(output string) (key s3client.Client) {
	_, _ = fmt.Sscanf(output, "AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s", &key.AccessKey, &key.SecretKey) // An empty key is refused.
	return key
}

func (s *scenario) createBucket() {
	s.accessKey = parseAccessKey(string(s.cluster.RunCommand("admin", "access-key", "create")))
	var e Event
	s.sendToS3(&e, s.accessKey, http.MethodPut, bucketPath, nil)
	require.True(s.t, e.isSuccess(), "create the bucket: %v", e)
}

// sendToS3 is exchangeRequest for the S3 port of a random gateway.
func (s *scenario) sendToS3(e *Event, key s3client.Client, method, target string, body []byte, header ...string) *s3client.Response {
	gateway := pickElement(s, s.gateways)
	e.Node, key.Endpoint = gateway.Name(), "http://"+gateway.S3Address
	return s.exchangeRequest(e, key, method, target, body, header...)
}

// recordObjectEvent omits a request that was never sent.
func (s *scenario) recordObjectEvent(e Event) Event {
	if e.Detail != refusedConnection {
		s.events.add(e)
	}
	return e
}

// raceObjectRequests sends two writes to one key at once, beside a read, and then reads it again.
func (s *scenario) raceObjectRequests() {
	nameIndex := s.random.IntN(namesPerPrefix)
	write := func(s *scenario) {
		p := s.pickWritablePrefix()
		s.runConcurrently(func(s *scenario) { s.writeObject(p, nameIndex) }, func(s *scenario) { s.readPrefix(p, nameIndex) })
		s.readPrefix(p, nameIndex)
	}
	s.runConcurrently(write, write)
}

// writeObject sends a PUT or a DELETE, for which the caller has reserved a write.
func (s *scenario) writeObject(p *prefix, nameIndex int) Event {
	e, method := Event{Kind: DeleteObject, Subject: p.text, NameIndex: nameIndex}, http.MethodDelete
	var (
		body   []byte
		header []string
	)
	if !s.drawOneIn(5) {
		body = s.pickContent().generateBytes()
		e.Kind, e.Digest, method = PutObject, computeDigest(body), http.MethodPut
		e.ETag = `"` + e.Digest + `"`
	}
	if knownETag := p.getKnownETag(nameIndex); knownETag != "" && s.drawOneIn(3) {
		e.Variant, e.Condition = "If-Match", knownETag
	} else if e.Kind == PutObject && s.drawOneIn(3) {
		e.Variant, e.Condition = "If-None-Match", "*"
	}
	if e.Condition != "" {
		header = []string{e.Variant, e.Condition}
	}
	s.sendToS3(&e, s.accessKey, method, p.formatPath(nameIndex), body, header...)
	p.finishWrite(e)
	return s.recordObjectEvent(e)
}

func (s *scenario) readPrefix(p *prefix, nameIndex int) {
	if s.drawOneIn(3) {
		s.listPrefix(p)
	} else {
		s.getObject(p, nameIndex)
	}
}

func (s *scenario) readRandomPrefix() {
	if prefixes := s.prefixes.getAll(); len(prefixes) > 0 {
		s.readPrefix(pickElement(s, prefixes), s.random.IntN(namesPerPrefix))
	}
}

func (s *scenario) getObject(p *prefix, nameIndex int) Event {
	e := Event{Kind: GetObject, Subject: p.text, NameIndex: nameIndex}
	if response := s.sendToS3(&e, s.accessKey, http.MethodGet, p.formatPath(nameIndex), nil); e.isSuccess() {
		e.ETag, e.Digest = response.Header.Get("ETag"), computeDigest(response.Body)
	}
	return s.recordObjectEvent(e)
}

func (s *scenario) listPrefix(p *prefix) Event {
	e := Event{Kind: ListObjects, Subject: p.text}
	response := s.sendToS3(&e, s.accessKey, http.MethodGet, bucketPath+"?"+pickElement(s, []string{"", "list-type=2&"})+"prefix="+p.text, nil)
	var listing struct{ Contents []struct{ Key, ETag string } }
	_ = xml.Unmarshal(response.Body, &listing) // A malformed listing lacks its objects.
	for _, object := range listing.Contents {
		nameIndex := slices.Index([]string{"0", "1", "2"}, strings.TrimPrefix(object.Key, p.text))
		if nameIndex < 0 || e.ListedETags[nameIndex] != "" {
			e.ListedETags[0] = "unexpected key " + object.Key
			break
		}
		e.ListedETags[nameIndex] = object.ETag
	}
	return s.recordObjectEvent(e)
}

// raceInMultipartUpload completes an upload while it is aborted, completed again, or gets another last part.
func (s *scenario) raceInMultipartUpload() {
	p, nameIndex := s.pickWritablePrefix(), s.random.IntN(namesPerPrefix)
	base := Event{Subject: p.text, NameIndex: nameIndex}
	base.UploadID = s.sendToS3(new(Event), s.accessKey, http.MethodPost, p.formatPath(nameIndex)+"?uploads", nil).GetElement("UploadId")
	if base.UploadID == "" {
		return
	}
	path := p.formatPath(nameIndex) + "?uploadId=" + base.UploadID
	send := func(s *scenario, e Event, kind Kind, method, query string, body []byte) Event {
		e.Kind = kind
		// A slow completion reports its error in the body of a 200.
		if response := s.sendToS3(&e, s.accessKey, method, path+query, body); e.isSuccess() && response.GetElement("Code") != "" {
			e.Status, e.Detail = 0, string(response.Body)
		}
		return s.recordObjectEvent(e)
	}

	parts := [][]byte{s.pickContent().generateBytes()}
	if s.drawOneIn(40) {
		parts = slices.Insert(parts, 0, content{s.random.Uint64(), minPartSize}.generateBytes())
	}
	var partSums, document []byte
	for index, part := range parts {
		send(s, base, UploadPart, http.MethodPut, fmt.Sprint("&partNumber=", index+1), part)
		sum := md5.Sum(part)
		partSums, document = append(partSums, sum[:]...), fmt.Appendf(document, `<Part><PartNumber>%d</PartNumber><ETag>"%x"</ETag></Part>`, index+1, sum)
	}
	document = fmt.Appendf(nil, "<CompleteMultipartUpload>%s</CompleteMultipartUpload>", document)
	completion := base
	completion.ETag, completion.Digest = fmt.Sprintf(`"%s-%d"`, computeDigest(partSums), len(parts)), computeDigest(slices.Concat(parts...))

	complete := func(s *scenario) Event { return send(s, completion, CompleteUpload, http.MethodPost, "", document) }
	s.runConcurrently(func(s *scenario) {
		s.sleepUpTo(20 * time.Millisecond)
		p.finishWrite(complete(s))
	}, func(s *scenario) {
		s.sleepUpTo(20 * time.Millisecond)
		switch s.random.IntN(3) {
		case 0:
			send(s, base, AbortUpload, http.MethodDelete, "", nil)
		case 1:
			send(s, base, UploadPart, http.MethodPut, fmt.Sprint("&partNumber=", len(parts)), s.pickContent().generateBytes())
		default:
			complete(s)
		}
	})
	s.getObject(p, nameIndex)
	// A late repetition must not undo a later write.
	s.sleepUpTo(200 * time.Millisecond)
	complete(s)
	s.getObject(p, nameIndex)
}

func (s *scenario) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(s.random.Int64N(int64(limit))))
}
