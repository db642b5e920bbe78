package simulation

import (
	"bytes"
	"errors"
	"os"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// The fault damages any file: a log, a snapshot, an index, a catalog or a disk's identity.
var _ = register(&faults, fault{name: "damaged file", severity: destructive, roles: storageRoles, inject: func(s *simulation, target *machine) bool {
	defer s.cutPower(target)()
	device := drawElement(s, target.disks).device
	names, _ := device.ReadDir("/data") // A new disk has no directory.
	if len(names) == 0 {
		return false
	}
	path := "/data/" + drawElement(s, names)
	data, err := vfs.ReadFile(device, path)
	usedLength := len(bytes.TrimRight(data, "\x00"))
	if err != nil || usedLength == 0 {
		return false
	}
	s.corruptFile(device, path, int64(s.random.IntN(usedLength)))
	return true
}})

func (s *simulation) corruptFile(device *vfs.Memory, path string, offset int64) {
	s.logf("corrupting %s at %d", path, offset)
	handle, err := device.OpenFile(path, os.O_RDWR)
	require.NoError(s.t, err)
	size, err := handle.Size()
	require.NoError(s.t, err)
	damage := []byte("corruption")
	_, err = handle.WriteAt(damage[:min(int64(len(damage)), size-offset)], offset) // A full disk cannot extend the file.
	require.NoError(s.t, errors.Join(err, handle.Sync(), handle.Close()))
}
