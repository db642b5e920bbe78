package faults

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/history"
)

// storageKinds are the tolerable faults that need racks and several disks in a server.
var storageKinds = []faultKind{
	{name: "empty disk", losesCopies: true, inject: (*schedule).wipeDisks},
	{name: "corrupt disk", losesCopies: true, inject: (*schedule).corruptDisks},
	{name: "old disk", losesCopies: true, inject: (*schedule).restoreOnce},
	{name: "twice-restored disks", losesCopies: true, inject: (*schedule).restoreTwice},
	{name: "hung disk", losesCopies: true, inject: (*schedule).hangDisk},
	{name: "dead disk", losesCopies: true, inject: (*schedule).shutDownDisk},
	{name: "vanished disk", losesCopies: true, inject: (*schedule).detachDisk},
	{name: "disk missing at start", losesCopies: true, inject: (*schedule).startWithoutDisk},
	{name: "moved disk", losesCopies: true, inject: (*schedule).moveDisk},
	{name: "cloned disks", losesCopies: true, inject: (*schedule).cloneServer},
	{name: "reused address", losesCopies: true, inject: (*schedule).reuseAddress},
	{name: "swapped disks", impairsRack: true, losesCopies: true, inject: (*schedule).swapDisksInRack},
	{name: "rack power loss", impairsRack: true, inject: (*schedule).cutPower},
	{name: "rack partition", impairsRack: true, settleTime: retransmissionTime, inject: (*schedule).isolateNodes},
	{name: "rack destroyed", impairsRack: true, losesCopies: true, inject: (*schedule).replaceAllDisks},
}

// spaceReportTime lets the heartbeats report free space, and the metadata nodes create volumes.
const spaceReportTime = 3 * time.Second

var siteOutageKinds = []faultKind{
	{name: "outage: all disks full", settleTime: spaceReportTime, inject: (*schedule).fillAllDisks},
	{name: "outage: drain with no target", losesCopies: true, settleTime: spaceReportTime, inject: (*schedule).drainAllServers},
	{name: "outage: all metadata restored", inject: (*schedule).restoreAllMetadata},
	{name: "outage: metadata majority destroyed", losesCopies: true, inject: (*schedule).destroyMetadata},
	{name: "outage: disks swapped between racks", losesCopies: true, inject: (*schedule).swapDisksBetweenRacks},
}

// listLosslessKinds returns the tolerableKinds that leave the disks' contents alone.
func listLosslessKinds() []faultKind {
	return slices.DeleteFunc(slices.Clone(tolerableKinds), func(kind faultKind) bool { return kind.losesCopies })
}

// backUpDisks kills the server and copies the disks. restore kills it again.
func (s *schedule) backUpDisks(server *cluster.Node, disks []*cluster.Disk) (restore func()) {
	restores := []func(){func() { cluster.Kill(server) }}
	cluster.Kill(server)
	for _, disk := range disks {
		restores = append(restores, disk.BackUp())
	}
	return chainCalls(restores...)
}

func (s *schedule) runServerBriefly(server *cluster.Node) {
	cluster.Restart(server)
	time.Sleep(s.pickDuration(s.maxFaultDuration))
}

func (s *schedule) restoreOnce(f *Fault) func() {
	server := f.nodes[0]
	restore := s.backUpDisks(server, server.Disks[:1+s.random.IntN(disksPerServer)])
	s.runServerBriefly(server)
	restore()
	return func() { cluster.Launch(server) }
}

// restoreTwice restores an older backup, and then a newer one that holds refused uploads.
func (s *schedule) restoreTwice(f *Fault) func() {
	server := f.nodes[0]
	restoreOlder := s.backUpDisks(server, server.Disks)
	s.runServerBriefly(server)
	healNetwork := s.network.Partition(f.nodes, slices.DeleteFunc(s.listOthers(f.nodes), isMetadataNode))
	time.Sleep(2 * history.MaxDelay)
	restoreNewer := s.backUpDisks(server, server.Disks)
	healNetwork()
	restoreOlder()
	s.runServerBriefly(server)
	return chainCalls(restoreNewer, func() { cluster.Launch(server) })
}

