package imports

import (
	"fmt"
	"hash/crc32"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

var modifiedAt = time.Unix(1_600_000_000, 0)

// oldCluster answers as a SeaweedFS master and its only volume server do.
type oldCluster struct {
	*httptest.Server
	// maxVolumeID is 0 after a restart.
	maxVolumeID atomic.Uint32

	mutex   sync.Mutex
	volumes map[uint32]*oldVolume
}

type oldVolume struct {
	files      map[fileid.Needle]string
	isReadOnly bool
	// isEncoded selects the deletes of an erasure-coded volume, and failsChecksums those of needles that 4.18 cannot verify.
	isEncoded, failsChecksums bool
	// lacksShards selects the deletes of an erasure-coded volume whose other servers are down.
	lacksShards bool
	// checksEmptyFileCookies selects the reads of a release after 4.18.
	checksEmptyFileCookies bool
	// isUntyped omits the name and the type, which a GET then detects in the range.
	isUntyped bool
	// beforeRequest, unless nil, runs once, when the next request for a file arrives.
	beforeRequest func()
	// afterHead, unless nil, runs with the lock held when a HEAD has found its file.
	afterHead func()
}

func startOldCluster(t *testing.T) *oldCluster {
	old := &oldCluster{volumes: map[uint32]*oldVolume{}}
	old.Server = httptest.NewServer(old)
	t.Cleanup(old.Close)
	return old
}

func (o *oldCluster) changeVolume(id uint32, change func(*oldVolume)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.volumes[id] == nil {
		o.volumes[id] = &oldVolume{files: map[fileid.Needle]string{}}
	}
	change(o.volumes[id])
}

func (o *oldCluster) putFile(needle fileid.Needle, content string) {
	o.changeVolume(needle.Volume, func(volume *oldVolume) { volume.files[needle] = content })
}

func (o *oldCluster) markReadOnly(id uint32) {
	o.changeVolume(id, func(volume *oldVolume) { volume.isReadOnly = true })
}

func (o *oldCluster) removeVolume(id uint32) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	delete(o.volumes, id)
}

// holdNextRequest calls send, and returns once its request has arrived. finish releases the request and waits for send.
func (o *oldCluster) holdNextRequest(id uint32, send func()) (finish func()) {
	arrived, released := make(chan struct{}), make(chan struct{})
	o.changeVolume(id, func(volume *oldVolume) {
		volume.beforeRequest = func() {
			close(arrived)
			<-released
		}
	})
	var sender sync.WaitGroup
	sender.Go(send)
	<-arrived
	return func() {
		close(released)
		sender.Wait()
	}
}

func (o *oldCluster) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/cluster/status":
		fmt.Fprintf(w, `{"IsLeader":true,"Leader":%q,"MaxVolumeId":%d}`, o.Listener.Addr(), o.maxVolumeID.Load())
	case "/dir/lookup":
		o.serveLookup(w, r)
	default:
		o.serveFile(w, r)
	}
}

func (o *oldCluster) serveLookup(w http.ResponseWriter, r *http.Request) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	id, _ := strconv.Atoi(r.FormValue("volumeId"))
	if o.volumes[uint32(id)] == nil {
		w.WriteHeader(http.StatusNotFound)
		fmt.Fprintf(w, `{"volumeOrFileId":"%d","error":"volume id not found"}`, id)
		return
	}
	fmt.Fprintf(w, `{"volumeOrFileId":"%d","locations":[{"url":%q}]}`, id, o.Listener.Addr())
}

func (o *oldCluster) serveFile(w http.ResponseWriter, r *http.Request) {
	needle, _ := fileid.ParseNeedle(r.URL.Path[1:])
	o.mutex.Lock()
	if volume := o.volumes[needle.Volume]; volume != nil && volume.beforeRequest != nil {
		hook := volume.beforeRequest
		volume.beforeRequest = nil
		o.mutex.Unlock()
		hook()
		o.mutex.Lock()
	}
	status, content := o.volumes[needle.Volume].apply(r.Method, needle)
	isUntyped := status == http.StatusOK && o.volumes[needle.Volume].isUntyped
	o.mutex.Unlock()
	if status != http.StatusOK {
		w.WriteHeader(status)
		fmt.Fprint(w, content)
		return
	}
	w.Header().Set("Etag", fmt.Sprintf(`"%08x"`, crc32.Checksum([]byte(content), crc32.MakeTable(crc32.Castagnoli))))
	w.Header().Set("Content-Type", "image/x-cat")
	w.Header().Set("Content-Disposition", "inline; filename=cat.jpg")
	if isUntyped {
		w.Header().Del("Content-Disposition")
		if w.Header().Del("Content-Type"); r.Method == http.MethodHead {
			w.Header()["Content-Type"] = nil
		}
	}
	http.ServeContent(w, r, "", modifiedAt, strings.NewReader(content))
}

// apply returns the outcome of a request. The receiver may be nil.
func (v *oldVolume) apply(method string, needle fileid.Needle) (status int, content string) {
	if v == nil {
		return http.StatusNotFound, ""
	}
	for stored, content := range v.files {
		switch {
		case stored.Key != needle.Key:
		case content == "" && method != http.MethodDelete && !v.checksEmptyFileCookies: // SeaweedFS 4.18 checks no cookie of an empty file.
			return http.StatusOK, ""
		case content == "" && method == http.MethodDelete && !v.isReadOnly:
			delete(v.files, stored)
			return http.StatusAccepted, ""
		case v.lacksShards:
			return http.StatusInternalServerError, `{"error":"Deletion Failed: ReadEcShardIntervals: cannot recover"}`
		case method != http.MethodDelete && stored == needle:
			if method == http.MethodHead && v.afterHead != nil {
				v.afterHead()
			}
			return http.StatusOK, content
		case method != http.MethodDelete:
		case v.failsChecksums:
		case stored != needle && v.isEncoded && needle.Cookie != 0:
			return http.StatusInternalServerError, fmt.Sprintf(`{"error":"Deletion Failed: unexpected cookie %x"}`, needle.Cookie)
		case stored != needle && !v.isEncoded:
			return http.StatusBadRequest, ""
		case v.isReadOnly:
			return http.StatusInternalServerError, ""
		default:
			delete(v.files, stored)
			return http.StatusAccepted, ""
		}
	}
	return http.StatusNotFound, ""
}
