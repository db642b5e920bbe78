package faults

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

const backupInterval = 10 * time.Second

// backupTarget is a directory, as the arguments that `smalti backup` and `smalti restore` share.
type backupTarget []string

func (s *featureSchedule) newBackupTarget() backupTarget {
	directory := s.run.t.TempDir()
	keyPath := filepath.Join(directory, "backup.key")
	require.NoError(s.run.t, os.WriteFile(keyPath, []byte(strings.Repeat("5a", 32)), 0o600))
	return backupTarget{filepath.Join(directory, "backup"), "--encryption-key-file", keyPath}
}

// listBackupArguments has each backup erase the files that the previous ones found deleted.
func (b backupTarget) listBackupArguments() []string {
	return slices.Concat([]string{"backup"}, b, []string{"--retention", backupInterval.String(), "--confirm-erasure", "--mass-delete-percent", "100"})
}

// startBackups repeats the backup until stop is called. The faults may fail any run but one.
func (s *featureSchedule) startBackups(target backupTarget) (stop func()) {
	ctx, cancel := context.WithCancel(s.run.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		countsByExitCode := map[int]int{}
		for ; ctx.Err() == nil; time.Sleep(backupInterval) {
			command := s.run.Cluster.NewCommand(target.listBackupArguments()...)
			if output, err := command.CombinedOutput(); err != nil {
				s.run.t.Logf("smalti backup: %v: %.500s", err, output)
			}
			countsByExitCode[command.ProcessState.ExitCode()]++
		}
		s.run.t.Logf("backups by exit code: %v", countsByExitCode)
		assert.Positive(s.run.t, countsByExitCode[0], "complete backups during the faults")
	})
	return chainCalls(cancel, running.Wait)
}

// restoreSite replaces the cluster by an empty one at the same addresses, and restores the backup into that.
func (s *featureSchedule) restoreSite(target backupTarget) {
	c := s.run.Cluster
	defer s.run.BeginOutage("outage: restore of the site").recordEnd()
	nodes := slices.Concat(c.Nodes(), s.gateways)
	cluster.Kill(nodes...)
	for _, node := range c.Nodes() {
		node.WipeDisk()
		if node.Role == cluster.RoleVolume {
			continue
		}
		// The command of a deployed node starts with its binary, its role, --config and --data-dir.
		arguments := append([]string{"bootstrap"}, node.Command[2:6]...)
		if node.Role == cluster.RoleMetadata {
			arguments = append(arguments, "--first-volume-id", "16777216")
		}
		output, err := exec.Command(node.Command[0], arguments...).CombinedOutput()
		require.NoError(s.run.t, err, "%s", output)
	}
	cluster.Restart(nodes...)
	s.run.t.Logf("%s", c.RunCommand(slices.Concat([]string{"restore"}, target, []string{"--accept-loss"}, s.load.ListRestoreFlags())...))
}
