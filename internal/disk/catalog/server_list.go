package catalog

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

const (
	// serverListFileName has one frame, with a protocol.ServerList.
	serverListFileName = "servers"
	// A server marker is an empty file whose name has a protocol.ListedServer, so it needs no data block.
	serverMarkerPrefix = "unlisted-"
)

func (c *Catalog) getServerListFile() *file {
	return &file{system: c.positionFile.system, path: filepath.Join(c.getDirectory(), serverListFileName)}
}

// WriteServerList replaces the stored list atomically. If that fails, it leaves a marker of the newest server of list,
// whose own disks list the others. It needs cluster version 4, and calls must not overlap.
func (c *Catalog) WriteServerList(list *protocol.ServerList) error {
	f, marker := c.getServerListFile(), ""
	writeErr := vfs.WriteFileAtomic(f.system, f.path, encodeFrame(list))
	names, err := c.listServerMarkers()
	if servers := list.GetServers(); writeErr != nil && len(servers) > 0 {
		newest := servers[len(servers)-1]
		marker = fmt.Sprintf("%s%016x-%s", serverMarkerPrefix, newest.Disk, url.QueryEscape(newest.Address))
		if marker = marker[:min(len(marker), maxFileNameLength)]; !slices.Contains(names, marker) {
			if err := c.syncEmptyFile(filepath.Join(c.getDirectory(), marker)); err != nil {
				return errors.Join(writeErr, err)
			}
		}
	}
	for _, name := range names {
		if name != marker {
			err = errors.Join(err, f.system.Remove(filepath.Join(c.getDirectory(), name)))
		}
	}
	return errors.Join(writeErr, err)
}

func (c *Catalog) listServerMarkers() ([]string, error) {
	names, err := c.positionFile.system.ReadDir(c.getDirectory())
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, serverMarkerPrefix) }), err
}

// ReadServerList returns the stored list, or nil if it is absent or damaged, and the servers of the markers.
func (c *Catalog) ReadServerList() (list *protocol.ServerList, unlisted []*protocol.ListedServer, err error) {
	names, listErr := c.listServerMarkers()
	for _, name := range names {
		diskText, escaped, _ := strings.Cut(strings.TrimPrefix(name, serverMarkerPrefix), "-")
		address, err := url.QueryUnescape(escaped)
		if err != nil {
			address = escaped // The name was truncated.
		}
		if disk, err := strconv.ParseUint(diskText, 16, 64); err == nil {
			unlisted = append(unlisted, &protocol.ListedServer{Address: address, Disk: disk})
		}
	}
	content, err := c.getServerListFile().read()
	if list = new(protocol.ServerList); decodeFrame(content, list) == 0 {
		list = nil
	}
	return list, unlisted, errors.Join(listErr, err)
}
