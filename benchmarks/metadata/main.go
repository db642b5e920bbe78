// Command metadata finds the highest rates that running metadata nodes sustain.
// It stands in for volume servers and uploaders, and moves no content. Unlike
// TestSaturation in test/metadatascale, it can run on many hosts at once.
//
// It registers servers that do not exist and commits files that nobody stores,
// so point it only at a cluster that is deleted afterwards.
package main

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/test/metadataload"
)

var (
	addresses     = flag.String("metadata", "", "host:port of each metadata node, separated by commas")
	clusterID     = flag.String("cluster-id", "", "id of the cluster")
	hostDirectory = flag.String("credentials", "", "directory with the ca.crt, node.crt and node.key of a volume server")
	serverCount   = flag.Int("servers", 600, "simulated volume servers, each with its own connections")
	syncs         = flag.Bool("sync", false, "keep one Sync call of each server in flight, as under an unlimited rate of reads")
	uploaderCount = flag.Int("uploaders", 256, "closed loops of an assign call and a commit call")
	idsPerCall    = flag.Uint("ids-per-call", 1, "ids in each assign call and in its commit call")
	warmup        = flag.Duration("warmup", 5*time.Second, "load before the measurement")
	duration      = flag.Duration("duration", 10*time.Second, "length of the measurement")
)

const (
	callTimeout = time.Second
	retryDelay  = 50 * time.Millisecond
	// uploadGroupCount spreads the uploaders over the nodes, since a group prefers one.
	uploadGroupCount = 20
	gcPercent        = 800
)

func main() {
	flag.Parse()
	debug.SetGCPercent(gcPercent)
	dialer, err := newDialer()
	if err != nil {
		log.Fatal(err)
	}
	members := strings.Split(*addresses, ",")
	ctx, cancel := context.WithTimeout(context.Background(), *warmup+*duration)
	defer cancel()
	measurementStart := time.Now().Add(*warmup)
	var uploads, syncCalls metadataload.Latencies
	var fileCount atomic.Int64
	var loops sync.WaitGroup
	// The load rises during the first half of the warmup.
	startLoop := func(index, count int, loop func()) {
		loops.Go(func() {
			time.Sleep(*warmup / 2 * time.Duration(index) / time.Duration(count))
			loop()
		})
	}
	for index := range *serverCount {
		startLoop(index, *serverCount, func() { runServer(ctx, rpc.NewGroup(rpc.NewPool(dialer), members), &syncCalls) })
	}
	var groups []*rpc.Group
	for range uploadGroupCount {
		groups = append(groups, rpc.NewGroup(rpc.NewPool(dialer), members))
	}
	for index := range *uploaderCount {
		startLoop(index, *uploaderCount, func() {
			repeatCall(ctx, &uploads, func(ctx context.Context) error {
				return assignAndCommit(ctx, groups[index%len(groups)], measurementStart, &fileCount)
			})
		})
	}
	loops.Wait()
	fmt.Printf("uploads: %.0f/s, %v\n", float64(fileCount.Load())/duration.Seconds(), uploads.GetDistribution(measurementStart, time.Now()))
	measuredSyncs := syncCalls.GetDistribution(measurementStart, time.Now())
	fmt.Printf("syncs: %.0f/s, %v\n", float64(len(measuredSyncs)-measuredSyncs.CountFailures())/duration.Seconds(), measuredSyncs)
}

func newDialer() (rpc.Dialer, error) {
	dialer := rpc.Dialer{ClusterID: *clusterID}
	if *hostDirectory == "" {
		return dialer, nil
	}
	authorities, err := auth.ReadCertificatePool(filepath.Join(*hostDirectory, "ca.crt"))
	if err != nil {
		return dialer, err
	}
	certificate, err := tls.LoadX509KeyPair(filepath.Join(*hostDirectory, "node.crt"), filepath.Join(*hostDirectory, "node.key"))
	dialer.TLS = &tls.Config{RootCAs: authorities, Certificates: []tls.Certificate{certificate}}
	return dialer, err
}

// runServer registers a server without replicas, and keeps it reachable until ctx ends.
func runServer(ctx context.Context, group *rpc.Group, syncCalls *metadataload.Latencies) {
	request := metadataload.NewRegistration(rand.Uint64())
	registered, err := protocol.Register.CallAny(ctx, group, request)
	for ; err != nil; registered, err = protocol.Register.CallAny(ctx, group, request) {
		if !async.Sleep(ctx, retryDelay) {
			log.Fatalf("register a server: %v", err)
		}
	}
	var cursor atomic.Uint64
	cursor.Store(registered.Registration)
	var loop sync.WaitGroup
	defer loop.Wait()
	if *syncs {
		loop.Go(func() {
			repeatCall(ctx, syncCalls, func(ctx context.Context) error {
				response, err := protocol.Sync.CallAny(ctx, group, &protocol.SyncRequest{Server: registered.Server, Cursor: cursor.Load()})
				cursor.Store(max(cursor.Load(), response.GetCursor()))
				return err
			})
		})
	}
	for sequence := uint64(1); async.Sleep(ctx, metaclient.DrawHeartbeatInterval(false)); sequence++ {
		// A failed heartbeat is replaced by the next.
		response, _ := protocol.Heartbeat.CallAny(ctx, group, &protocol.HeartbeatRequest{
			Server: registered.Server, Registration: registered.Registration, Sequence: sequence, Disks: request.Disks, Cursor: cursor.Load(),
		})
		cursor.Store(max(cursor.Load(), response.GetChanges().GetCursor()))
	}
}

// assignAndCommit adds the files that it commits after measurementStart to fileCount.
func assignAndCommit(ctx context.Context, group *rpc.Group, measurementStart time.Time, fileCount *atomic.Int64) error {
	assigned, err := protocol.Assign.CallAny(ctx, group, &protocol.AssignRequest{IdCount: uint32(*idsPerCall)})
	if err != nil {
		return err
	}
	commit := metadataload.NewCommit(assigned)
	committed, err := protocol.Commit.CallAny(ctx, group, commit)
	if err := metadataload.CheckCommit(commit, committed); err != nil {
		log.Fatal(err)
	}
	if err == nil && time.Now().After(measurementStart) {
		fileCount.Add(int64(len(commit.Files)))
	}
	return err
}

// repeatCall records each call that ends before ctx does.
func repeatCall(ctx context.Context, latencies *metadataload.Latencies, call func(context.Context) error) {
	for ctx.Err() == nil {
		start := time.Now()
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		err := call(callCtx)
		cancel()
		if ctx.Err() == nil {
			latencies.Record(start, err)
		}
		if err != nil {
			async.Sleep(ctx, retryDelay)
		}
	}
}
