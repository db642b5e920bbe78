// Command metadata finds the highest rates that running metadata nodes sustain.
// It stands in for volume servers and uploaders, and moves no content.
//
// It registers servers that do not exist and commits files that nobody stores,
// so point it only at a cluster that is deleted afterwards.
package main

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/auth"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/replica"
	"github.com/mosaic-lens/smalti/internal/rpc"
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
	callTimeout   = time.Second
	retryDelay    = 50 * time.Millisecond
	diskSizeBytes = 1 << 50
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
	uploads, syncCalls := newRecorder(), newRecorder()
	var loops sync.WaitGroup
	// The load rises during the first half of the warmup.
	startLoop := func(index, count int, loop func()) {
		loops.Go(func() {
			time.Sleep(*warmup / 2 * time.Duration(index) / time.Duration(count))
			loop()
		})
	}
	for index := range *serverCount {
		startLoop(index, *serverCount, func() { runServer(ctx, rpc.NewGroup(rpc.NewPool(dialer), members), syncCalls) })
	}
	var groups []*rpc.Group
	for range uploadGroupCount {
		groups = append(groups, rpc.NewGroup(rpc.NewPool(dialer), members))
	}
	for index := range *uploaderCount {
		startLoop(index, *uploaderCount, func() {
			uploads.runLoop(ctx, func(ctx context.Context) (int, error) { return assignAndCommit(ctx, groups[index%len(groups)]) })
		})
	}
	loops.Wait()
	fmt.Printf("uploads: %v\nsyncs: %v\n", uploads, syncCalls)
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
func runServer(ctx context.Context, group *rpc.Group, syncCalls *recorder) {
	name := rand.Text()
	disks := []*protocol.DiskStatus{{Disk: binary.BigEndian.Uint64([]byte(name)), CapacityBytes: diskSizeBytes, FreeBytes: diskSizeBytes}}
	request := &protocol.RegisterRequest{
		Location: &protocol.Location{Address: name + ".invalid:9400"}, Host: name, ProcessId: []byte(name), Disks: disks,
	}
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
			syncCalls.runLoop(ctx, func(ctx context.Context) (int, error) {
				response, err := protocol.Sync.CallAny(ctx, group, &protocol.SyncRequest{Server: registered.Server, Cursor: cursor.Load()})
				cursor.Store(max(cursor.Load(), response.GetCursor()))
				return 1, err
			})
		})
	}
	for sequence := uint64(1); async.Sleep(ctx, replica.DrawHeartbeatInterval(false)); sequence++ {
		// A failed heartbeat is replaced by the next.
		response, _ := protocol.Heartbeat.CallAny(ctx, group, &protocol.HeartbeatRequest{
			Server: registered.Server, Registration: registered.Registration, Sequence: sequence, Disks: disks, Cursor: cursor.Load(),
		})
		cursor.Store(max(cursor.Load(), response.GetChanges().GetCursor()))
	}
}

func assignAndCommit(ctx context.Context, group *rpc.Group) (fileCount int, err error) {
	assigned, err := protocol.Assign.CallAny(ctx, group, &protocol.AssignRequest{IdCount: uint32(*idsPerCall)})
	if err != nil {
		return 0, err
	}
	commit := new(protocol.CommitRequest)
	for _, run := range assigned.Runs {
		for index := range run.Macs {
			commit.Files = append(commit.Files, protocol.PackFile(run.Volume, run.FirstKey+uint32(index)))
			commit.FirstHolders, commit.SecondHolders = append(commit.FirstHolders, 1), append(commit.SecondHolders, 2)
		}
	}
	committed, err := protocol.Commit.CallAny(ctx, group, commit)
	if slices.ContainsFunc(committed.GetStates(), func(state protocol.FileState) bool { return state != protocol.FileState_FILE_STATE_SAVED }) {
		log.Fatalf("commit of %x returned %v", commit.Files, committed.States)
	}
	return len(commit.Files), err
}

// recorder counts the operations that end during the measurement.
type recorder struct {
	start time.Time

	mutex                  sync.Mutex
	microseconds           *hdrhistogram.Histogram
	itemCount, failedCount int
}

func newRecorder() *recorder {
	return &recorder{start: time.Now().Add(*warmup), microseconds: hdrhistogram.New(1, 2*callTimeout.Microseconds(), 2)}
}

// runLoop repeats operation until ctx ends.
func (r *recorder) runLoop(ctx context.Context, operation func(context.Context) (itemCount int, err error)) {
	for ctx.Err() == nil {
		start := time.Now()
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		itemCount, err := operation(callCtx)
		cancel()
		if end := time.Now(); end.After(r.start) && ctx.Err() == nil {
			r.add(itemCount, end.Sub(start), err)
		}
		if err != nil {
			async.Sleep(ctx, retryDelay)
		}
	}
}

func (r *recorder) add(itemCount int, latency time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.failedCount++
		return
	}
	r.itemCount += itemCount
	_ = r.microseconds.RecordValue(min(latency, callTimeout).Microseconds()) // The value is in range.
}

func (r *recorder) String() string {
	return fmt.Sprintf("%.0f/s, %d calls failed, p50 %.1f ms, p99 %.1f ms", float64(r.itemCount)/duration.Seconds(), r.failedCount,
		float64(r.microseconds.ValueAtPercentile(50))/1000, float64(r.microseconds.ValueAtPercentile(99))/1000)
}
