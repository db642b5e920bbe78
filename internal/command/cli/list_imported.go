package cli

import (
	"context"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/process/config"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

// concurrentMapCount is the number of maps that are read at once, each from a disk of its own.
const concurrentMapCount = 16

// listImportedFiles prints the SeaweedFS ids of the live files of the switched volumes. It adds those with an unavailable map to gaps.
func listImportedFiles(ctx context.Context, connection *config.Connection, imports []*protocol.ImportSummary, filter listFilter, gaps listGaps) error {
	imports = slices.DeleteFunc(imports, func(summary *protocol.ImportSummary) bool { return !summary.IsSwitched })
	if len(imports) == 0 {
		return nil
	}
	store, err := openClient(connection)
	if err != nil {
		return err
	}
	defer store.Close()
	cluster := importclient.New(store)
	for batch := range slices.Chunk(imports, concurrentMapCount) {
		texts, failures := make([][]byte, len(batch)), make([]error, len(batch))
		group, ctx := errgroup.WithContext(ctx)
		for index, summary := range batch {
			group.Go(func() (err error) {
				texts[index], err = formatImportedFiles(ctx, cluster, summary.Volume, filter.newNeedleFilter(summary.Volume))
				if GetExitCode(err) == ExitUnavailable {
					failures[index], err = err, nil
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for index, text := range texts {
			if err := failures[index]; err != nil {
				gaps.addReason(fmt.Sprintf("The list lacks the files of imported volume %d: %s", batch[index].Volume, quoteText(err.Error())))
			}
			if _, err := os.Stdout.Write(text); err != nil {
				return err
			}
		}
	}
	return nil
}

func formatImportedFiles(ctx context.Context, cluster *importclient.Cluster, volume uint32, includesKey func(uint64) bool) (text []byte, err error) {
	snapshot, err := cluster.Load(ctx, volume)
	if err != nil {
		return nil, err
	}
	for entry := range snapshot.Entries() {
		if entry.State == importclient.Live && includesKey(entry.Key) {
			text = append(fileid.Needle{Volume: volume, Key: entry.Key, Cookie: entry.Cookie}.Append(text), '\n')
		}
	}
	return text, nil
}
