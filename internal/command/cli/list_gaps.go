package cli

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// listGaps is the set of reasons why the output of ls may lack files, or have deleted ones.
type listGaps map[string]bool

// confirmationTimeout covers several heartbeats, with which new replicas confirm a volume that precedes a restart of the metadata majority.
const confirmationTimeout = 5 * time.Second

// fetchPage repeats the call for up to confirmationTimeout while its page awaits a confirmation, unless the list already has a gap.
func (g listGaps) fetchPage(ctx context.Context, s *session, procedure listProcedure, request *protocol.ListFilesRequest) (*protocol.ListFilesResponse, error) {
	for deadline := time.Now().Add(confirmationTimeout); ; {
		page, err := callProcedure(ctx, s, procedure, request)
		if err != nil || !page.AwaitsConfirmation || len(g) > 0 || time.Now().After(deadline) || !async.Sleep(ctx, async.TickInterval) {
			return page, err
		}
	}
}

// addReason prints reason to standard error, once.
func (g listGaps) addReason(reason string) {
	if !g[reason] {
		g[reason] = true
		fmt.Fprintln(os.Stderr, reason)
	}
}

func (g listGaps) addUnswitchedVolumes(settings *protocol.ImportSettings, imports []*protocol.ImportSummary) {
	isUnswitched := func(summary *protocol.ImportSummary) bool { return !summary.IsSwitched }
	if len(settings.GetOldMasters()) > 0 {
		g.addReason("Requests are forwarded to SeaweedFS, so the list lacks the files of the volumes that are not switched yet.")
	} else if !settings.GetIsFinished() && slices.ContainsFunc(imports, isUnswitched) {
		g.addReason(`The list lacks the files of the imported volumes that are not switched yet; see "smalti admin imports".`)
	}
}

func (g listGaps) addPage(page *protocol.ListFilesResponse) {
	if page.MayLackVolumes {
		g.addReason(`Absent disks may have volumes that the metadata lacks, or a restore has not finished; see "smalti status". ` +
			`If that is healthy, a rebuild or a restart without some disk has skipped volume ids; "smalti admin recover --declare-loss" gives them up.`)
	}
	for _, volume := range page.UncertainVolumes {
		g.addReason(fmt.Sprintf(`Too few replicas of volume %d have confirmed its files; see "smalti status".`, volume))
	}
	for _, volume := range page.UndecidedVolumes {
		g.addReason(fmt.Sprintf(`The rebuilt volume %d has listed files that get 503, and may be failed uploads; see "smalti ls --without-holder".`, volume))
	}
	for _, id := range page.DisputedIds {
		g.addReason(fmt.Sprintf(`The listed file %s is disputed: a diverged history has deleted it. Delete it with "smalti rm", or keep it with "smalti admin accept-loss".`, id))
	}
	for _, address := range page.AbsentServers {
		g.addReason(fmt.Sprintf("The volume server %s does not answer, so the list may lack its files.", quoteText(address)))
	}
}
