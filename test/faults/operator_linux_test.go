package faults

import (
	"encoding/json"
	"strings"
	"time"
)

const (
	healthPollInterval = 100 * time.Millisecond
	// operatorInterval is how often an operator acts on a cluster that is not healthy.
	operatorInterval = 5 * time.Second
	// slowCommandLogInterval is how often the output of a failing command is logged.
	slowCommandLogInterval = 30 * time.Second
)

// waitUntilHealthy can take a minute without sealsVolumes, since the repair of a volume
// ends only after its assigned ids have expired.
func (s *schedule) waitUntilHealthy(sealsVolumes bool) {
	lastCommandTime := time.Now()
	s.repeatUntilSuccess("status --check", func() ([]byte, bool) {
		if time.Since(lastCommandTime) > operatorInterval {
			if s.hasLostServer {
				s.removeLostServers()
			}
			if sealsVolumes {
				s.sealDrainingVolumes()
			}
			lastCommandTime = time.Now()
		}
		return s.run.CheckStatus(s.listDirectories)
	})
	if s.hasLostServer {
		// A replaced server without replicas fails no status check, but is absent in a rebuild until it is removed.
		s.repeatUntilSuccess("admin remove-server", s.removeLostServers)
	}
	s.hasLostServer = false
}

// removeLostServers follows the runbook for a server that will not return. It returns the list of
// servers from before that, and whether all were reachable. A failure only prolongs the wait.
func (s *schedule) removeLostServers() (output []byte, isComplete bool) {
	var status struct {
		Servers []struct {
			ID        json.Number
			Reachable bool
		}
	}
	output, err := s.run.Cluster.NewCommand("admin", "disks", "--json").Output()
	isComplete = err == nil && json.Unmarshal(output, &status) == nil
	for _, server := range status.Servers {
		if !server.Reachable {
			isComplete = false
			_ = s.run.Cluster.NewCommand("admin", "drain", server.ID.String(), "--no-wait").Run()
			_ = s.run.Cluster.NewCommand("admin", "remove-server", server.ID.String()).Run()
		}
	}
	return output, isComplete
}

func (s *schedule) sealDrainingVolumes() {
	var list struct {
		Volumes []struct {
			ID    json.Number
			State string
		}
	}
	output, _ := s.run.Cluster.NewCommand("admin", "volumes", "--json").Output()
	_ = json.Unmarshal(output, &list)
	for _, volume := range list.Volumes {
		if strings.Contains(volume.State, "DRAINING") {
			_ = s.run.Cluster.NewCommand("admin", "seal", "--immediate", volume.ID.String()).Run()
		}
	}
}

// repeatCommand runs a smalti command until it succeeds.
func (s *schedule) repeatCommand(arguments ...string) {
	s.repeatUntilSuccess(arguments, func() ([]byte, bool) {
		output, err := s.run.Cluster.NewCommand(arguments...).CombinedOutput()
		return output, err == nil
	})
}

func (s *schedule) repeatUntilSuccess(command any, run func() (output []byte, succeeded bool)) {
	nextLogTime := time.Now().Add(slowCommandLogInterval)
	for start := time.Now(); ; time.Sleep(healthPollInterval) {
		output, succeeded := run()
		if succeeded {
			s.run.t.Logf("[%.3f] smalti %v succeeded after %v", s.run.Recorder.Now().Seconds(), command, time.Since(start).Round(time.Millisecond))
			return
		}
		if time.Now().After(nextLogTime) {
			s.run.t.Logf("[%.3f] smalti %v still fails:\n%s", s.run.Recorder.Now().Seconds(), command, output)
			nextLogTime = time.Now().Add(slowCommandLogInterval)
		}
		if time.Since(start) > repairTimeout {
			volumes, _ := s.run.Cluster.NewCommand("admin", "volumes").CombinedOutput()
			s.run.t.Fatalf("smalti %v still fails after %v:\n%s\n%s", command, repairTimeout, output, volumes)
		}
	}
}
