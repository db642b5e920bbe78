package main

import (
	"context"
	"log/slog"
	"net/http"
	_ "net/http/pprof" // serves profiles on the node's port
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// nodeCommand runs a key-value store on the log, with the log's default settings.
type nodeCommand struct {
	Directory string   `arg:""`
	Index     int      `arg:""`
	Addresses []string `arg:""`
}

func (c *nodeCommand) Run(ctx context.Context) error {
	config := newLogConfig(c.Directory, c.Addresses, c.Index)
	config.FS, config.Logger, config.Peers = newSlowDisk(), slog.Default(), rpc.NewPool(rpc.Dialer{})
	config.RPC = rpc.NewServer(config.ClusterID, func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil })
	store := &store{table: newTable()}
	log, err := replog.Open(config, store)
	if err != nil {
		return err
	}
	for class, procedure := range putProcedures {
		procedure.HandleInline(config.RPC, func(request *rpc.Bytes, responder rpc.Responder[rpc.Bytes]) {
			log.StartProposal(replog.Proposal{Command: *request, Class: class}, func(result replog.Result, err error) {
				var reply rpc.Bytes
				if previous, isOrdered := result.Value.(uint64); isOrdered {
					reply = byteOrder.AppendUint64(nil, previous)
				}
				responder.Reply(&reply, err)
			})
		})
	}
	getProcedure.Handle(config.RPC, func(ctx context.Context, request *rpc.Bytes) (*rpc.Bytes, error) {
		key := byteOrder.Uint64(*request)
		round, err := log.Read(ctx)
		if err == nil {
			err = log.WaitSlots(ctx, round.ListConflictSlots(key))
		}
		reply := rpc.Bytes(byteOrder.AppendUint64(nil, store.getVersion(key)))
		return &reply, err
	})
	http.Handle(rpc.Path, config.RPC)
	server := &http.Server{Addr: c.Addresses[c.Index], ReadHeaderTimeout: time.Minute}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(server.ListenAndServe)
	group.Go(func() error {
		defer server.Close()
		return log.Run(ctx)
	})
	return group.Wait()
}

// slowSyncDelay is added to each sync from SIGUSR1 until SIGUSR2.
const slowSyncDelay = 200 * time.Millisecond

type slowDisk struct {
	vfs.OS
	isSlow atomic.Bool
}

func newSlowDisk() *slowDisk {
	disk, signals := &slowDisk{}, make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	go func() {
		for received := range signals {
			disk.isSlow.Store(received == syscall.SIGUSR1)
		}
	}()
	return disk
}

func (d *slowDisk) OpenFile(name string, flags int) (vfs.File, error) {
	file, err := d.OS.OpenFile(name, flags)
	return slowFile{file, d}, err
}

type slowFile struct {
	vfs.File
	disk *slowDisk
}

func (f slowFile) Sync() error {
	if f.disk.isSlow.Load() {
		time.Sleep(slowSyncDelay)
	}
	return f.File.Sync()
}
