package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"mime"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/base/descriptors"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/config"
)

// Small files need many uploads in flight to hide the fsync latency. Large files would only compete.
const (
	maxBytesInFlight = 64 << 20
	maxFileWeight    = 8 << 20
)

// PutCommand is "smalti put".
type PutCommand struct {
	Paths       []string `arg:"" optional:"" name:"path" type:"rawpath" help:"Files, directories, or - for standard input."`
	Name        string   `env:"-" help:"Name to store. Default: the file's base name."`
	ContentType string   `env:"-" placeholder:"TYPE" help:"Media type to store. Default: by the name's extension."`
	Collection  string   `env:"-" placeholder:"NAME" help:"Collection of the files."`
	TTL         seconds  `name:"ttl" env:"-" placeholder:"DURATION" help:"Delete the files after this time, such as 90s or 30d."`
	Manifest    string   `env:"-" type:"rawpath" placeholder:"FILE" help:"Upload the files in this manifest of smalti salvage, with their collections and expiry times, instead of paths."`
	Parallel    int      `default:"512" help:"Most uploads in flight."`
	JSON        bool     `help:"Print one JSON object for each file."`
	config.Connection
}

// Help returns the details for --help.
func (*PutCommand) Help() string {
	return `For one file, it prints the file id. Otherwise it prints the id and the path of each file when that file is saved.

Examples:

    smalti put cat.jpg
    smalti put photos/ > ids.tsv
    tar c photos | smalti put - --name photos.tar`
}

// source is a file to upload, or the error that prevents it.
type source struct {
	path string
	size int64
	err  error
}

// Run uploads the files.
func (c *PutCommand) Run(ctx context.Context) error {
	if c.Parallel < 1 {
		return rpc.Errorf(rpc.InvalidArgument, "--parallel is %d, expected at least 1", c.Parallel)
	}
	if (c.Manifest == "") == (len(c.Paths) == 0) {
		return rpc.Errorf(rpc.InvalidArgument, `expected either "<path> ..." or --manifest`)
	} else if c.Manifest != "" {
		return c.uploadSalvagedFiles(ctx)
	}
	if _, err := collection.ParseName(c.Collection); err != nil {
		return MarkUsageError(err)
	}
	if index := slices.Index(c.Paths, "-"); index >= 0 && slices.Contains(c.Paths[index+1:], "-") {
		return rpc.Errorf(rpc.InvalidArgument, "the path - is given twice, but standard input can be read only once")
	}
	store, err := openClient(&c.Connection)
	if err != nil {
		return err
	}
	defer store.Close()
	sources := listSources(c.Paths)
	var totalSize int64
	for _, source := range sources {
		totalSize += source.size
	}
	bar := newProgressBar(cmp.Or(totalSize, -1), withBytes)
	defer bar.Close()
	printsOnlyID := len(c.Paths) == 1 && len(sources) == 1 && sources[0].path == c.Paths[0]
	bytesInFlight := semaphore.NewWeighted(maxBytesInFlight)
	var outputMutex sync.Mutex

	return runBatch(ctx, slices.Values(sources), min(c.Parallel, descriptors.GetBudget().TransferCount), func(ctx context.Context, source source) error {
		weight := min(source.size, maxFileWeight)
		if err := cmp.Or(source.err, ctx.Err()); err != nil {
			return err
		}
		if err := bytesInFlight.Acquire(ctx, weight); err != nil {
			return err
		}
		defer bytesInFlight.Release(weight)
		info, err := c.uploadFile(ctx, store, source.path, bar)
		if err != nil {
			return fmt.Errorf("%s: %w", source.path, err)
		}
		// The output is the only record of an id, so it is not buffered.
		outputMutex.Lock()
		defer outputMutex.Unlock()
		if isTerminal(os.Stdout) {
			_ = bar.Clear()
		}
		switch {
		case c.JSON:
			err = printJSON(newFileRecord(info, source.path))
		case printsOnlyID:
			_, err = fmt.Println(info.ID)
		default:
			_, err = fmt.Printf("%s\t%s\n", info.ID, quoteText(source.path))
		}
		if err != nil {
			return fmt.Errorf("%w the id %s of %s: %w", errOutput, info.ID, source.path, err)
		}
		return nil
	})
}