func isMetadataNode(node *cluster.Node) bool { return node.Role == cluster.RoleMetadata }

// requireDetection excuses the server only until the status names its first disk, which
// has just failed. The returned function excuses it again, and calls recoverDisk.
func (s *schedule) requireDetection(f *Fault, recoverDisk func()) (heal func()) {
	server := f.nodes[0]
	s.publishDirectories(server.Disks[0])
	s.run.FindFailedDisk(server.Address, server.DataDirectory)
	time.Sleep(history.MaxDelay)
	f.recordEnd()
	return func() {
		f.beginAgain(f.entry.Kind + ": recovery")
		recoverDisk()
		s.publishDirectories(nil)
	}
}

func (s *schedule) hangDisk(f *Fault) func() {
	return s.requireDetection(f, f.nodes[0].Disks[0].Stall(time.Hour))
}

func (s *schedule) shutDownDisk(f *Fault) func() {
	f.nodes[0].Disks[0].ShutDown()
	return s.requireDetection(f, s.newDiskRecovery(f.nodes[0]))
}

func (s *schedule) detachDisk(f *Fault) func() {
	f.nodes[0].Disks[0].Detach()
	return s.requireDetection(f, s.newDiskRecovery(f.nodes[0]))
}

func (s *schedule) startWithoutDisk(f *Fault) func() {
	server := f.nodes[0]
	cluster.Kill(server)
	server.Disks[0].Detach()
	cluster.Restart(server)
	return s.requireDetection(f, s.newDiskRecovery(server))
}

// newDiskRecovery returns a function that mounts the server's first disk again, or an empty
// one in its place, with or without a restart.
func (s *schedule) newDiskRecovery(server *cluster.Node) func() {
	disk := server.Disks[0]
	mount := []func(){disk.Remount, disk.Replace}[s.random.IntN(2)]
	restarted := []*cluster.Node{server}[:s.random.IntN(2)]
	return func() {
		cluster.Kill(restarted...)
		disk.Detach()
		strayPaths, _ := filepath.Glob(filepath.Join(disk.Directory, "*"))
		assert.Empty(s.run.t, strayPaths, "%s wrote to the file system under an unmounted disk", server.Name())
		assert.NoError(s.run.t, os.RemoveAll(disk.Directory))
		mount()
		cluster.Launch(restarted...)
	}
}

// launchSpare starts the spare server on disks, in the rack of server. Either of the two may
// be refused and exit. The returned function restarts server on the disks that it has now,
// and erases the spare's own.
func (s *schedule) launchSpare(server *cluster.Node, disks ...*cluster.Disk) (heal func()) {
	serverDisks, spareDisks := server.Disks, s.spare.Disks
	s.spare.Command[slices.Index(s.spare.Command, "--rack")+1] = getRackName(server.Index)
	s.spare.AttachDisks(disks...)
	cluster.Launch(s.spare)
	s.hasLostServer = true
	stopSharing := s.run.ShareRequests(server.Address, s.spare.Address)
	return func() {
		stopSharing()
		cluster.KillIfRunning(s.spare)
		cluster.KillIfRunning(server)
		s.spare.AttachDisks(spareDisks...)
		server.AttachDisks(serverDisks...)
		for _, disk := range spareDisks {
			disk.Replace()
		}
		cluster.Restart(server)
	}
}

// moveDisk gives one disk to a new server, at times while the old one is cut off.
func (s *schedule) moveDisk(f *Fault) func() {
	server := f.nodes[0]
	disks := server.Disks
	cluster.Kill(server)
	server.AttachDisks(disks[1:]...)
	cluster.Restart(server)
	healNetwork := func() {}
	if s.random.IntN(2) == 0 {
		healNetwork = s.network.Partition(f.nodes, append(s.listOthers(f.nodes), s.spare))
	}
	server.AttachDisks(disks...) // for its next start
	heal := s.launchSpare(server, disks[0])
	time.Sleep(s.pickDuration(s.maxFaultDuration))
	healNetwork()
	return heal
}

