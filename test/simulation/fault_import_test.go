package simulation

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/command/cli"
)

const maxOldVolumeCount = 3

// Each injection changes the old volumes, and runs an importer, which it may interrupt. Importers may overlap.
var _ = register(&faults, fault{name: "import", severity: transient, needsDeterminism: true, inject: injectImport})

func injectImport(s *simulation, _ *machine) bool {
	if s.old == nil && s.runAdmin(10*time.Second, "reserve %d", endReservedVolume) != nil {
		return false
	}
	if s.old == nil { // Another injection may have started it meanwhile.
		s.startOldCluster()
		for range 1 + s.random.IntN(maxOldVolumeCount) {
			s.addOldVolume()
		}
		if !s.drawOneIn(3) && s.runAdmin(10*time.Second, "forward %s", oldClusterAddress) == nil && !s.old.mayStopForwarding {
			s.requireSyncedSetting(oldClusterAddress)
		}
	}
	if len(s.old.volumes) < maxOldVolumeCount && s.drawOneIn(3) {
		s.addOldVolume()
	}
	if volume := drawElement(s, s.old.volumes); !volume.isReadOnly {
		for range 1 + s.random.IntN(20) {
			s.addOldFile(volume)
		}
		s.deleteAtSource(volume)
		if s.drawOneIn(3) {
			volume.markReadOnly()
		}
	}
	return s.runImporter(drawElement(s, []time.Duration{s.drawDuration(200 * time.Millisecond), 20 * time.Second, 20 * time.Second}), "") == nil
}

func (v *oldVolume) markReadOnly() {
	if !v.isReadOnly {
		for _, replica := range v.replicas {
			replica.MarkReadOnly()
		}
		v.isReadOnly = true
	}
}

func (s *simulation) runImporter(timeout time.Duration, liveIDsPath string) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	command := cli.ImportCommand{Directories: []string{s.old.directory}, LiveIDs: liveIDsPath}
	command.Metadata, command.LocalAddress = s.metadataAddresses, s.application.endpoint
	var err error
	s.logf("smalti import")
	s.runUnlocked(func() { err = command.Run(ctx) })
	s.logf("smalti import returned %s", strings.ReplaceAll(fmt.Sprint(err), s.old.directory, ""))
	s.monitor.emitEvent(commandReturned, nil)
	return err
}

// After the faults, the operator ends the migration.
var _ = register(&invariants, invariant{name: "Imported", checkConverged: func(s *simulation) error {
	if s.old == nil {
		return nil
	}
	listing, err := callMetadata(s, protocol.ListImports, new(protocol.ListImportsRequest))
	if err != nil || countCutovers(listing) == len(s.old.volumes) {
		return err
	}
	for _, volume := range s.old.volumes {
		volume.markReadOnly()
	}
	if err = s.runImporter(20*time.Second, ""); strings.Contains(fmt.Sprint(err), "files were refused") {
		err = s.runImporter(20*time.Second, s.writeLiveIDs())
	}
	return errors.Join(errors.New("a volume is not cut over"), err)
}})

// writeLiveIDs writes the list that decides the conflicts between old replicas.
func (s *simulation) writeLiveIDs() (path string) {
	var ids []string
	for _, f := range s.old.storedFiles {
		ids = append(ids, f.id+"\n")
	}
	for _, volume := range s.old.volumes { // A list without any id of a volume decides nothing in it.
		ids = append(ids, fileid.Needle{Volume: volume.replicas[0].ID, Key: uint64(volume.fileCount) + 1, Cookie: 1}.String()+"\n")
	}
	slices.Sort(ids)
	require.NoError(s.t, os.WriteFile("live-ids.txt", []byte(strings.Join(ids, "")), 0o600))
	return "live-ids.txt"
}