func (c *PutCommand) uploadFile(ctx context.Context, store *client.Client, path string, bar *progressbar.ProgressBar) (client.FileInfo, error) {
	file, name := os.Stdin, c.Name
	if path != "-" {
		var err error
		if file, err = os.Open(path); err != nil {
			return client.FileInfo{}, err
		}
		defer file.Close()
		name = cmp.Or(name, sanitizeName(filepath.Base(path)))
	}
	status, err := file.Stat()
	if err != nil {
		return client.FileInfo{}, err
	}
	content := io.TeeReader(file, progressWriter{bar})
	if status.Mode().IsRegular() && status.Size() > 0 {
		offset, _ := file.Seek(0, io.SeekCurrent) // Only the progress bar depends on it.
		content = &progressFile{File: file, bar: bar, reportedSize: offset}
	}
	attributes := client.Attributes{Name: name, ContentType: cmp.Or(c.ContentType, mime.TypeByExtension(filepath.Ext(name)))}
	return store.WithCollection(c.Collection).WithTTL(c.TTL.toDuration()).Upload(ctx, content, attributes)
}

// sanitizeName replaces what a file system allows in a name and the cluster does not:
// control characters, and bytes that are not UTF-8, which strings.Map decodes as U+FFFD.
func sanitizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return unicode.ReplacementChar
		}
		return character
	}, name)
}

// progressFile reports the length of the prefix that was read, because the client first checks the end of a file, and reads it again after a failure.
type progressFile struct {
	*os.File
	bar *progressbar.ProgressBar

	mutex        sync.Mutex
	reportedSize int64
}

func (f *progressFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(buffer, offset)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if end := offset + int64(size); offset <= f.reportedSize && end > f.reportedSize {
		_ = f.bar.Add64(end - f.reportedSize) // It fails if the file has grown.
		f.reportedSize = end
	}
	return size, err
}

// listSources expands directories. Inside them, it follows links to files and refuses other special files.
func listSources(paths []string) []source {
	var sources []source
	for _, root := range paths {
		status, err := os.Stat(root)
		switch {
		case root == "-":
			sources = append(sources, source{path: root})
		case err != nil:
			sources = append(sources, source{path: root, err: err})
		case !status.IsDir():
			sources = append(sources, source{path: root, size: status.Size()})
		default:
			sources = appendDirectory(sources, root)
		}
	}
	return sources
}

func appendDirectory(sources []source, root string) []source {
	// WalkDir removes ".." from its paths as text, which names another directory after a link.
	if slices.Contains(strings.Split(root, string(filepath.Separator)), "..") {
		resolved, err := filepath.EvalSymlinks(root)
		if err != nil {
			return append(sources, source{path: root, err: err})
		}
		if cleaned, _ := filepath.EvalSymlinks(filepath.Clean(root)); cleaned != resolved {
			root = resolved
		}
	}
	// The separator makes WalkDir follow a root that is a link. The callback never fails.
	_ = filepath.WalkDir(root+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			sources = append(sources, source{path: path, err: err})
		} else if !entry.IsDir() {
			sources = append(sources, inspectSource(path))
		}
		return nil
	})
	return sources
}

func inspectSource(path string) source {
	if path == "-" {
		path = "./-"
	}
	status, err := os.Stat(path)
	switch {
	case err != nil:
		return source{path: path, err: err}
	case !status.Mode().IsRegular():
		return source{path: path, err: fmt.Errorf("%s: not a regular file", path)}
	}
	return source{path: path, size: status.Size()}
}
