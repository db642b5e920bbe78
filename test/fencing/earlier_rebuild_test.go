package fencing

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The high halves of the keys of snapshot records.
const clusterRecordKind, volumeRecordKind = 0, 2

// rebuildAsRelease030 leaves cluster version 3, and no suspended import. The nodes install the pages of a real plan from a proxy.
func (c *cluster) rebuildAsRelease030() {
	time.Sleep(time.Second)
	c.migrates = false
	c.wipeMetadataNodes(0, 1, 2)
	plan := c.planRecovery(new(protocol.PlanRecoveryRequest))
	proxy, listener := rpc.NewServer(clusterID, func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil }), c.network.listen("proxy:1")
	defer proxy.Close()
	defer listener.Close()
	protocol.ReadRecoveryPage.Handle(proxy, func(ctx context.Context, request *protocol.ReadRecoveryPageRequest) (*protocol.RecoveryPage, error) {
		page, err := protocol.ReadRecoveryPage.Call(ctx, c.admin, request)
		for index, key := range page.GetKeys() {
			switch value := &page.Values[index]; key >> 32 {
			case clusterRecordKind:
				*value = c.lowerClusterRecord(*value)
			case volumeRecordKind:
				*value = c.lowerVolumeRecord(*value)
			}
		}
		return page, err
	})
	go func() { _ = http.Serve(listener, proxy) }()
	peers := c.listServers()[0].environment.Peers
	describe := func(address string) *protocol.RecoverySource {
		source, err := protocol.DescribeSource.Call(c.t.Context(), peers.Client(address), new(protocol.Empty))
		require.NoError(c.t, err)
		return source
	}
	incarnation := describe(c.listServers()[1].address).Positions[0].Incarnation
	for _, activate := range []bool{false, true} {
		for _, address := range c.metadataAddresses {
			_, err := protocol.InstallRecovery.Call(c.t.Context(), peers.Client(address), &protocol.InstallRecoveryRequest{
				Plan: plan.Id, Process: describe(address).Process, Coordinator: listener.address, RecoveryCount: 1, Predecessors: []uint64{incarnation}, Activate: activate,
			})
			require.NoError(c.t, err)
		}
	}
	time.Sleep(time.Second)
	servers, disks := c.powerOffAll()
	c.restartMetadata()
	c.restartAll(servers, disks)
	c.waitUntilReady(c.listServers()...)
	require.Equal(c.t, version.Cluster3, c.listServers()[0].environment.Version.Get())
}

func (c *cluster) lowerVolumeRecord(value []byte) []byte {
	record := new(metadata.VolumeRecord)
	require.NoError(c.t, record.UnmarshalVT(value))
	record.Ordered.Format = min(record.Ordered.Format, uint32(version.Cluster3))
	value, err := record.MarshalVT()
	require.NoError(c.t, err)
	return value
}

func (c *cluster) lowerClusterRecord(value []byte) []byte {
	record := new(metadata.ClusterRecord)
	require.NoError(c.t, record.UnmarshalVT(value))
	record.FormatVersion, record.Loss = uint32(version.Cluster3)+2, nil
	if record.ImportSettings != nil {
		record.ImportSettings.IsSuspended = false
	}
	for _, ids := range record.UnknownVolumes {
		ids.HasNoParts = true
	}
	value, err := record.MarshalVT()
	require.NoError(c.t, err)
	return value
}

