// Package metadataload has what a load on the metadata nodes needs in place of volume servers.
// test/metadatascale runs such a load on one machine, and benchmarks/metadata against a running cluster.
package metadataload

import (
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

const diskSizeBytes = 1 << 50

// NewRegistration describes a new process of a server that has one half-empty disk.
func NewRegistration(disk uint64) *protocol.RegisterRequest {
	return &protocol.RegisterRequest{
		// The .invalid domain never resolves, and metadata nodes do not dial volume servers.
		Location:  &protocol.Location{Address: fmt.Sprintf("volume-%d.invalid:9400", disk)},
		ProcessId: []byte(rand.Text()),
		Disks:     []*protocol.DiskStatus{{Disk: disk, CapacityBytes: diskSizeBytes, FreeBytes: diskSizeBytes / 2}},

		MaxClusterVersion: uint32(version.MaxCluster),
	}
}

// NewCommit returns the commit of every id of response.
func NewCommit(response *protocol.AssignResponse) *protocol.CommitRequest {
	commit := new(protocol.CommitRequest)
	for _, run := range response.Runs {
		for index := range run.Macs {
			commit.Files = append(commit.Files, protocol.PackFile(run.Volume, run.FirstKey+uint32(index)))
			commit.FirstHolders, commit.SecondHolders = append(commit.FirstHolders, 1), append(commit.SecondHolders, 2)
		}
	}
	return commit
}

// CheckCommit fails if response, which may be nil, reports a file of commit as not saved.
func CheckCommit(commit *protocol.CommitRequest, response *protocol.CommitResponse) error {
	if slices.ContainsFunc(response.GetStates(), func(state protocol.FileState) bool { return state != protocol.FileState_FILE_STATE_SAVED }) {
		return fmt.Errorf("commit of %x returned %v", commit.Files, response.States)
	}
	return nil
}
