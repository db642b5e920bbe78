package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/statuspage"
	"github.com/mosaic-lens/smalti/internal/net/dial"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/config"
)

const overviewTimeout = 3 * time.Second

// StatusCommand is "smalti status".
type StatusCommand struct {
	Check bool `env:"-" help:"Exit with 1 unless uploads work, every file has three copies, and nothing else is wrong."`
	JSON  bool `help:"Print JSON."`
	config.Connection
}

// Help returns the details for --help.
func (*StatusCommand) Help() string {
	return `It works without a majority, and then shows what a node last knew.

Examples:

    smalti status
    until smalti status --check > /dev/null; do sleep 1; done`
}

// Run prints the overview.
func (c *StatusCommand) Run(ctx context.Context) error {
	s, err := openSession(ctx, &c.Connection)
	if err != nil {
		return err
	}
	defer s.pool.Close()
	overview, err := s.fetchOverview(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(overview)
	} else {
		err = printOverview(overview)
	}
	if err == nil && c.Check && len(overview.Problems) > 0 {
		return errors.New(quoteMessage(overview.Problems[0]))
	}
	return err
}

var errStaleOverview = rpc.Errorf(rpc.Unavailable, "the node's view is not current")

// fetchOverview returns the view of a ready node or, if there is none, of the first that answers.
func (s *session) fetchOverview(ctx context.Context) (*statuspage.Overview, error) {
	scheme := "http://"
	if s.dialer.TLS != nil {
		scheme = "https://"
	}
	transport := &http.Transport{TLSClientConfig: s.dialer.TLS, DialContext: (&net.Dialer{Control: dial.MarkSocket}).DialContext}
	httpClient := &http.Client{Timeout: overviewTimeout, Transport: transport}
	var best *statuspage.Overview
	err := s.tryNodes(ctx, func(ctx context.Context, address string) error {
		overview := new(statuspage.Overview)
		if err := statuspage.FetchJSON(ctx, httpClient, scheme+address+statuspage.OverviewPath, s.dialer.Token, overview); err != nil {
			return err
		}
		if !overview.IsCurrent {
			best = cmp.Or(best, overview)
			return errStaleOverview
		}
		best = overview
		return nil
	})
	if best == nil {
		return nil, err
	}
	return best, nil
}

func printOverview(overview *statuspage.Overview) error {
	health := "healthy"
	if len(overview.Problems) > 0 {
		health = "NOT HEALTHY"
	}
	fmt.Printf("Cluster %s is %s, as seen from %s\n", quoteText(overview.ClusterID), health, overview.Address)
	causes := slices.Clone(overview.Problems)
	for _, question := range overview.ListQuestions() {
		fmt.Printf("%-8s %s\n", question.Subject, quoteMessage(cmp.Or(question.Summary, "not reported by this node's release")))
		causes = slices.DeleteFunc(causes, func(problem string) bool { return problem == question.String() })
	}
	for _, cause := range causes {
		fmt.Println("  !", quoteMessage(cause))
	}
	for _, warning := range overview.Warnings {
		fmt.Printf("%-8s %s\n", "Warning", quoteMessage(warning))
	}
	storage := overview.Storage.ClusterStatus
	fmt.Println()
	if !overview.IsCurrent {
		fmt.Println("These are the last values that the node knew.")
	}
	fmt.Printf("Files    %s in %s of replicas, of which %s is garbage\n",
		humanize.Comma(int64(storage.LiveFileCount)), humanize.IBytes(storage.StoredBytes), humanize.IBytes(storage.GarbageBytes))
	if storage.UncommittedBytes > 0 {
		fmt.Printf("         %s is left from failed uploads; see \"smalti ls --uncommitted\"\n", humanize.IBytes(storage.UncommittedBytes))
		fmt.Println("         Their ids can get 503 until \"smalti rm\" deletes them. First check that no application has them.")
	}
	fmt.Printf("Deletes  %s\n", quoteMessage(cmp.Or(overview.Deletes.Summary, "not reported by this node's release")))
	fmt.Printf("Volumes  %d writable, %d draining, %d sealed; failure domain: %s\n",
		storage.WritableVolumeCount, storage.DrainingVolumeCount, storage.SealedVolumeCount, storage.FailureDomain)
	printEncoding(storage.Encoding)
	fmt.Printf("Running  %d moves, %d compactions; %d copies to repair\n\n", storage.MoveCount, storage.CompactionCount, storage.MissingCopyCount+storage.UnavailableCopyCount)

	if err := printLargestCollections(storage.Collections); err != nil {
		return err
	}
	t := newTable("LANE", "METADATA NODE", "STATE", "APPLIED", "WAL", "VERSION")
	for _, node := range overview.Metadata {
		if report := node.Report; report == nil {
			t.addRow(node.Index, node.Address, "unreachable", "-", "-", "-")
		} else {
			t.addRow(node.Index, node.Address, describeNode(node), report.AppliedIndex, humanize.IBytes(uint64(report.WALBytes)), report.Version)
		}
	}
	if len(overview.Index) > 0 {
		t.addRow()
		t.addRow("LANE", "INDEX NODE", "STATE", "APPLIED", "VERSION")
	}
	for lane, node := range overview.Index {
		t.addRow(lane, node.Address, node.State, node.AppliedSequence, cmp.Or(node.Version, "-"))
	}
	t.addRow()
	t.addRow("ID", "VOLUME SERVER", "STATE", "RACK", "DISKS", "REPLICAS", "FREE", "CAPACITY")
	slices.SortStableFunc(storage.Servers, func(a, b *protocol.ServerStatus) int { return cmp.Compare(formatRack(a), formatRack(b)) })
	for _, server := range storage.Servers {
		var total protocol.DiskDetail
		diskCount := 0
		for _, disk := range server.Disks {
			total.ReplicaCount += disk.ReplicaCount
			if !disk.Missing {
				diskCount++
				total.FreeBytes += disk.FreeBytes
				total.CapacityBytes += disk.CapacityBytes
			}
		}
		state := cmp.Or(overview.ServerStates[server.Id], statuspage.AssessServer(server))
		t.addRow(server.Id, server.Location.GetAddress(), state.Summary, formatRack(server), diskCount,
			total.ReplicaCount, humanize.IBytes(total.FreeBytes), humanize.IBytes(total.CapacityBytes))
	}
	return t.Flush()
}

// formatRack returns ZONE/RACK, or RACK for a server without a zone.
func formatRack(server *protocol.ServerStatus) string {
	rack := cmp.Or(server.Rack, "-")
	if zone := server.Location.GetZone(); zone != "" {
		return zone + "/" + rack
	}
	return rack
}

func describeNode(node statuspage.MetadataNode) string {
	switch {
	case node.Report.NotReady != "":
		return "not ready"
	case node.Revoked:
		return "lane revoked"
	default:
		return "ready"
	}
}
