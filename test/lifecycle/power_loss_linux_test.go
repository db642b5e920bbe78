package lifecycle

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// preparePowerLoss is prepareCrashes for all nodes at once.
func (f *fixture) preparePowerLoss() (cutPower func()) {
	if !cluster.IsInNamespaces() {
		return func() { cluster.Kill(f.Nodes()...) }
	}
	cluster.Stop(f.Nodes()...)
	var disks []*cluster.Disk
	for _, node := range f.Nodes() {
		disks = append(disks, cluster.MountDisk(node, 1<<30))
	}
	cluster.Restart(f.Nodes()...)
	return func() { cluster.CutPower(disks...) }
}

// uploadDuring returns the files that a continuous load has saved until interrupt returns.
func (f *fixture) uploadDuring(interrupt func()) (files []file) {
	ctx, stopLoad := context.WithCancel(f.t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	load.Go(func() {
		for ctx.Err() == nil {
			next := file{seed: uint64(len(files)), size: 1000}
			if info, err := f.client.Upload(ctx, bytes.NewReader(next.makeContent()), client.Attributes{}); err == nil {
				next.id = info.ID
				files = append(files, next)
			}
		}
	})
	interrupt()
	return
}

// listHolders returns the servers with a replica of volume.
func (f *fixture) listHolders(volume string) []*cluster.Node {
	listing := string(f.RunCommand("admin", "volumes", volume))
	return slices.DeleteFunc(slices.Clone(f.VolumeServers), func(server *cluster.Node) bool { return !strings.Contains(listing, server.Address) })
}

// startMove returns the target of the move of volume that arguments start. The move lasts until the volume's assigned ids expire.
func (f *fixture) startMove(volume string, arguments ...string) (target *cluster.Node) {
	voters := f.listHolders(volume)
	f.RunCommand(append(arguments, "--no-wait")...)
	f.waitUntil("the move starts", func() bool {
		for _, holder := range f.listHolders(volume) {
			if !slices.Contains(voters, holder) {
				target = holder
			}
		}
		return target != nil
	})
	return target
}

func TestPowerLossNeedsNoOperatorWithTwoMetadataNodesAndOneServerDown(t *testing.T) {
	for name, prepare := range map[string]func(f *fixture, volume string, voters []*cluster.Node) (absent *cluster.Node){
		"no job runs": func(_ *fixture, _ string, voters []*cluster.Node) *cluster.Node { return voters[0] },
		"the target of a move is down": func(f *fixture, volume string, voters []*cluster.Node) *cluster.Node {
			return f.startMove(volume, "admin", "move", volume, voters[0].Address)
		},
		"the draining server is down": func(f *fixture, volume string, voters []*cluster.Node) *cluster.Node {
			f.startMove(volume, "admin", "drain", voters[0].Address)
			return voters[0]
		},
		"another server is down during a drain": func(f *fixture, volume string, voters []*cluster.Node) *cluster.Node {
			f.startMove(volume, "admin", "drain", voters[0].Address)
			return voters[1]
		},
		"the metadata was rebuilt": func(f *fixture, _ string, voters []*cluster.Node) *cluster.Node {
			cluster.Kill(f.MetadataNodes...)
			for _, node := range f.MetadataNodes {
				node.WipeDisk()
			}
			cluster.Launch(f.MetadataNodes...)
			f.waitUntil("the metadata is rebuilt", func() bool { return f.NewCommand("admin", "recover", "--yes").Run() == nil })
			cluster.WaitUntilReady(f.Nodes()...)
			return voters[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, cluster.Options{MetadataNodeCount: 5, VolumeServerCount: 5})
			cutPower := f.preparePowerLoss()
			live, deleted := f.deletePercent(f.upload(100, 1000), 20)
			volume := live[0].getVolume()
			absent := prepare(f, volume, f.listHolders(volume))
			interrupted := f.uploadDuring(func() {
				live = append(live, f.upload(50, 1000)...)
				f.delete(live[1:10])
				cutPower()
			})
			deleted = append(deleted, live[1:10]...)
			live = slices.Concat(live[:1], live[10:], interrupted)

			running := slices.DeleteFunc(slices.Clone(f.VolumeServers), func(server *cluster.Node) bool { return server == absent })
			cluster.Restart(slices.Concat(f.MetadataNodes[:3], running)...)
			for volume, files := range groupByVolume(live, deleted) {
				for _, holder := range f.listHolders(volume) {
					if holder != absent {
						f.requireFiles(holder, files.live, files.deleted)
					}
				}
			}
			f.upload(50, 1000)
			require.Contains(t, string(f.RunCommand("admin", "accept-loss")), "No volume waits.")
		})
	}
}

type volumeFiles struct{ live, deleted []file }

func groupByVolume(live, deleted []file) map[string]volumeFiles {
	groups := map[string]volumeFiles{}
	for index, next := range slices.Concat(live, deleted) {
		group := groups[next.getVolume()]
		if index < len(live) {
			group.live = append(group.live, next)
		} else {
			group.deleted = append(group.deleted, next)
		}
		groups[next.getVolume()] = group
	}
	return groups
}
