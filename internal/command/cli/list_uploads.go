package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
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
			return c.checkExportAge(time.Duration(page.State.GetSettings().GetResumableExpiryMs()) * time.Millisecond)
		}
		request = &schema.ListFinishedUploads{Marker: page.NextMarker, Limit: schema.MaxItemCount}
	}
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
