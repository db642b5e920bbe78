//go:build programs

package migration

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"mime/multipart"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
)

const chunkSize = 4 << 20

var httpClient = &http.Client{Timeout: time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: 256}}

func send(method, url string, body []byte, headers ...string) (status int, content []byte, err error) {
	request, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	for ; len(headers) > 0; headers = headers[2:] {
		request.Header.Set(headers[0], headers[1])
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	return response.StatusCode, content, err
}

// fetch returns the body of a reply that has the expected status.
func fetch(expectedStatus int, method, url string, body []byte, headers ...string) ([]byte, error) {
	status, content, err := send(method, url, body, headers...)
	if err == nil && status != expectedStatus {
		err = fmt.Errorf("%s %s: %d %.200s", method, url, status, content)
	}
	return content, err
}

// The states of a file, in order.
const (
	live = iota
	deleting
	deleted
)

type file struct {
	id               string
	seed             uint64
	size             int
	isOld, isChunked bool
	state            atomic.Int32
}

// getContent returns noise, or for every tenth seed a text, which SeaweedFS compresses.
func (f *file) getContent() []byte {
	if f.isText() {
		return bytes.Repeat(fmt.Appendf(nil, "%019d\n", f.seed), f.size/20+1)[:f.size]
	}
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], f.seed)
	content := make([]byte, f.size)
	_, _ = rand.NewChaCha8(key).Read(content)
	return content
}

func (f *file) isText() bool { return f.seed%10 == 0 }

// drawSize returns sizes from 0 to 8 MB, with a mean of 1.2 KB.
func drawSize(random *rand.Rand) int {
	switch share := random.Float64(); {
	case share < 0.0001:
		return 200_000 + random.IntN(7_800_000)
	case share < 0.003:
		return 10_000 + random.IntN(190_000)
	}
	return random.IntN(1000)
}

// clients is an application that knows what each of its ids must give.
type clients struct {
	t *testing.T
	// gateway is the URL of Smalti, and token its API token.
	gateway, token string

	mutex sync.RWMutex
	files []*file

	readCount, uploadCount, oldUploadCount, deleteCount, oldDeleteCount, failureCount atomic.Int64
	// unknownCount is that of the requests that failed, and may have left a file.
	unknownCount atomic.Int64
	// isInOutage permits 503, and no other failure.
	isInOutage atomic.Bool
}

func (c *clients) isExpectedRefusal(status int) bool {
	return status == http.StatusServiceUnavailable && c.isInOutage.Load()
}

func (c *clients) fail(format string, arguments ...any) {
	if c.failureCount.Add(1) <= 20 {
		c.t.Errorf(time.Now().Format(time.TimeOnly)+" "+format, arguments...)
	}
}

func (c *clients) add(f *file) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files = append(c.files, f)
}

// pick prefers a few files, so that reads follow deletes and race with them.
func (c *clients) pick(random *rand.Rand) *file {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	index := random.IntN(len(c.files))
	if random.IntN(2) == 0 {
		index -= index % (1 + len(c.files)/20_000)
	}
	return c.files[index]
}

type assignment struct{ FID, URL string }

func assignAtSeaweedFS(collection string, count int) (assigned assignment, err error) {
	reply, err := fetch(http.StatusOK, "GET", fmt.Sprintf("http://%s/dir/assign?collection=%s&count=%d", oldMaster, collection, count), nil)
	if err != nil {
		return assigned, err
	}
	return assigned, json.Unmarshal(reply, &assigned)
}

func uploadForm(url, name string, content []byte) error {
	var form bytes.Buffer
	writer := multipart.NewWriter(&form)
	part, _ := writer.CreateFormFile("file", name) // A bytes.Buffer does not fail.
	_, _ = part.Write(content)
	_ = writer.Close()
	_, err := fetch(http.StatusCreated, "POST", url, form.Bytes(), "Content-Type", writer.FormDataContentType())
	return err
}

// uploadToSeaweedFS saves a batch of files. It overwrites a few of them.
func (c *clients) uploadToSeaweedFS(random *rand.Rand, collection string, count int) error {
	assigned, err := assignAtSeaweedFS(collection, count)
	for index := 0; index < count && err == nil; index++ {
		f := &file{id: fmt.Sprintf("%s_%d", assigned.FID, index), seed: random.Uint64(), size: drawSize(random), isOld: true}
		url, name := "http://"+assigned.URL+"/"+f.id, map[bool]string{true: "a.txt", false: "a.jpg"}[f.isText()]
		if random.IntN(200) == 0 {
			err = uploadForm(url, name, []byte("overwritten"))
		}
		if err == nil {
			err = uploadForm(url, name, f.getContent())
		}
		if err == nil {
			c.add(f)
		} else {
			c.unknownCount.Add(1)
		}
	}
	return err
}

