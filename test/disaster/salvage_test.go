package disaster

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// runSalvageRunbook runs the first code block of docs/loss.md that has keyword, with its example paths replaced.
func (s *site) runSalvageRunbook(keyword string, paths *strings.Replacer) (exitCode int, output, diagnostics string) {
	s.t.Helper()
	page, err := os.ReadFile("../../docs/loss.md")
	require.NoError(s.t, err)
	blocks := regexp.MustCompile("(?ms)^```\\w*\n(.*?)^```").FindAllSubmatch(page, -1)
	index := slices.IndexFunc(blocks, func(block [][]byte) bool { return bytes.Contains(block[1], []byte(keyword)) })
	require.GreaterOrEqual(s.t, index, 0, keyword)
	smalti := s.NewCommand()
	var stdout, stderr bytes.Buffer
	shell := exec.CommandContext(s.t.Context(), "sh", "-c", `smalti() { "$0" "$@"; }`+"\n"+paths.Replace(string(blocks[index][1])), smalti.Path)
	shell.Env, shell.Stdout, shell.Stderr = smalti.Env, &stdout, &stderr
	_ = shell.Run()
	return shell.ProcessState.ExitCode(), stdout.String(), stderr.String()
}

// salvageDisks follows the runbook for two stopped servers.
func (s *site) salvageDisks(servers []*cluster.Node) (paths *strings.Replacer, manifestPath string) {
	s.t.Helper()
	outputDirectory := filepath.Join(s.t.TempDir(), "salvaged")
	paths = strings.NewReplacer("/mnt/disk1", servers[0].DataDirectory, "/mnt/disk2", servers[1].DataDirectory, "/srv/salvaged", outputDirectory)
	exitCode, output, diagnostics := s.runSalvageRunbook("smalti salvage", paths)
	require.Zero(s.t, exitCode, output+diagnostics)
	return paths, filepath.Join(outputDirectory, "manifest.jsonl")
}

func (s *site) putContent(content string, flags ...string) (id string) {
	path := filepath.Join(s.t.TempDir(), "file.txt")
	require.NoError(s.t, os.WriteFile(path, []byte(content), 0o644))
	return strings.TrimSpace(string(s.RunCommand(append([]string{"put", path}, flags...)...)))
}

func parseNewIDs(t *testing.T, output string) map[string]string {
	newIDs := map[string]string{}
	for line := range strings.Lines(output) {
		columns := strings.Fields(line)
		require.Len(t, columns, 2, line)
		newIDs[columns[0]] = columns[1]
	}
	return newIDs
}

func TestSalvageRunbookKeepsPrivacyAndExpiry(t *testing.T) {
	options := cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 3}
	lost := startSite(t, options)
	s := &site{Cluster: cluster.Start(t, options), t: t}
	lost.RunCommand("admin", "collection", "create", "passports", "--private")
	lost.RunCommand("admin", "collection", "create", "visas", "--private")
	lost.RunCommand("admin", "collection", "create", "albums")
	public, deleted := lost.putContent("public"), lost.putContent("deleted")
	passport, visa := lost.putContent("passport", "--collection", "passports"), lost.putContent("visa", "--collection", "visas")
	permanent, expiring := lost.putContent("permanent", "--collection", "albums"), lost.putContent("expiring", "--ttl", "1h")
	lost.RunCommand("rm", deleted)
	lost.waitUntilHealthy()
	cluster.Stop(lost.VolumeServers...)
	paths, _ := lost.salvageDisks(lost.VolumeServers)

	// Each collection of the new cluster is missing, is public, or has a ttl that must not apply.
	s.RunCommand("admin", "collection", "create", "visas")
	s.RunCommand("admin", "collection", "create", "albums", "--ttl", "1h")
	exitCode, output, diagnostics := s.runSalvageRunbook("--manifest", paths)
	require.Equal(t, cli.ExitFailure, exitCode, diagnostics)
	for id, cause := range map[string]string{passport: "collection .* does not exist", visa: "it is private"} {
		require.Regexp(t, id+": "+cause, diagnostics)
	}
	firstIDs := parseNewIDs(t, output)
	require.ElementsMatch(t, []string{firstIDs[public], firstIDs[permanent], firstIDs[expiring]}, strings.Fields(string(s.RunCommand("ls"))))

	s.RunCommand("admin", "collection", "create", "passports", "--private")
	_, output, diagnostics = s.runSalvageRunbook("--manifest", paths)
	require.Contains(t, diagnostics, visa+": it is private")
	newIDs := parseNewIDs(t, output)
	require.Subset(t, newIDs, firstIDs)
	require.Len(t, strings.Fields(string(s.RunCommand("ls"))), 4)
	for id, expected := range map[string]string{public: "public", passport: "passport", permanent: "permanent", expiring: "expiring"} {
		require.Equal(t, expected, string(s.RunCommand("get", newIDs[id])))
	}
	status, _ := s.waitForAnswer(http.MethodGet, s.VolumeServers[0].URL("/"+newIDs[passport]))
	require.Equal(t, http.StatusUnauthorized, status)

	// A salvage of the new cluster shows the expiry that each copy has got.
	s.waitUntilHealthy()
	cluster.Stop(s.VolumeServers...)
	expiries := map[string]int64{}
	for line := range bytes.Lines(s.RunCommand("salvage", "--list", "--json", s.VolumeServers[0].DataDirectory, s.VolumeServers[1].DataDirectory)) {
		var record struct {
			FID       string
			ExpiresAt int64
		}
		require.NoError(t, json.Unmarshal(line, &record))
		expiries[record.FID] = record.ExpiresAt
	}
	require.Zero(t, expiries[newIDs[permanent]])
	require.WithinDuration(t, time.Now().Add(time.Hour), time.Unix(expiries[newIDs[expiring]], 0), 5*time.Minute)
}

