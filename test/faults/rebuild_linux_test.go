package faults

import (
	"bytes"
	"encoding/json"
	"errors"
	"os/exec"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// absentServerKinds run once each after the random episodes, so they change no seed's schedule.
// A rebuild without one server loses nothing, so no promise is excused, even after the waiver.
var absentServerKinds = []faultKind{
	{name: "outage: metadata destroyed, and a late server", losesCopies: true, inject: (*schedule).includeLateServer},
	{name: "outage: metadata destroyed, and a lost server", losesCopies: true, inject: (*schedule).declareServerLost},
}

func (s *schedule) runAbsentServerRebuilds() {
	for _, kind := range selectKinds(s.run.t, s.run.Cluster, absentServerKinds) {
		repair := s.run.BeginFault("repair")
		repair.allowMoves()
		s.runStorageFault(kind, false)
		s.waitUntilHealthy(true)
		repair.recordEnd()
		s.run.Cluster.RequireNoCrash()
	}
}

func (s *schedule) destroyMetadata(*Fault) func() {
	s.wipeMetadataMajority()
	return func() {
		undecidedIDs := s.rebuildMetadata()
		s.resumeImport()
		s.resolveUndecidedFiles(undecidedIDs)
		s.releaseUnknownVolumes()
	}
}

// releaseUnknownVolumes is the last step of the runbook for a rebuild with every server. It excuses no promise.
func (s *schedule) releaseUnknownVolumes() {
	s.repeatCommand("admin", "recover", "--declare-loss", "--yes")
}

// includeLateServer admits a fenced server with a second rebuild.
func (s *schedule) includeLateServer(f *Fault) func() {
	server, _ := s.rebuildWithoutServer()
	return func() {
		s.launchFencedServer(server)
		s.destroyMetadata(f)()
	}
}

// declareServerLost follows the runbook "Give up lost disks". The lost disks return once before they are emptied.
func (s *schedule) declareServerLost(*Fault) func() {
	server, undecidedIDs := s.rebuildWithoutServer()
	return func() {
		s.repeatCommand("admin", "recover", "--declare-loss", "--yes", "--absent", server.Address)
		s.waiveWaitingVolumes()
		s.resumeImport()
		s.launchFencedServer(server)
		s.replaceAllDisks(&Fault{nodes: []*cluster.Node{server}})()
		s.hasLostServer = true
		s.resolveUndecidedFiles(undecidedIDs)
	}
}

// rebuildWithoutServer returns a stopped server that has missed a rebuild, and requests before and after it.
func (s *schedule) rebuildWithoutServer() (server *cluster.Node, undecidedIDs []string) {
	server = s.pickRack()[0]
	cluster.Kill(server)
	s.run.WaitForUploads(100)
	s.wipeMetadataMajority()
	s.waitForOutput("--inventory", "admin", "recover", "--yes")
	undecidedIDs = s.rebuildMetadata("--inventory", s.run.Cluster.WriteInventory())
	s.run.WaitForUploads(100)
	return server, undecidedIDs
}

// launchFencedServer returns once the server has had requests of the workload while its disks are fenced.
func (s *schedule) launchFencedServer(server *cluster.Node) {
	cluster.Launch(server)
	s.waitForOutput("fenced", "status")
	time.Sleep(s.pickDuration(s.maxFaultDuration))
	s.run.WaitForUploads(100)
	require.False(s.run.t, server.IsReady(), "%s is ready, although its disks are fenced", server.Name())
}

func (s *schedule) wipeMetadataMajority() {
	nodes := s.pickNodes(s.run.Cluster.MetadataNodes, 3+s.random.IntN(3))
	cluster.Kill(nodes...)
	for _, node := range nodes {
		node.WipeDisk()
	}
	cluster.Launch(nodes...)
}

func (s *schedule) rebuildMetadata(flags ...string) (undecidedIDs []string) {
	var plan struct{ UndecidedIDs []string }
	s.run.BeginImportSuspension()
	s.decodeCommandOutput(&plan, append([]string{"admin", "recover", "--yes"}, flags...)...)
	s.repeatCommand("admin", "resume", "compaction")
	return plan.UndecidedIDs
}

// resolveUndecidedFiles deletes those that still get 503. The check reports any of them that was saved as lost.
func (s *schedule) resolveUndecidedFiles(ids []string) {
	s.run.t.Logf("undecided files: %v", ids)
	cluster.WaitUntilReady(s.run.Cluster.Nodes()...)
	require.NoError(s.run.t, s.run.AuditIDs(ids))
}

// decodeCommandOutput is repeatCommand with --json.
func (s *schedule) decodeCommandOutput(result any, arguments ...string) {
	s.repeatUntilSuccess(arguments, func() ([]byte, bool) {
		output, err := s.run.Cluster.NewCommand(append(arguments, "--json")...).Output()
		if failure, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
			return failure.Stderr, false
		}
		return output, err == nil && json.Unmarshal(output, result) == nil
	})
}

// resumeImport ends the suspension that every rebuild causes.
func (s *schedule) resumeImport() {
	if *migrationRateFlag > 0 {
		s.repeatCommand("admin", "recover", "--declare-loss", "--yes")
		s.repeatCommand("admin", "accept-loss", "--imports", "--yes")
		s.run.EndImportSuspension()
	}
}

// waitForOutput repeats a smalti command until it prints expected, whatever its exit code.
func (s *schedule) waitForOutput(expected string, arguments ...string) {
	cluster.WaitUntil(s.run.t, progressTimeout, "smalti prints "+expected, func() bool {
		output, _ := s.run.Cluster.NewCommand(arguments...).CombinedOutput()
		return bytes.Contains(output, []byte(expected))
	})
}

func (s *schedule) waiveWaitingVolumes() {
	var plan struct {
		Volumes []struct{ Volume json.Number }
	}
	s.decodeCommandOutput(&plan, "admin", "accept-loss")
	if len(plan.Volumes) == 0 {
		return
	}
	arguments := []string{"admin", "accept-loss", "--yes"}
	for _, waiver := range plan.Volumes {
		arguments = append(arguments, waiver.Volume.String())
	}
	s.repeatCommand(arguments...)
}
