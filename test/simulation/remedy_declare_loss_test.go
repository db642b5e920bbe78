package simulation

import (
	"regexp"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
)

// A waiver is refused without it. Afterwards the lost disks may turn up. They must then be refused.
var _ = register(&remedies, remedy{name: "declare the loss", pattern: regexp.MustCompile(`smalti admin (recover --declare-loss|accept-loss)`), priority: 40, apply: func(s *simulation, _ [][]string) error {
	if s.round.appliedRemedies["declare the loss"] || s.round.isRestoringIndex || !s.hasLostVolumeDisk() && !s.hasReservedIDs() && !s.hasUnrecordedVolume() {
		return errNotApplicable
	}
	volumes, err := s.listVolumes()
	if err != nil {
		return err
	}
	s.waivePromises(filterElements(s.files, func(f *file) bool { // An unknown volume then gets 404.
		return !slices.ContainsFunc(volumes, func(volume *protocol.VolumeDetail) bool { return volume.Id == f.volume })
	}))
	if err := s.runAdmin(time.Minute, "recover --declare-loss --yes%s", s.round.formatAbsentFlag()); err != nil {
		return err
	}
	s.startLostServers(s.drawOneIn(2))
	return nil
}})

// unknownIDReleaseTimeout exceeds the time in which the metadata nodes release skipped ids by themselves.
const unknownIDReleaseTimeout = 15 * time.Second

// A rebuild cannot tell that it has read every disk, so its runbook ends with this declaration. No promise is waived.
// From cluster version 5 on, the ids that a restart has skipped must be released without it once every disk is back.
var _ = register(&remedies, remedy{name: "give up the unknown ids", pattern: regexp.MustCompile(`Unknown volume ids get 503`), priority: 90, apply: func(s *simulation, _ [][]string) error {
	if s.round.isRestoringIndex || !s.round.mayBeRebuilt && !s.round.startsBelowVersion5 && !s.hasLostVolumeDisk() {
		return errNotApplicable
	}
	s.sleep(unknownIDReleaseTimeout)
	if listing, err := callMetadata(s, protocol.ListFiles, new(protocol.ListFilesRequest)); err != nil || !listing.MayLackVolumes || s.hasFencedDisk() {
		return errNotApplicable
	}
	return s.runAdmin(time.Minute, "recover --declare-loss --yes%s", s.round.formatAbsentFlag())
}})

var _ = register(&remedies, remedy{name: "empty the lost disks", pattern: regexp.MustCompile(`empty its directory`), priority: 60, apply: func(s *simulation, _ [][]string) error {
	if !s.round.appliedRemedies["declare the loss"] || s.round.appliedRemedies["empty the lost disks"] {
		return errNotApplicable
	}
	defer s.cutPower(s.round.lostServers...)()
	s.wipeDisks(s.round.lostServers...)
	return nil
}})

// hasLostVolumeDisk includes earlier rounds. A cluster with every disk needs a declaration only for an import, or an unrecorded volume.
func (s *simulation) hasLostVolumeDisk() bool {
	return len(s.round.lostServers) > 0 || slices.ContainsFunc(s.listMachines(volumeRole), func(m *machine) bool {
		return slices.ContainsFunc(m.disks, func(d *disk) bool { return d.wipeCount > 0 })
	})
}

// hasReservedIDs includes an "admin reserve" that took effect, but returned an error.
func (s *simulation) hasReservedIDs() bool {
	listing, _ := callMetadata(s, protocol.ListImports, new(protocol.ListImportsRequest))
	return s.old != nil || listing.GetSettings().GetEndReserved() != 0
}

// hasUnrecordedVolume reports whether the metadata was lost after an assign, and before any disk had learned of the id's volume.
// The disks then equal those of a cluster in which three further disks have that volume, so only a declaration can end its 503.
func (s *simulation) hasUnrecordedVolume() bool {
	volumes, err := s.listVolumes()
	unrecorded := filterElements(s.files, func(f *file) bool {
		return !f.isImported && f.savedRound == nil && !slices.ContainsFunc(volumes, func(volume *protocol.VolumeDetail) bool { return volume.Id == f.volume })
	})
	for _, d := range listDisks(s.listMachines(volumeRole)) {
		if opened, _, err := catalog.Open(diskguard.New(d.copyDevice(vfs.KeepUnsynced), "/data"), "/data"); err == nil {
			unrecorded = filterElements(unrecorded, func(f *file) bool { return !opened.HasVolume(f.volume) })
		}
	}
	return err == nil && len(unrecorded) > 0
}
