package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

type finishImportCommand struct {
	Yes  bool `env:"-" help:"Finish although reserved ids are not switched. Without it, the command lists them and changes nothing."`
	Undo bool `env:"-" help:"Reopen the import. It is suspended until \"admin accept-loss --imports\", since an importer may bring back files whose delete got 404."`
}

func (*finishImportCommand) Help() string {
	return `Until then, a read in a reserved volume that is neither forwarded nor switched gets 503, and a delete is recorded or gets 503.
Afterwards both get 404, and "smalti import" is refused.`
}

func (c *finishImportCommand) Run(ctx context.Context, s *adminSession) error {
	if !c.Undo && !c.Yes {
		listing, err := listImports(ctx, s.session)
		if err != nil {
			return err
		}
		if err := checkReservedIDsSwitched(listing); err != nil {
			return MarkUsageError(err)
		}
	}
	return s.configureImports(ctx, &protocol.ConfigureImportsRequest{IsFinished: new(!c.Undo)})
}

// checkReservedIDsSwitched returns an error that lists the ids which a finish would make answer 404, or nil without any.
func checkReservedIDsSwitched(listing *protocol.ListImportsResponse) error {
	var begun, untouched []volumeRange
	nextID := listing.Settings.GetFirstReserved()
	for _, summary := range listing.Imports {
		untouched, nextID = appendVolumeIDs(untouched, nextID, summary.Volume), summary.Volume+1
		if !summary.IsSwitched {
			begun = appendVolumeIDs(begun, summary.Volume, nextID)
		}
	}
	untouched = appendVolumeIDs(untouched, nextID, listing.Settings.GetEndReserved())
	if len(begun)+len(untouched) == 0 || listing.Settings.GetIsFinished() {
		return nil
	}
	return fmt.Errorf("the files of these reserved volume ids would get 404:\n  import begun, but not switched: %s\n  import not begun: %s\n"+
		"If SeaweedFS has no file there that you need, repeat the command with --yes", formatVolumeRanges(begun), formatVolumeRanges(untouched))
}

// appendVolumeIDs adds the ids from first up to, and not including, end. They must follow those of ranges.
func appendVolumeIDs(ranges []volumeRange, first, end uint32) []volumeRange {
	switch {
	case first >= end:
	case len(ranges) > 0 && ranges[len(ranges)-1].last+1 == first:
		ranges[len(ranges)-1].last = end - 1
	default:
		ranges = append(ranges, volumeRange{first, end - 1})
	}
	return ranges
}

// formatVolumeRanges uses the syntax of "import --volumes".
func formatVolumeRanges(ranges []volumeRange) string {
	texts := make([]string, len(ranges))
	for index, r := range ranges {
		if texts[index] = fmt.Sprint(r.first); r.last > r.first {
			texts[index] += fmt.Sprint("-", r.last)
		}
	}
	return cmp.Or(strings.Join(texts, ","), "none")
}
