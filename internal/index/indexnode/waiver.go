package indexnode

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

const waiverFileName = "waiver"

// waiver has the ids of the archive's files at a bootstrap by which the operator accepted a loss. It is nil after any other.
type waiver map[string]bool

func (w waiver) hasFile(id fileid.ID) bool { return w[id.String()] }

func (c Config) writeWaiver(ctx context.Context) error {
	files, err := c.Archive.ListFiles(ctx)
	if err != nil {
		return fmt.Errorf("list the archive of the index: %w", err)
	}
	var text []byte
	for _, file := range files {
		text = fmt.Appendln(text, file.ID)
	}
	return vfs.WriteFileAtomic(c.FS, filepath.Join(c.Directory, waiverFileName), text)
}

// removeWaiver removes the waiver of an earlier bootstrap that failed.
func (c Config) removeWaiver() error {
	return c.removeTree(filepath.Join(c.Directory, waiverFileName))
}

func (c Config) readWaiver() (waiver, error) {
	text, err := vfs.ReadFile(c.FS, filepath.Join(c.Directory, waiverFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	ids := waiver{}
	for id := range strings.FieldsSeq(string(text)) {
		ids[id] = true
	}
	return ids, nil
}
