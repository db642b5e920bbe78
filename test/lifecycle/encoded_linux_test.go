package lifecycle

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	// encodingServerCount is the smallest cluster that encodes, with RS(4,2).
	encodingServerCount = 7
	encodingTimeout     = 4 * time.Minute
)

func (f *fixture) describeVolume(volume string) *protocol.VolumeDetail {
	listing := new(protocol.ListVolumeDetailsResponse)
	require.NoError(f.t, protojson.Unmarshal(f.RunCommand("admin", "volumes", volume, "--json"), listing))
	require.Len(f.t, listing.Volumes, 1)
	return listing.Volumes[0]
}

func isFullyEncoded(volume *protocol.VolumeDetail) bool {
	stripe := volume.Stripe
	return stripe != nil && len(stripe.Shards) == int(stripe.DataCount+stripe.ParityCount) && volume.TolerableFailureCount == int32(stripe.ParityCount) &&
		len(volume.Replicas) == 3 && !slices.ContainsFunc(volume.Replicas, func(replica *protocol.ReplicaDetail) bool { return !replica.IsIndex || !replica.Available })
}

func (f *fixture) waitForVolume(volume, description string, condition func(*protocol.VolumeDetail) bool) (detail *protocol.VolumeDetail) {
	f.t.Helper()
	cluster.WaitUntil(f.t, encodingTimeout, fmt.Sprint("volume ", volume, " ", description), func() bool {
		detail = f.describeVolume(volume)
		return condition(detail)
	})
	return detail
}

// chooseAbsentServer prefers a server that has both a replica and a data shard.
func (f *fixture) chooseAbsentServer(volume *protocol.VolumeDetail) *cluster.Node {
	for _, shard := range volume.Stripe.GetShards() {
		if slices.ContainsFunc(volume.Replicas, func(replica *protocol.ReplicaDetail) bool { return replica.Address == shard.Address }) {
			return f.FindNode(shard.Address)
		}
	}
	return f.FindNode(volume.Replicas[0].Address)
}

// readThrough follows redirects from server, and repeats a 503 or a connection error for up to 10 s.
func readThrough(server *cluster.Node, next file, isLive bool) error {
	expectedStatus := http.StatusNotFound
	if isLive {
		expectedStatus = http.StatusOK
	}
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		status, body := cluster.SendRequest(http.MethodGet, server.URL("/"+next.id), nil, "")
		if status == expectedStatus && (!isLive || body == string(next.makeContent())) {
			return nil
		}
		if status != 0 && status != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return fmt.Errorf("%s answered %d with %d bytes for %s, expected %d: %.200q", server.Name(), status, len(body), next.id, expectedStatus, body)
		}
	}
}

func TestEncodedVolumeNeedsNoOperatorAfterAPowerLossWithNodesDown(t *testing.T) {
	if !isFullSize() {
		t.Skip(`run "make test-lifecycle"`)
	}
	for name, isReached := range map[string]func(*protocol.VolumeDetail) bool{
		"the encoding runs":       func(volume *protocol.VolumeDetail) bool { return volume.IsBeingEncoded || volume.Stripe != nil },
		"the stripe is active":    func(volume *protocol.VolumeDetail) bool { return volume.Stripe != nil },
		"no full replica remains": isFullyEncoded,
		"an index replica is added": func(volume *protocol.VolumeDetail) bool {
			return slices.ContainsFunc(volume.Replicas, (*protocol.ReplicaDetail).GetIsIndex)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, cluster.Options{MetadataNodeCount: 5, VolumeServerCount: encodingServerCount, ExtraArguments: []string{"--encode-after=1s"}})
			cutPower := f.preparePowerLoss()
			f.RunCommand("admin", "pause", "encoding")
			live, deleted := f.deletePercent(f.upload(400, 50_000), 20)
			groups := groupByVolume(live, deleted)
			for volume := range groups {
				f.RunCommand("admin", "seal", volume, "--immediate")
			}
			slices.SortStableFunc(live, func(a, b file) int {
				return cmp.Or(len(groups[b.getVolume()].live)-len(groups[a.getVolume()].live), strings.Compare(a.getVolume(), b.getVolume()))
			})
			f.RunCommand("admin", "resume", "encoding")
			var absent *cluster.Node
			interrupted := f.uploadDuring(func() {
				absent = f.chooseAbsentServer(f.waitForVolume(live[0].getVolume(), "is in the state of the test", isReached))
				f.delete(live[1:3])
				cutPower()
			})
			deleted = append(deleted, live[1:3]...)
			live = slices.Concat(live[:1], live[3:], interrupted)

			running := slices.DeleteFunc(slices.Clone(f.VolumeServers), func(server *cluster.Node) bool { return server == absent })
			cluster.Restart(slices.Concat(f.MetadataNodes[:3], running)...)
			requireAllFiles := func() {
				for _, server := range running {
					require.NoError(t, runConcurrently(live, func(next file) error { return readThrough(server, next, true) }))
					require.NoError(t, runConcurrently(deleted, func(next file) error { return readThrough(server, next, false) }))
				}
			}
			requireAllFiles()
			f.delete(live[:1])
			live, deleted = append(live[1:], f.upload(50, 1000)...), append(deleted, live[0])
			requireAllFiles()
			require.Contains(t, string(f.RunCommand("admin", "accept-loss")), "No volume waits.")
		})
	}
}