// replaceCatalogEntry appends what edit makes of the entry of a volume.
func (c *cluster) replaceCatalogEntry(device disk, volume uint32, edit func(*catalog.Entry)) {
	opened, _, err := catalog.Open(diskguard.New(device, "/data"), "/data")
	require.NoError(c.t, err)
	entries := slices.DeleteFunc(opened.ListEntries(), func(entry *catalog.Entry) bool { return entry.Volume.Id != volume })
	edit(entries[0])
	update, err := (&catalog.Update{Entries: entries}).MarshalVT()
	require.NoError(c.t, err)
	content, err := vfs.ReadFile(device, "/data/volumes")
	require.NoError(c.t, err)
	body := append(binary.LittleEndian.AppendUint32(nil, uint32(len(update))), update...)
	content = binary.LittleEndian.AppendUint32(bytes.Clone(content), crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
	require.NoError(c.t, vfs.WriteFileAtomic(device, "/data/volumes", append(content, body...)))
}

func TestDropThatRelease030MissedIsNoticedBeforeTheFinalize(t *testing.T) {
	for name, isDropped := range map[string]bool{"dropped": true, "live": false} {
		t.Run(name, func(t *testing.T) {
			simulateVolumeFormat(t, version.Cluster2, func(c *cluster, servers []*server) {
				id := c.saveContent(servers[0])
				c.rebuildAsRelease030()
				time.Sleep(5 * time.Second)
				disks := c.powerOff(c.listServers()[2])
				c.expectEverywhere(http.StatusOK, id, savedContent) // As in a rolling upgrade.
				if isDropped {
					c.replaceCatalogEntry(disks[0], c.parseVolume(id), func(entry *catalog.Entry) { entry.Volume = metadata.EncodeDroppedVolume(entry.Volume.Id) })
				}
				c.restartAll(c.powerOffAll())
				time.Sleep(5 * time.Second)
				c.expectEverywhere(http.StatusServiceUnavailable, id, "start "+servers[2].address)

				c.startReady(servers[2].address, disks...)
				time.Sleep(5 * time.Second)
				if !isDropped {
					c.expectEverywhere(http.StatusOK, id, savedContent)
					require.NoError(c.t, c.applyLoss(c.planLoss()))
					return
				}
				c.expectEverywhere(http.StatusServiceUnavailable, id, "has recorded a drop")
				require.ErrorContains(c.t, c.tryFinalize(), "has recorded a drop")
				require.ErrorContains(c.t, c.applyLoss(c.planLoss()), "has recorded a drop")
			})
		})
	}
}

func TestSecondCutoverOfRelease030IsNotServedBesideTombstonesOfTheFirst(t *testing.T) {
	for name, raiseVersion := range map[string]func(c *cluster){
		"finalize": func(c *cluster) { require.NoError(c.t, c.tryFinalize()) },
		"rebuild":  func(c *cluster) { c.rebuildFromRunningServers() },
		"loss of that disk": func(c *cluster) {
			c.powerOff(c.listServers()[2])
			c.declareLoss()
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				checkServed := func() error {
					response, err := protocol.LookupImport.Call(c.t.Context(), c.admin, &protocol.LookupImportRequest{Source: sourceWithoutPart, NeedleKey: new(uint64(1))})
					if err == nil {
						_, err = importphase.Classify(sourceWithoutPart, response).Decide(importphase.Read)
					}
					return err
				}
				c.startMigration()
				c.rebuildAsRelease030()
				time.Sleep(5 * time.Second)
				opened, err := protocol.ChangeImport.Call(c.t.Context(), c.admin, &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_OPEN, Source: sourceWithoutPart, Session: 1})
				require.NoError(c.t, err)
				_, err = protocol.ChangeImport.Call(c.t.Context(), c.admin, &protocol.ChangeImportRequest{
					Action: protocol.ChangeImportRequest_PUBLISH, Source: sourceWithoutPart, Session: 1, MapFile: protocol.PackFile(opened.LastPart, 1), MapVersion: 1, Switches: true,
				})
				require.NoError(c.t, err)
				disks := c.powerOff(c.listServers()[2])
				require.NoError(c.t, checkServed(), "as in a rolling upgrade")

				c.replaceCatalogEntry(disks[0], c.getFirstPart(), func(entry *catalog.Entry) {
					entry.MissedImports = []*protocol.ImportState{{Source: sourceWithoutPart, MapFile: protocol.PackFile(entry.Volume.Id, 1)}}
				})
				c.startReady(servers[2].address, disks...)
				time.Sleep(2 * time.Second)
				require.ErrorContains(c.t, checkServed(), "smalti admin finalize")
				raiseVersion(c)
				require.ErrorContains(c.t, checkServed(), "accept-loss --imports")
				time.Sleep(2 * time.Minute)
				c.rebuildFromRunningServers() // The disk no longer has the tombstones.
				c.declareLoss()
				require.ErrorContains(c.t, checkServed(), "accept-loss --imports")
				require.NoError(c.t, c.resumeImport())
				require.NoError(c.t, checkServed())
			})
		})
	}
}
