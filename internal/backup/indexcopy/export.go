package indexcopy

import (
	"context"
	"errors"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// exportStorage is the archive.Storage to which a checkpoint of an index node is written.
type exportStorage struct {
	archive.Storage // nil: a writer only saves.
	config          SaveConfig
	files           []*repository.IndexFile
}

func (s *exportStorage) SaveFile(ctx context.Context, name string, content []byte) error {
	object, err := s.config.Repository.WriteObject(ctx, repository.NewDataName(s.config.Generation, 0), content)
	s.files = append(s.files, &repository.IndexFile{Name: name, Object: object})
	return err
}

// copyCheckpoint stores the whole current state, from the first index node that supplies it. It needs no volume server.
func (i *Index) copyCheckpoint(ctx context.Context, config SaveConfig) (point archive.Point, files []*repository.IndexFile, err error) {
	metadataNodes := i.cluster.MetadataNodes()
	err = i.cluster.RetryCall(ctx, func() error {
		addresses, err := indexclient.ListAddresses(ctx, metadataNodes)
		for _, address := range addresses {
			storage := &exportStorage{config: config}
			point, err = copyCheckpointFrom(ctx, metadataNodes.Pool().Client(address), storage)
			if _, isNodeError := errors.AsType[*rpc.Error](err); !isNodeError {
				files = storage.files
				break
			}
		}
		return err
	})
	return point, files, err
}

func copyCheckpointFrom(ctx context.Context, node *rpc.Client, storage archive.Storage) (point archive.Point, _ error) {
	var writer *archive.CheckpointWriter
	for request := new(indexrpc.ExportRequest); ; {
		callCtx, cancel := context.WithTimeout(ctx, exportPageTimeout)
		response, err := indexrpc.ExportCheckpoint.Call(callCtx, node, request)
		cancel()
		if err != nil {
			// Another checkpoint may succeed, also after one has expired.
			code := rpc.CodeOf(err)
			if code == rpc.Gone {
				code = rpc.Unavailable
			}
			return point, rpc.Errorf(code, "read a checkpoint of the index node %s: %w", node.Address(), err)
		}
		if writer == nil {
			point = archive.Point{HistoryID: response.HistoryId, Sequence: response.Sequence}
			writer = archive.NewCheckpointWriter(storage, point)
		}
		isLast := len(response.NextKey) == 0
		if err := writer.SavePage(ctx, response.Page, isLast); err != nil {
			return point, fmt.Errorf("save a checkpoint of the name index: %w", err)
		} else if isLast {
			return point, nil
		}
		request = &indexrpc.ExportRequest{CheckpointId: response.CheckpointId, StartKey: response.NextKey}
	}
}
