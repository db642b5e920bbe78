package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/config"
)

const parallelDeleteCount = 512

// fileRecord is the JSON form of a file.
type fileRecord struct {
	ID          string    `json:"fid"`
	Path        string    `json:"path,omitempty"`
	Name        string    `json:"name"`
	ContentType string    `json:"contentType"`
	Size        int64     `json:"size"`
	ETag        string    `json:"eTag"`
	ModifiedAt  time.Time `json:"modifiedAt"`
	Replicas    []string  `json:"replicas,omitempty"`
}

func newFileRecord(info client.FileInfo, path string) fileRecord {
	return fileRecord{
		ID: info.ID, Path: path, Name: info.Name, ContentType: info.ContentType,
		Size: info.Size, ETag: info.ETag, ModifiedAt: info.ModifiedAt.UTC(),
	}
}

// GetCommand is "smalti get".
type GetCommand struct {
	ID     string       `arg:"" name:"fid" help:"File id, or - to read one from each line of standard input."`
	Path   string       `arg:"" optional:"" type:"rawpath" help:"Same as --output."`
	Output string       `short:"o" env:"-" type:"rawpath" placeholder:"FILE" help:"File to write (default: standard output), or the directory for the ids of standard input."`
	Offset config.Size  `env:"-" placeholder:"SIZE" help:"First byte to read."`
	Length *config.Size `env:"-" placeholder:"SIZE" help:"Number of bytes to read. Default: to the end."`
	config.Connection
}

// Help returns the details for --help.
func (*GetCommand) Help() string {
	return `The output file is replaced only when the download is complete. With -, each line is
an id and an optional tab and path, as put prints them; that path, or else the id, names the file in the directory.

Examples:

    smalti get "$fid" -o cat.jpg
    smalti get "$fid" --offset 1KiB --length 16 | od -c
    smalti get - -o restored/ < ids.tsv`
}

// Run downloads the file.
func (c *GetCommand) Run(ctx context.Context) error {
	if c.Path != "" && c.Output != "" {
		return rpc.Errorf(rpc.InvalidArgument, "the output is given twice, as %q and as --output %q", c.Path, c.Output)
	}
	if id, err := fileid.ParseAny(c.Path); err == nil {
		return rpc.Errorf(rpc.InvalidArgument, "the output path %s is a file id: get takes one id, or - for a list; write ./%s for a file of that name", id, c.Path)
	}
	path := cmp.Or(c.Output, c.Path, "-")
	if c.ID == "-" && (path == "-" || c.Offset != 0 || c.Length != nil) {
		return rpc.Errorf(rpc.InvalidArgument, "ids from standard input need a directory as --output, and allow no --offset or --length")
	}
	store, err := openClient(&c.Connection)
	if err != nil {
		return err
	}
	defer store.Close()
	if c.ID == "-" {
		return downloadFiles(ctx, store, os.Stdin, path)
	}
	length := int64(-1)
	if c.Length != nil {
		length = int64(*c.Length)
	}
	file, err := store.GetRangeAsOwner(ctx, extractID(c.ID), int64(c.Offset), length)
	if err != nil {
		return err
	}
	defer file.Close()
	if path == "-" {
		_, err = io.Copy(os.Stdout, file)
		return err
	}
	if remaining := file.Size - int64(c.Offset); length < 0 || length > remaining {
		length = remaining
	}
	bar := newProgressBar(max(length, 1), withBytes)
	defer bar.Close()
	return replaceFile(path, io.TeeReader(file, progressWriter{bar}))
}

// RemoveCommand is "smalti rm".
type RemoveCommand struct {
	IDs      []string `arg:"" optional:"" name:"fid" sep:"none" help:"File ids, or - to read one from each line of standard input."`
	Manifest string   `env:"-" type:"rawpath" placeholder:"FILE" help:"Repeat the deletes in this manifest of smalti salvage, instead of deleting ids."`
	JSON     bool     `help:"Print one JSON object for each deleted file."`
	config.Connection
}

// Help returns the details for --help.
func (*RemoveCommand) Help() string {
	return `Deleting a deleted file succeeds.

Examples:

    smalti rm "$fid"
    smalti rm - < ids.tsv`
}

// Run deletes the files.
func (c *RemoveCommand) Run(ctx context.Context) error {
	if (c.Manifest == "") == (len(c.IDs) == 0) {
		return rpc.Errorf(rpc.InvalidArgument, `expected either "<fid> ..." or --manifest`)
	} else if c.Manifest != "" {
		return c.repeatSalvagedDeletes(ctx)
	}
	store, err := openClient(&c.Connection)
	if err != nil {
		return err
	}
	defer store.Close()
	var inputErr error
	listRows := func(yield func(listRow) bool) {
		for _, argument := range c.IDs {
			var list io.Reader = os.Stdin
			if strings.ContainsAny(strings.TrimSpace(argument), "\r\n") {
				list = strings.NewReader(argument)
			} else if argument != "-" {
				if !yield(listRow{text: argument}) {
					return
				}
				continue
			}
			input := newLineReader(list)
			for row := range input.listRows {
				if !yield(row) {
					return
				}
			}
			inputErr = errors.Join(inputErr, input.Err())
		}
	}
	outages := &outageTracker{store: store}
	err = runBatch(ctx, listRows, parallelDeleteCount, func(ctx context.Context, row listRow) error {
		id, err := parseRowID(row.text)
		if err == nil {
			err = checkJoinedRow(row.text, id)
		}
		if err == nil {
			err = outages.processFile(ctx, id, func() error { return store.Delete(ctx, id.String()) })
		}
		if err != nil || !c.JSON {
			return row.annotateError(err)
		}
		return printJSON(map[string]any{"fid": id.String(), "deleted": true})
	})
	return joinErrors(err, inputErr)
}

// StatCommand is "smalti stat".
type StatCommand struct {
	ID   string `arg:"" name:"fid" help:"File id."`
	JSON bool   `help:"Print JSON."`
	config.Connection
}

// Help returns the details for --help.
func (*StatCommand) Help() string {
	return `Example:

    smalti stat "$fid" --json`
}

// Run describes the file.
func (c *StatCommand) Run(ctx context.Context) error {
	store, err := openClient(&c.Connection)
	if err != nil {
		return err
	}
	defer store.Close()
	info, err := store.StatAsOwner(ctx, extractID(c.ID))
	if err != nil {
		return err
	}
	// An outage read describes the file without the metadata majority, which the lookup needs.
	locations, err := store.Lookup(ctx, info.ID)
	if errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil {
		fmt.Fprintf(os.Stderr, "The replicas are unknown: %v\n", err)
	} else if err != nil {
		return err
	}
	record := newFileRecord(info, "")
	for _, location := range locations {
		record.Replicas = append(record.Replicas, location.PublicAddress)
	}
	if c.JSON {
		return printJSON(record)
	}
	t := newTable()
	t.addRow("File id", record.ID)
	t.addRow("Name", record.Name)
	t.addRow("Type", record.ContentType)
	t.addRow("Size", fmt.Sprintf("%d (%s)", record.Size, humanize.IBytes(uint64(record.Size))))
	t.addRow("ETag", record.ETag)
	t.addRow("Modified", record.ModifiedAt.Format(time.RFC3339))
	t.addRow("Replicas", cmp.Or(strings.Join(record.Replicas, " "), "unknown"))
	return t.Flush()
}
