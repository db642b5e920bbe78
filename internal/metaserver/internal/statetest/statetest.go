// Package statetest builds metadata commands for the tests of metaserver's packages.
package statetest

import (
	"fmt"

	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/protocol"
)

// NewRegistration returns the registration of a server whose one disk has the server's id.
func NewRegistration(server uint32, processID string) *metadata.RegisterServer {
	return &metadata.RegisterServer{Request: &protocol.RegisterRequest{
		Location:  &protocol.Location{Address: fmt.Sprint("server-", server)},
		Host:      "host",
		ProcessId: []byte(processID),
		Disks:     []*protocol.DiskStatus{{Disk: uint64(server), CapacityBytes: 1 << 60}},
	}}
}

// NewPlacement returns the disk of a server from NewRegistration.
func NewPlacement(server uint32) *metadata.Placement {
	return &metadata.Placement{Server: server, Disk: uint64(server)}
}

// NewCreation returns the creation of volume id on servers.
func NewCreation(id uint32, sizeLimitBytes uint64, servers ...uint32) *metadata.CreateVolumes {
	volume := &metadata.NewVolume{Secret: make([]byte, fileid.SecretSize), SizeLimitBytes: sizeLimitBytes}
	for _, server := range servers {
		volume.Replicas = append(volume.Replicas, NewPlacement(server))
	}
	return &metadata.CreateVolumes{ExpectedNextVolume: id, Volumes: []*metadata.NewVolume{volume}}
}

// NewChange returns a command with one change.
func NewChange(change *metadata.VolumeChange) *metadata.ChangeVolumes {
	return &metadata.ChangeVolumes{Changes: []*metadata.VolumeChange{change}}
}
