package cli

import (
	"context"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/config"
	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/importclient"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

// concurrentMapCount is the number of maps that are read at once, each from a disk of its own.
const concurrentMapCount = 16

// getImportSettings returns nil if no ids are reserved, as in every cluster of release 0.1.0.
func getImportSettings(ctx context.Context, s *session) (*protocol.ImportSettings, error) {
	response, err := callProcedure(ctx, s, protocol.LookupImport, &protocol.LookupImportRequest{})
	if rpc.CodeOf(err) == rpc.Unimplemented {
		err = nil
	}
	return response.GetSettings(), err
}

// listImportedFiles prints the SeaweedFS ids of the live files of the switched volumes.
func listImportedFiles(ctx context.Context, connection *config.Connection, omitted *fileSet) error {
	store, err := openClient(connection)
	if err != nil {
		return err
	}
	defer store.Close()
	cluster := importclient.New(store)
	imports, err := cluster.ListImports(ctx)
	if err != nil {
		return err
	}
	imports = slices.DeleteFunc(imports, func(state *protocol.ImportState) bool { return !state.IsSwitched })
	for batch := range slices.Chunk(imports, concurrentMapCount) {
		texts := make([][]byte, len(batch))
		group, ctx := errgroup.WithContext(ctx)
		for index, state := range batch {
			group.Go(func() (err error) {
				texts[index], err = formatImportedFiles(ctx, cluster, state.Source, omitted.needleKeys[state.Source])
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for _, text := range texts {
			if _, err := os.Stdout.Write(text); err != nil {
				return err
			}
		}
	}
	return nil
}

func formatImportedFiles(ctx context.Context, cluster *importclient.Cluster, volume uint32, omittedKeys []uint64) (text []byte, err error) {
	snapshot, err := cluster.Load(ctx, volume)
	if err != nil {
		return nil, err
	}
	slices.Sort(omittedKeys)
	for entry := range snapshot.Entries() {
		if _, isOmitted := slices.BinarySearch(omittedKeys, entry.Key); entry.State == importclient.Live && !isOmitted {
			text = append(fileid.Needle{Volume: volume, Key: entry.Key, Cookie: entry.Cookie}.Append(text), '\n')
		}
	}
	return text, nil
}
