package faults

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mosaic-lens/smalti/test/oldvolume"
)

const (
	cookieDigitCount = 8
	// One in oldDelayInterval requests and answers of the old cluster is held for up to
	// maxOldDelay, so that some of them span the switch of their volume.
	oldDelayInterval = 8
	maxOldDelay      = 100 * time.Millisecond
)

// oldCluster stands in for SeaweedFS, as its master and its only volume server. Each volume
// has a directory with real volume files. The last volume gets the uploads.
type oldCluster struct {
	t       testing.TB
	address string

	mutex      sync.Mutex
	volumes    map[uint32]*oldVolume
	lastVolume *oldVolume
	lastKey    uint64
}

type oldVolume struct {
	*oldvolume.Volume
	isReadOnly bool
	// liveFiles is indexed by id.
	liveFiles    map[string]oldvolume.File
	deletedFiles []oldvolume.File
}

func (v *oldVolume) getDirectory() string { return filepath.Dir(v.BasePath) }

func startOldCluster(t testing.TB) *oldCluster {
	c := &oldCluster{t: t, volumes: map[uint32]*oldVolume{}}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /dir/lookup", c.serveLookup)
	mux.HandleFunc("GET /{id}", c.serveRead)
	mux.HandleFunc("DELETE /{id}", c.serveDelete)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	c.address = server.Listener.Addr().String()
	return c
}

func (c *oldCluster) addVolume(id uint32) *oldVolume {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastVolume = &oldVolume{Volume: oldvolume.Create(c.t, c.t.TempDir(), id, oldvolume.Options{}), liveFiles: map[string]oldvolume.File{}}
	c.volumes[id] = c.lastVolume
	return c.lastVolume
}

func (c *oldCluster) vacuumVolume(v *oldVolume) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	v.Vacuum()
}

func (c *oldCluster) markReadOnly(v *oldVolume) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	v.isReadOnly = true
	v.MarkReadOnly()
}

func (c *oldCluster) removeVolume(v *oldVolume) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.volumes, v.ID)
	assert.NoError(c.t, os.RemoveAll(v.getDirectory()))
}

// findVolume takes a file id or a volume id. The caller holds the mutex.
func (c *oldCluster) findVolume(id string) *oldVolume {
	volumeText, _, _ := strings.Cut(id, ",")
	volume, _ := strconv.ParseUint(volumeText, 10, 32)
	return c.volumes[uint32(volume)]
}

func (c *oldCluster) Put(content []byte) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastKey++
	file := oldvolume.File{Key: c.lastKey, Cookie: rand.Uint32(), Content: content}
	id := c.lastVolume.Put(file)
	c.lastVolume.liveFiles[id] = file
	return id
}

func (c *oldCluster) Delete(id string) bool { return c.deleteFile(id) == http.StatusAccepted }

func (c *oldCluster) deleteFile(id string) (status int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	v := c.findVolume(id)
	if v == nil {
		return http.StatusNotFound
	}
	file, isLive := v.liveFiles[id]
	if !isLive {
		for liveID := range v.liveFiles {
			if liveID[:len(liveID)-cookieDigitCount] == id[:len(id)-cookieDigitCount] {
				return http.StatusBadRequest
			}
		}
		return http.StatusNotFound
	}
	if v.isReadOnly {
		return http.StatusInternalServerError
	}
	v.Delete(file.Key)
	delete(v.liveFiles, id)
	v.deletedFiles = append(v.deletedFiles, file)
	return http.StatusAccepted
}

func (c *oldCluster) serveDelete(w http.ResponseWriter, r *http.Request) {
	delayRandomly()
	status := c.deleteFile(r.PathValue("id"))
	delayRandomly()
	switch status {
	case http.StatusBadRequest:
		writeJSON(w, status, `{"error":"File Random Cookie does not match."}`)
	case http.StatusInternalServerError:
		writeJSON(w, status, `{"error":"Deletion Failed: volume is read only"}`)
	default:
		writeJSON(w, status, `{"size":0}`)
	}
}

func (c *oldCluster) serveLookup(w http.ResponseWriter, r *http.Request) {
	c.mutex.Lock()
	v := c.findVolume(r.FormValue("volumeId"))
	c.mutex.Unlock()
	if v == nil {
		writeJSON(w, http.StatusNotFound, fmt.Sprintf(`{"volumeOrFileId":%q,"error":"volume id %[1]s not found"}`, r.FormValue("volumeId")))
	} else {
		writeJSON(w, http.StatusOK, fmt.Sprintf(`{"volumeOrFileId":"%d","locations":[{"url":%q,"publicUrl":%[2]q}]}`, v.ID, c.address))
	}
}

func (c *oldCluster) serveRead(w http.ResponseWriter, r *http.Request) {
	var content []byte
	delayRandomly()
	c.mutex.Lock()
	if v := c.findVolume(r.PathValue("id")); v != nil {
		content = v.liveFiles[r.PathValue("id")].Content
	}
	c.mutex.Unlock()
	delayRandomly()
	if content == nil {
		w.WriteHeader(http.StatusNotFound)
		return
	}
	w.Header().Set("ETag", fmt.Sprintf(`"%08x"`, crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli))))
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
}

func delayRandomly() {
	if rand.IntN(oldDelayInterval) == 0 {
		time.Sleep(rand.N(maxOldDelay))
	}
}

func writeJSON(w http.ResponseWriter, status int, body string) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write([]byte(body)) // the caller may have gone
}