// cloneServer runs a server and a copy of it at once.
func (s *schedule) cloneServer(f *Fault) func() {
	server := f.nodes[0]
	cluster.Kill(server)
	for i, disk := range server.Disks[:1+s.random.IntN(disksPerServer)] {
		s.spare.Disks[i].Overwrite(disk.Directory)
	}
	cluster.Launch(server)
	time.Sleep(s.pickDuration(s.maxFaultDuration))
	return s.launchSpare(server, s.spare.Disks...)
}

// reuseAddress starts an empty server at the address of one that returns at another.
func (s *schedule) reuseAddress(f *Fault) func() {
	server := f.nodes[0]
	disks := server.Disks
	cluster.Kill(server)
	server.AttachDisks(s.spare.Disks...)
	cluster.Launch(server)
	time.Sleep(s.pickDuration(s.maxFaultDuration))
	server.AttachDisks(disks...) // for its next start
	return s.launchSpare(server, disks...)
}

func (s *schedule) swapDisksInRack(f *Fault) func() { return s.swapDisks(f.nodes[0], f.nodes[1]) }

func (s *schedule) swapDisksBetweenRacks(*Fault) func() {
	first, servers := s.pickRack()[0], s.run.Cluster.VolumeServers
	return s.swapDisks(first, servers[(first.Index+serversPerRack)%len(servers)])
}

// swapDisks permanently exchanges some or all disks of two servers.
func (s *schedule) swapDisks(first, second *cluster.Node) func() {
	cluster.Kill(first, second)
	count, firstDisks, secondDisks := 1+s.random.IntN(disksPerServer), first.Disks, second.Disks
	first.AttachDisks(slices.Concat(secondDisks[:count], firstDisks[count:])...)
	second.AttachDisks(slices.Concat(firstDisks[:count], secondDisks[count:])...)
	s.publishDirectories(nil)
	cluster.Launch(first)
	return func() { cluster.Launch(second) }
}

func (s *schedule) replaceAllDisks(f *Fault) func() {
	heal := s.killNodes(f)
	for _, disk := range listDisks(f.nodes) {
		disk.Replace()
	}
	return heal
}

// restoreAllMetadata runs every metadata node on an old copy of its disk, and then on the current one.
func (s *schedule) restoreAllMetadata(*Fault) func() {
	nodes := s.run.Cluster.MetadataNodes
	backUpNodes := func() (restore func()) {
		cluster.Kill(nodes...)
		var restores []func()
		for _, node := range nodes {
			restores = append(restores, func() { cluster.KillIfRunning(node) }, node.Disks[0].BackUp())
		}
		return chainCalls(append(restores, func() { cluster.Launch(nodes...) })...)
	}
	restoreOld := backUpNodes()
	cluster.Restart(nodes...)
	s.run.WaitForUploads(100)
	time.Sleep(s.pickDuration(s.maxFaultDuration))
	// The cluster serves by now, so a status that is healthy before this second stop is true.
	defer s.run.BeginOutage("outage: metadata stopped for the restore").recordEnd()
	restoreCurrent := backUpNodes()
	restoreOld()
	return restoreCurrent
}

func (s *schedule) fillAllDisks(*Fault) func() {
	var releases []func()
	for _, disk := range listDisks(s.run.Cluster.VolumeServers) {
		releases = append(releases, disk.Fill())
	}
	return chainCalls(releases...)
}

func (s *schedule) drainAllServers(*Fault) func() {
	addresses := cluster.ListAddresses(s.run.Cluster.VolumeServers)
	for _, address := range addresses {
		_ = s.run.Cluster.NewCommand("admin", "drain", address, "--no-wait").Run() // fails once no target is left
	}
	return func() {
		for _, address := range addresses {
			s.repeatCommand("admin", "drain", address, "--cancel")
		}
	}
}
