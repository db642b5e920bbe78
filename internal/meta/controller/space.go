package controller

import (
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

// sumFreeBytes returns the space that new replicas can use, in all and by server. The disks on one file system
// share its free space, which counts once for each domain that getDomain returns.
func (c *Controller) sumFreeBytes(servers []*metadata.Server, getDomain func(*metadata.Server) [2]string) (totalBytes uint64, serverBytes map[uint32]uint64) {
	serverBytes = make(map[uint32]uint64, len(servers))
	type fileSystem struct {
		domain [2]string
		host   string
		device uint64
	}
	countedBytes, hosts := make(map[fileSystem]uint64), scheduler.MergeHosts(c.state, servers)
	for _, server := range servers {
		if server.Draining || !c.health.isReachable(server.ID) {
			continue
		}
		for _, disk := range server.Disks {
			if disk.Missing || disk.Draining {
				continue
			}
			freeBytes := scheduler.GetFreeBytes(c.state, server.ID, disk)
			if reported := findDiskStatus(c.state.LastHeartbeat(server.ID), disk.ID); reported.GetFileSystemDevice() != 0 {
				key := fileSystem{getDomain(server), hosts.GetHost(server.Host), reported.FileSystemDevice}
				freeBytes = min(freeBytes, reported.FileSystemFreeBytes-min(reported.FileSystemFreeBytes, countedBytes[key]))
				countedBytes[key] += freeBytes
			}
			totalBytes += freeBytes
			serverBytes[server.ID] += freeBytes
		}
	}
	return totalBytes, serverBytes
}
