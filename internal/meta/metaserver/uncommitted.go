package metaserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const uncommittedListTimeout = 5 * time.Second

// serveListUncommittedFiles asks the volume servers, since the metadata knows nothing of these files.
func (s *Server) serveListUncommittedFiles(ctx context.Context, request *protocol.ListFilesRequest) (*protocol.ListFilesResponse, error) {
	response := new(protocol.ListFilesResponse)
	files, absentServers := s.collectUncommittedCopies(ctx, request)
	if err := s.catchUp(ctx); err != nil {
		return nil, err
	}
	if response.AbsentServers = absentServers; len(files) == protocol.UncommittedPageLength {
		response.NextStart = files[len(files)-1] + 1
	}
	for _, file := range files {
		volumeID, key := protocol.UnpackFile(file)
		// The caller cannot tell which files of a part it knows, since it knows them by their ids in SeaweedFS.
		// Those of a volume that may lack files are probably saved.
		if volume := s.state.Volume(volumeID); volume != nil && volume.Import == nil && !volume.MayLackFiles &&
			collection.IsListed(volume.Class.Collection, request) && s.state.FileState(volumeID, key) == metadata.NotSaved {
			id := fileid.NewSigner(volumeID, volume.Secret[:]).Sign(key, 1)
			response.Volumes = append(response.Volumes, &protocol.ListedFiles{Volume: volumeID, Keys: []uint32{key}, Macs: []uint64{id.MAC}})
		}
	}
	return response, nil
}

func (s *Server) collectUncommittedCopies(ctx context.Context, request *protocol.ListFilesRequest) (files []uint64, absentServers []string) {
	ctx, cancel := context.WithTimeout(ctx, uncommittedListTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	servers := s.state.Servers()
	isDisplaced := findDisplacedServers(servers)
	for _, server := range servers {
		calls.Go(func() {
			page, err := protocol.ListUncommittedCopies.Call(ctx, s.environment.Peers.Client(server.Location.Address), request)
			mutex.Lock()
			defer mutex.Unlock()
			if files = append(files, page.GetFiles()...); err != nil || isDisplaced[server.ID] {
				absentServers = append(absentServers, server.Location.Address)
			}
		})
	}
	calls.Wait()
	slices.Sort(absentServers)
	return protocol.TakeUncommittedPage(files), absentServers
}
