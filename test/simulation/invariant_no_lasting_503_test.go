package simulation

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

var _ = register(&invariants, invariant{name: "No lasting 503", checkConverged: func(s *simulation) error {
	s.mayHaveLostCopies = s.mayHaveLostCopies || s.round.severity >= destructive
	if a := s.assignFile(drawElement(s, s.metadataAddresses)); !a.isSuccess() {
		return errors.New(a.String())
	}
	if a := s.uploadNewFile(); !a.isSuccess() {
		return errors.New(a.String())
	}
	return s.visitFiles(filterElements(s.files, func(f *file) bool { return f.verifiedRound != s.round }), func(f *file) error {
		for _, server := range drawSubset(s, s.listMachines(volumeRole), 2) {
			if a := s.readFile(f, server.address); !a.isSuccess() && !a.reportsAbsence() {
				s.resolveUndecidedFile(a)
				return errors.New(a.String())
			}
		}
		f.verifiedRound = s.round
		return nil
	})
}})

// undecidedText is in the refusal of a file whose content a rebuild could not prove.
const undecidedText = "a copy without proof"

// forgetVerifiedFiles makes the next check read every file again.
func (s *simulation) forgetVerifiedFiles() {
	for _, f := range s.files {
		f.verifiedRound = nil
	}
	for _, f := range s.collections.files {
		f.verifiedRound = nil
	}
}

// resolveUndecidedFile runs a command that the refusal of a file names, if the application does not need the file.
// Until disks lose data, only a file that two initial voters store may need a delete.
func (s *simulation) resolveUndecidedFile(refusal *answer) {
	f := refusal.file
	// A rebuild cannot tell which of competing contents was saved, if the outage preceded the commit mark.
	mayLackMark := f.savedRound == s.round && s.round.severity == disaster && strings.Contains(refusal.errorText, undecidedText) && s.hasDifferingCopies(f)
	if isNeeded := f.savedContent != nil && !f.mayBeDeleted && !mayLackMark; isNeeded || !strings.Contains(refusal.errorText, "smalti rm") {
		return
	}
	if s.mayHaveLostCopies || replicaset.HasUploadQuorum(s.countVotersWithCopy(f)) {
		s.monitor.addCount(fmt.Sprint("undecided ids after faults that are ", s.round.severity))
		s.deleteFile(f, gatewayAddress)
	} else if members, err := callMetadata(s, protocol.Members, new(protocol.Empty)); err == nil && version.Cluster(members.ClusterVersion) < version.Cluster4 {
		_ = s.runAdmin(10*time.Second, "finalize") // The next refusal repeats it.
	}
}

// countVotersWithCopy returns the number of initial voters, removed or not, whose disks have a content that was sent to f.
func (s *simulation) countVotersWithCopy(f *file) int {
	if len(f.contents) == 0 {
		return 0
	}
	copies, voters := s.scanDisks(), map[uint32]bool{}
	for _, c := range f.contents {
		for _, stored := range copies[c.serial] {
			var volume, replica uint32
			if _, err := fmt.Sscanf(stored.path, "/data/%d-%d.", &volume, &replica); err == nil && volume == f.volume && replicaset.IsInitial(replica) {
				voters[replica] = true
			}
		}
	}
	return len(voters)
}

// hasDifferingCopies reports whether the disks have two of the contents that were sent to f.
func (s *simulation) hasDifferingCopies(f *file) bool {
	copies := s.scanDisks()
	return len(filterElements(f.contents, func(c *content) bool { return len(copies[c.serial]) > 0 })) > 1
}