// uploadChunkedFile saves a video as "weed upload" does.
func (c *clients) uploadChunkedFile(random *rand.Rand, collection string) error {
	f := &file{seed: random.Uint64() | 1, size: chunkSize + random.IntN(2*chunkSize), isOld: true, isChunked: true}
	var chunks []map[string]any
	for offset, content := 0, f.getContent(); offset < f.size; offset += chunkSize {
		chunk := content[offset:min(offset+chunkSize, f.size)]
		assigned, err := assignAtSeaweedFS(collection, 1)
		if err == nil {
			err = uploadForm("http://"+assigned.URL+"/"+assigned.FID, "chunk", chunk)
		}
		if err != nil {
			return err
		}
		chunks = append(chunks, map[string]any{"fid": assigned.FID, "offset": offset, "size": len(chunk)})
	}
	manifest, _ := json.Marshal(map[string]any{"name": "a.mp4", "mime": "video/mp4", "size": f.size, "chunks": chunks})
	assigned, err := assignAtSeaweedFS(collection, 1)
	if err == nil {
		f.id, err = assigned.FID, uploadForm("http://"+assigned.URL+"/"+assigned.FID+"?cm=true", "a.mp4", manifest)
		c.add(f)
	}
	return err
}

func (c *clients) uploadToSmalti(random *rand.Rand) {
	f := &file{seed: random.Uint64(), size: drawSize(random)}
	var saved assignment
	status, reply, err := send("POST", c.gateway+"/submit", f.getContent(), "Authorization", "Bearer "+c.token)
	if c.isExpectedRefusal(status) {
		c.unknownCount.Add(1)
		return
	} else if err != nil || status != http.StatusCreated || json.Unmarshal(reply, &saved) != nil {
		c.fail("upload: %d %s %v", status, reply, err)
		return
	}
	f.id = saved.FID
	c.add(f)
	c.uploadCount.Add(1)
}

func (c *clients) read(f *file) {
	before := f.state.Load()
	status, content, err := send("GET", c.gateway+"/"+f.id, nil)
	isFound := err == nil && status == http.StatusOK && bytes.Equal(content, f.getContent())
	after := f.state.Load()
	if isRight := isFound && before != deleted || status == http.StatusNotFound && after != live; !isRight && !c.isExpectedRefusal(status) {
		c.fail("read %s of %d bytes in states %d and %d: %d, %d bytes, %.200q %v", f.id, f.size, before, after, status, len(content), content, err)
	}
	c.readCount.Add(1)
}

// deleteAtSeaweedFS is what an application does that has not moved yet. It reports whether that was acknowledged.
func deleteAtSeaweedFS(f *file) bool {
	var lookup struct{ Locations []struct{ URL string } }
	if _, reply, _ := send("GET", "http://"+oldMaster+"/dir/lookup?volumeId="+f.id, nil); json.Unmarshal(reply, &lookup) != nil || len(lookup.Locations) == 0 {
		return false
	}
	status, _, _ := send("DELETE", "http://"+lookup.Locations[0].URL+"/"+f.id, nil)
	return status == http.StatusAccepted
}

func (c *clients) delete(f *file, triesSeaweedFS bool) {
	if !f.state.CompareAndSwap(live, deleting) {
		return
	}
	if triesSeaweedFS && f.isOld && deleteAtSeaweedFS(f) {
		c.oldDeleteCount.Add(1)
	} else if status, reply, err := send("DELETE", c.gateway+"/"+f.id, nil, "Authorization", "Bearer "+c.token); status == http.StatusAccepted {
		c.deleteCount.Add(1)
	} else {
		// SeaweedFS may have applied the delete that it did not acknowledge.
		if (status != http.StatusNotFound || !triesSeaweedFS) && !c.isExpectedRefusal(status) {
			c.fail("delete %s: %d %s %v", f.id, status, reply, err)
		}
		c.unknownCount.Add(1)
		return
	}
	f.state.Store(deleted)
	c.read(f)
}

// startWorkers repeats an operation on workerCount goroutines, each with a pause, until ctx ends.
func startWorkers(ctx context.Context, workers *sync.WaitGroup, random *rand.Rand, workerCount int, pause time.Duration, operate func(*rand.Rand)) {
	for range workerCount {
		workerRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		workers.Go(func() {
			for async.Sleep(ctx, pause) {
				operate(workerRandom)
			}
		})
	}
}
