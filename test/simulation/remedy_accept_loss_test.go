package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

var _ = register(&remedies, remedy{name: "accept the loss", pattern: regexp.MustCompile(`smalti admin accept-loss ?(\d*)`), priority: 50, apply: acceptLoss})

// acceptLoss first repeats the application's deletes, so the waiver must undo none.
func acceptLoss(s *simulation, matches [][]string) error {
	if !s.round.appliedRemedies["declare the loss"] {
		return errNotApplicable
	}
	plan, err := callMetadata(s, protocol.AcceptLoss, new(protocol.AcceptLossRequest)) // The command without arguments.
	volumes := map[string]bool{}
	for _, waiting := range plan.GetVolumes() {
		volumes[fmt.Sprint(waiting.Volume)] = true
	}
	for _, match := range matches {
		volumes[match[1]] = true
	}
	if delete(volumes, ""); len(volumes) == 0 {
		return cmp.Or(err, errNotApplicable)
	}
	files := filterElements(s.files, func(f *file) bool { return f.isImported || volumes[fmt.Sprint(f.volume)] })
	if err := errors.Join(err, s.visitFiles(files, s.repeatDelete)); err != nil {
		return err
	}
	s.waivePromises(files)
	s.waiveIndexDeletes(volumes)
	return s.runAdmin(time.Minute, "accept-loss %s --yes", strings.Join(slices.Sorted(maps.Keys(volumes)), " "))
}

// repeatDelete is "smalti rm". In a volume with one replica it takes effect, but fails.
func (s *simulation) repeatDelete(f *file) error {
	if !f.isDeleted || !s.round.mayHaveLostRequests() {
		return nil
	}
	a := s.deleteFile(f, goClientRoute)
	if strings.Contains(a.errorText, scheduler.ErrNoTarget.Error()) { // The record of the delete needs three servers, so the lost ones come first.
		return errNotApplicable
	}
	if !a.isSuccess() && !a.reportsAbsence() && !strings.Contains(a.errorText, "the file is deleted") {
		return fmt.Errorf("the repeated delete has no effect: %v", a)
	}
	return nil
}

func (s *simulation) waivePromises(files []*file) {
	if !s.round.mayHaveLostRequests() {
		return
	}
	for _, f := range files {
		f.savedContent = nil
		for _, c := range f.contents {
			c.openUploadCount++
		}
	}
}