func TestSalvageRunbookRepeatsTheDeletesBeforeAWaiver(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	dropped := s.saveFiles(6)
	for volume := range listVolumes(dropped) {
		s.RunCommand("admin", "seal", volume, "--immediate")
	}
	s.waitUntilHealthy()
	batch := s.assignBatch(s.MetadataNodes[0], 10)
	for _, id := range batch {
		s.putFile(s.VolumeServers[0], id)
	}
	s.waitUntilHealthy()
	survivor, lostServers := s.VolumeServers[0], s.VolumeServers[1:]
	cluster.Stop(survivor)
	s.deleteFiles(slices.Concat(dropped, batch[1:]))
	cluster.WaitUntil(t, waitTimeout, "the lost disks have erased the dropped volumes", func() bool {
		for volume := range listVolumes(dropped) {
			if paths, _ := filepath.Glob(fmt.Sprintf("%s/%s-*.data", lostServers[0].DataDirectory, volume)); len(paths) > 0 {
				return false
			}
		}
		return true
	})
	cluster.Stop(lostServers...)
	paths, manifestPath := s.salvageDisks(lostServers)
	manifest, err := os.ReadFile(manifestPath)
	require.NoError(t, err)
	require.Contains(t, string(manifest), `"state":"dropped"`)

	// The cluster still has the one live file, so the runbook removes its record.
	keptLines := slices.DeleteFunc(slices.Collect(bytes.Lines(manifest)), func(line []byte) bool { return bytes.Contains(line, []byte(`"state":"saved"`)) })
	require.NoError(t, os.WriteFile(manifestPath, bytes.Join(keptLines, nil), 0o644))
	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes...)
	s.launchNodes(survivor)
	output, err := s.NewCommand("rm", "--manifest", manifestPath).CombinedOutput()
	require.Error(t, err)
	require.NotContains(t, string(output), "every delete has taken effect", "the metadata is not rebuilt")

	s.RebuildWithoutStoppedServers()
	cluster.WaitUntil(t, waitTimeout, "the loss is declared", func() bool {
		return s.NewCommand("admin", "recover", "--declare-loss", "--yes", "--absent", strings.Join(cluster.ListAddresses(lostServers), ",")).Run() == nil
	})
	_, _, diagnostics := s.runSalvageRunbook("--manifest", paths)
	require.Contains(t, diagnostics, "every delete has taken effect")
	var plan struct{ Volumes []struct{ Volume uint32 } }
	require.NoError(t, json.Unmarshal(s.RunCommand("admin", "accept-loss", "--json"), &plan))
	for _, waiver := range plan.Volumes {
		s.RunCommand("admin", "accept-loss", fmt.Sprint(waiver.Volume), "--yes")
	}
	s.requireFiles()
}
