package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// omitFinishedUploads adds to omitted the files of tus uploads, whose clients may learn their ids after the export.
func (c *ListCommand) omitFinishedUploads(ctx context.Context, s *session, omitted *fileSet, settings *protocol.ImportSettings) error {
	if len(c.Except) == 0 || c.Uncommitted {
		return nil
	}
	index := s.connectToIndex()
	for request := (&schema.ListFinishedUploads{Limit: schema.MaxItemCount}); ; {
		queryContext, cancel := context.WithTimeout(ctx, indexTimeout)
		page, err := index.RunQuery(queryContext, &schema.Query{Kind: &schema.Query_ListFinishedUploads{ListFinishedUploads: request}})
		cancel()
		if errors.Is(err, indexclient.ErrNoIndex) && request.Marker == nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("list the finished tus uploads, which needs a name index of release 0.4.1 or later: %w", err)
		}
		for _, upload := range page.Uploads {
			id, err := schema.DecodeFileID(upload.FinishedFileId)
			if err != nil {
				return err
			}
			omitted.add(id, settings)
		}
		if !page.IsTruncated {
			uploadExpiry := time.Duration(page.State.GetSettings().GetResumableExpiryMs()) * time.Millisecond
			return cmp.Or(c.checkExportAge(uploadExpiry), c.checkUploadRetention(page.State))
		}
		request = &schema.ListFinishedUploads{Marker: page.NextMarker, Limit: schema.MaxItemCount}
	}
}

// checkUploadRetention fails unless the index has every upload that has reported its id since --candidates was listed.
func (c *ListCommand) checkUploadRetention(state *schema.State) error {
	if state.GetClusterVersion() < uint32(version.Cluster5) {
		return fmt.Errorf(`the name index has cluster version %d, so it may have dropped a tus upload that reported its id after the export: `+
			`run "smalti admin finalize", and list the candidates again`, state.GetClusterVersion())
	}
	candidates, err := os.Stat(c.Candidates)
	if err != nil {
		return err
	}
	if names.AwaitsHistoryID(state) || candidates.ModTime().UnixMilli() < state.RetentionStartTimeMs {
		return MarkUsageError(fmt.Errorf("--candidates %s predates the start, finalize or restore of the name index, or an increase of its upload-expiry, "+
			"so the index may lack a tus upload that reported its id after the export: %s", c.Candidates, orphanProcedure))
	}
	return nil
}

// checkExportAge refuses a list so old that an upload may have reported its id after it, and expired since.
func (c *ListCommand) checkExportAge(uploadExpiry time.Duration) error {
	for _, path := range c.Except {
		export, err := statList(path)
		if err != nil {
			return err
		}
		if age := time.Since(export.ModTime()); export.Mode().IsRegular() && uploadExpiry > 0 && age > uploadExpiry {
			return MarkUsageError(fmt.Errorf("--except %s is %v old, above the index's upload-expiry of %v, so it may lack the id of a tus upload: export the ids again",
				path, age.Round(time.Second), uploadExpiry))
		}
	}
	return nil
}

// statList takes - for standard input.
func statList(path string) (os.FileInfo, error) {
	if path == "-" {
		return os.Stdin.Stat()
	}
	return os.Stat(path)
}
