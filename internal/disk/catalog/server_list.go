package catalog

import (
	"path/filepath"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// serverListFileName has one frame, with a protocol.ServerList.
const serverListFileName = "servers"

func (c *Catalog) getServerListFile() *file {
	return &file{system: c.positionFile.system, path: filepath.Join(filepath.Dir(c.positionFile.path), serverListFileName)}
}

// WriteServerList replaces the stored list atomically. It needs cluster version 4, and calls must not overlap.
func (c *Catalog) WriteServerList(list *protocol.ServerList) error {
	f := c.getServerListFile()
	return vfs.WriteFileAtomic(f.system, f.path, encodeFrame(list))
}

// ReadServerList returns the stored list, or nil if it is absent or damaged.
func (c *Catalog) ReadServerList() (*protocol.ServerList, error) {
	content, err := c.getServerListFile().read()
	list := new(protocol.ServerList)
	if decodeFrame(content, list) == 0 {
		return nil, err
	}
	return list, err
}
