package simulation

import (
	"bytes"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/test/oldvolume"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

const (
	oldClusterAddress = "127.9.9.9:1" // A name would need the real resolver.
	// endReservedVolume is above the volume ids of many rebuilds. The old volumes have the ids just below it.
	endReservedVolume = 8_000_000
)

// oldCluster is a SeaweedFS master and its volume servers, behind one address. Their replicas are real files, which the importer reads.
type oldCluster struct {
	directory string
	volumes   []*oldVolume
	// storedFiles has those that SeaweedFS serves.
	storedFiles map[fileKey]*file
	// mayStopForwarding is set while an "admin forward --stop" may still take effect.
	mayStopForwarding bool
}

type oldVolume struct {
	replicas   []*oldvolume.Volume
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
	volume, replicaCount := new(oldVolume), 1+s.random.IntN(3)
	for index := range replicaCount {
		volume.replicas = append(volume.replicas, oldvolume.Create(s.t, fmt.Sprint(s.old.directory, "/", index), id, oldvolume.Options{Replication: byte(replicaCount - 1)}))
	}
	s.old.volumes = append(s.old.volumes, volume)
}

func (s *simulation) addOldFile(volume *oldVolume) {
	volume.fileCount++
	body := s.newContent()
	body.openUploadCount++
	f := &file{
		fileKey: fileKey{volume.replicas[0].ID, volume.fileCount}, fileState: fileState{savedContent: body}, contents: []*content{body}, isImported: true,
	}
	upload := oldvolume.File{Key: uint64(volume.fileCount), Cookie: s.random.Uint32() | 1, Content: body.getBytes()}
	for _, replica := range volume.replicas {
		f.id = replica.Put(upload)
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
		s.deleteOldFile(f)
		w.WriteHeader(http.StatusAccepted)
	}
}

// deleteOldFile may coincide with a vacuum, or precede one. One of several replicas may lose the delete, since SeaweedFS syncs none.
func (s *simulation) deleteOldFile(f *file) {
	replicas := s.old.getVolume(f.volume).replicas
	applying := replicas
	if len(replicas) > 1 && s.drawOneIn(4) {
		applying = drawSubset(s, replicas, len(replicas)-1)
	}
	isDuringVacuum, isBeforeVacuum := s.drawOneIn(4), s.drawOneIn(4)
	s.logf("%d of %d old replicas delete %s, during a vacuum: %t, before one: %t", len(applying), len(replicas), f.id, isDuringVacuum, isBeforeVacuum)
	for _, replica := range replicas {
		switch {
		case !slices.Contains(applying, replica):
		case isDuringVacuum:
			replica.DeleteDuringVacuum(uint64(f.key))
		default:
			replica.Delete(uint64(f.key))
		}
		if isBeforeVacuum {
			replica.Vacuum()
		}
	}
	delete(s.old.storedFiles, f.fileKey)
}

// deleteAtSource sends some deletes directly to SeaweedFS, so that only a later pass learns of them.
func (s *simulation) deleteAtSource(volume *oldVolume) {
	stored := filterElements(s.files, func(f *file) bool { return s.old.storedFiles[f.fileKey] != nil && s.old.getVolume(f.volume) == volume })
	for _, f := range drawSubset(s, stored, s.random.IntN(5)) {
		s.deleteOldFile(f)
		f.mayBeDeleted, f.isDeleted, f.isDeletedAtSource = true, true, true
	}
}

func (o *oldCluster) getVolume(id uint32) *oldVolume { return o.volumes[endReservedVolume-1-id] }
