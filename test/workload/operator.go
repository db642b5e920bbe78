package workload

import (
	"context"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/test/history"
)

const (
	// operatorCount exceeds 1 so that commands race through different nodes.
	operatorCount    = 2
	operatorInterval = 500 * time.Millisecond
	commandTimeout   = 30 * time.Second
)

// runOperators moves, seals and compacts volumes until ctx ends.
func (w *Workload) runOperators(ctx context.Context) {
	var running sync.WaitGroup
	for range operatorCount {
		running.Go(func() {
			for ctx.Err() == nil {
				w.newScenario().operateOnVolume(ctx)
				time.Sleep(operatorInterval)
			}
		})
	}
	running.Wait()
}

func (s *scenario) operateOnVolume(ctx context.Context) {
	f := s.files.pickFile(s.random)
	if f == nil {
		return
	}
	// Seals and compactions change no answer, so they are not in the history.
	switch volume := strconv.Itoa(int(f.volume)); s.random.IntN(8) {
	case 0:
		_, _ = s.runCommand(ctx, "admin", "seal", volume)
	case 1, 2, 3:
		_, _ = s.runCommand(ctx, "admin", "compact", volume)
	default:
		s.moveReplica(ctx, f)
	}
}

func (s *scenario) moveReplica(ctx context.Context, f *file) {
	replicas := s.refreshReplicas(f, history.LookupVolume)
	candidates := slices.DeleteFunc(slices.Clone(s.config.VolumeAddresses), func(address string) bool { return slices.Contains(replicas, address) })
	if len(replicas) == 0 || len(candidates) == 0 {
		return
	}
	source, destination := s.pickAddress(replicas), s.pickAddress(candidates)
	operation := history.Operation{
		Kind: history.Move, Outcome: history.OK, Volume: f.volume, Start: s.Recorder.Now(),
		Replicas: history.ReplicaSet{s.Recorder.IdentifyNode(source), s.Recorder.IdentifyNode(destination)},
	}
	var detail string
	if output, err := s.runCommand(ctx, "admin", "move", "--immediate", strconv.Itoa(int(f.volume)), source, destination); err != nil {
		operation.Outcome, detail = history.Failed, "admin "+err.Error()+": "+string(output)
	}
	operation.End = s.Recorder.Now()
	s.Recorder.Record(operation, detail)
	sendToEach(s.config.MetadataAddresses, func(address string) history.Outcome {
		outcome, _ := s.http.lookUp(address, f, history.LookupVolume)
		return outcome
	})
	s.readEveryReplica(f)
}

func (s *scenario) runCommand(ctx context.Context, name string, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, s.config.AdminBinary, append([]string{name, "--metadata", s.pickMetadataNode()}, arguments...)...)
	command.Env = append(command.Environ(), s.config.AdminEnvironment...)
	return command.CombinedOutput()
}
