package simulation

import (
	"bytes"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/test/oldvolume"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

const (
	oldClusterAddress = "old.invalid:1"
	// endReservedVolume is above the volume ids of many rebuilds. The old volumes have the ids just below it.
	endReservedVolume = 8_000_000
)

// oldCluster is a SeaweedFS master and its only volume server. Its volumes are real files, which the importer reads.
type oldCluster struct {
	directory string
	volumes   []*oldVolume
	// storedFiles has those that SeaweedFS serves.
	storedFiles map[fileKey]*file
}

type oldVolume struct {
	*oldvolume.Volume
	fileCount  uint32
	isReadOnly bool
}

func (s *simulation) startOldCluster() {
	// The importer stores the path, whose length must therefore be the same in every run.
	directory, err := filepath.Abs("old")
	require.NoError(s.t, err)
	s.old = &oldCluster{directory: directory + strings.Repeat("_", max(0, 200-len(directory))), storedFiles: map[fileKey]*file{}}
	endpoint := s.network.Listen(oldClusterAddress)
	harness.RedirectDials(endpoint)
	s.t.Cleanup(func() { _ = endpoint.Close() })
	go func() { _ = http.Serve(endpoint, http.HandlerFunc(s.serveOldCluster)) }()
}

func (s *simulation) addOldVolume() {
	id := endReservedVolume - 1 - uint32(len(s.old.volumes))
	s.old.volumes = append(s.old.volumes, &oldVolume{Volume: oldvolume.Create(s.t, s.old.directory, id, oldvolume.Options{})})
}

func (s *simulation) addOldFile(volume *oldVolume) {
	volume.fileCount++
	body := s.newContent()
	body.openUploadCount++
	f := &file{
		id:      volume.Put(oldvolume.File{Key: uint64(volume.fileCount), Cookie: s.random.Uint32() | 1, Content: body.getBytes()}),
		fileKey: fileKey{volume.ID, volume.fileCount}, fileState: fileState{savedContent: body}, contents: []*content{body}, isImported: true,
	}
	s.files, s.filesByKey[f.fileKey], s.old.storedFiles[f.fileKey] = append(s.files, f), f, f
}

func (s *simulation) serveOldCluster(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/cluster/status":
		fmt.Fprintf(w, `{"IsLeader":true,"Leader":%q,"MaxVolumeId":%d}`, oldClusterAddress, endReservedVolume-1)
	case "/dir/lookup":
		fmt.Fprintf(w, `{"volumeOrFileId":%q,"locations":[{"url":%q}]}`, r.FormValue("volumeId"), oldClusterAddress)
	default:
		s.serveOldFile(w, r)
	}
}

func (s *simulation) serveOldFile(w http.ResponseWriter, r *http.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	needle, _ := fileid.ParseNeedle(r.URL.Path[1:]) // No file has the zero value.
	switch f := s.old.storedFiles[fileKey{needle.Volume, uint32(needle.Key)}]; {
	case f == nil:
		w.WriteHeader(http.StatusNotFound)
	case r.Method != http.MethodDelete:
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(f.contents[0].getBytes()))
	case s.old.getVolume(f.volume).isReadOnly:
		w.WriteHeader(http.StatusInternalServerError)
	default:
		s.old.getVolume(f.volume).Delete(needle.Key)
		delete(s.old.storedFiles, f.fileKey)
		w.WriteHeader(http.StatusAccepted)
	}
}

func (o *oldCluster) getVolume(id uint32) *oldVolume { return o.volumes[endReservedVolume-1-id] }
