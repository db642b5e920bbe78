package main

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"time"
)

type scenario struct {
	name              string
	volumeServerCount int
	protocols         []string
	// flags are those of "smalti bench".
	flags  string
	faults []fault
}

// fault is an event at one metadata node: the leader, if the system has one.
// The report gives the p99.9 and the device's write rate in the interval that starts with it.
type fault struct {
	name   string
	at     time.Duration
	inject func(*cluster) error
}

var (
	everyProtocol = []string{"client", "http", "seaweedfs"}
	withRaw       = []string{"client", "http", rawProtocol, "seaweedfs"}
	onlyClient    = []string{"client"}
	onlySmalti    = []string{"client", "client-http", "http"}
	onlySeaweedFS = []string{"seaweedfs"}
)

const (
	peakMix = "--mix upload=20,read=20,delete=1 --concurrency 16384 --sizes 512B-16KiB --warmup 3s"
	// A collection occupies all of the generator's threads, so it gets no more than it needs: over HTTP, about 10 cores.
	peakLoad     = peakMix + " --rate 82000 --threads 8"
	httpPeakLoad = peakMix + " --rate 82000 --threads 16"
)

var scenarios = []scenario{
	{"peak", 48, onlyClient, peakLoad + " --read-back", nil},
	{"peak-faults", 48, onlyClient, peakLoad + " --duration 21s --interval 3s --read-back", []fault{
		{"none", 0, func(*cluster) error { return nil }},
		{"pause", 3 * time.Second, pauseNode},
		{"kill", 9 * time.Second, killNode},
		{"restart", 12 * time.Second, (*cluster).restartFaultyNode},
		{"cut", 15 * time.Second, isolateNode},
		{"heal", 18 * time.Second, func(*cluster) error { return runNFT("delete table ip smalti_compare") }},
	}},
	{"peak-http", 48, everyProtocol[1:2], httpPeakLoad, nil},
	{"peak-http-600", 600, everyProtocol[1:2], httpPeakLoad, nil},
	{"tiny-volumes", 600, everyProtocol[1:2], peakMix + " --rate 41000 --threads 16", nil},
	{"peak-uploads", 48, everyProtocol[:2], "--rate 40000 --concurrency 16384 --sizes 512B-16KiB --warmup 3s --read-back", nil},
	{"servers-600", 600, onlyClient, "--rate 40000 --concurrency 16384 --sizes 512B-16KiB --warmup 3s --read-back", nil},
	{"failover", 12, everyProtocol, "--rate 4000 --duration 25s --interval 250ms --timeout 5s", []fault{{"kill", 5 * time.Second, killNode}}},
	{"failover-peak", 48, onlyClient, peakLoad + " --duration 15s --interval 250ms", []fault{{"kill", 5 * time.Second, killNode}}},
	{"upload-4k", 12, []string{"client", rawProtocol}, "--sizes 4KiB --concurrency 8192", nil},
	{"upload-4k", 12, onlySmalti[1:], "--sizes 4KiB --concurrency 2048", nil},
	{"upload-4k", 12, onlySeaweedFS, "--sizes 4KiB --concurrency 256", nil}, // It is slower with more.
	{"upload-4k-512", 12, everyProtocol[1:], "--sizes 4KiB --concurrency 512", nil},
	// Each rate is about twice that of upload-4k.
	{"overload", 12, onlyClient, "--sizes 4KiB --rate 260000 --concurrency 1000000 --timeout 1s --warmup 2s", nil},
	{"overload", 12, everyProtocol[1:2], "--sizes 4KiB --rate 150000 --timeout 1s --warmup 2s", nil},
	// That HTTP caller queues requests until their timeout. The next one fails them unsent. The last has no
	// limit but that of its open files. See journal/overload.md.
	{"overload-bounded", 12, everyProtocol[1:2], "--sizes 4KiB --rate 150000 --timeout 1s --warmup 2s --concurrency 2048 --max-delay 200ms", nil},
	{"overload-unbounded", 12, everyProtocol[1:2], "--sizes 4KiB --rate 150000 --timeout 1s --warmup 2s --concurrency 1000000 --connections 1100 --retry-after", nil},
	{"upload-64k", 12, withRaw, "--sizes 64KiB --concurrency 512", nil},
	{"upload-1m", 12, withRaw, "--sizes 1MiB --concurrency 48", nil},
	{"upload-photo", 12, withRaw, "--sizes 220KB-8MB --concurrency 48", nil},
	{"upload-1g", 12, withRaw, "--sizes 1GiB --concurrency 2 --warmup 0s --timeout 2m", nil},
	{"read-4k", 12, append(onlySmalti, "seaweedfs"), "--mix read --sizes 4KiB --preload 50000 --concurrency 2048", nil},
	{"read-64k", 12, everyProtocol, "--mix read --sizes 64KiB --preload 10000 --concurrency 1024", nil},
	{"read-1m", 12, everyProtocol, "--mix read --sizes 1MiB --preload 1000 --concurrency 128", nil},
	{"read-range", 12, everyProtocol, "--mix range --sizes 64MiB --preload 16 --concurrency 512 --timeout 1m", nil},
	{"cold-4k", 12, everyProtocol, "--mix read --zipf 0 --sizes 4KiB --preload 100000 --concurrency 512", nil},
	{"cold-64k", 12, everyProtocol, "--mix read --zipf 0 --sizes 64KiB --preload 20000", nil},
	{"cold-1m", 12, everyProtocol, "--mix read --zipf 0 --sizes 1MiB --preload 1500 --concurrency 64", nil},
	{"cold-range", 12, everyProtocol, "--mix range --zipf 0 --sizes 64MiB --preload 24 --concurrency 128 --timeout 1m", nil},
	{"assign", 12, everyProtocol[1:], "--mix assign --concurrency 1024", nil},
	{"assign", 12, onlyClient, "--mix assign --concurrency 8192", nil},
	{"lookup", 12, everyProtocol, "--mix lookup --concurrency 1024", nil},
	// Each system gets more files than it can delete in the time.
	{"delete", 12, everyProtocol[:2], "--mix delete --sizes 128B --preload 800000 --concurrency 2048 --warmup 0s --duration 2s", nil},
	{"delete", 12, onlySeaweedFS, "--mix delete --sizes 128B --preload 80000 --warmup 0s --duration 2s", nil},
}

// selectScenarios returns the matches of each pattern in turn.
func selectScenarios(patterns []regexp.Regexp) (selected []scenario, err error) {
	for _, pattern := range patterns {
		previousCount := len(selected)
		for _, s := range scenarios {
			if pattern.MatchString(s.name) {
				selected = append(selected, s)
			}
		}
		if len(selected) == previousCount {
			return nil, fmt.Errorf("no scenario matches %q", pattern.String())
		}
	}
	return selected, nil
}

// hasTinyVolumes reports whether the scenario runs with volumes of 1 MiB.
func (s scenario) hasTinyVolumes() bool { return s.name == "tiny-volumes" }

func injectFaults(target *cluster, faults []fault) error {
	start := time.Now()
	for _, f := range faults {
		time.Sleep(time.Until(start.Add(f.at)))
		if err := f.inject(target); err != nil {
			return fmt.Errorf("inject %s: %w", f.name, err)
		}
	}
	return nil
}

func killNode(target *cluster) error { return syscall.Kill(target.faultyNode.PID, syscall.SIGKILL) }

func pauseNode(target *cluster) error {
	if err := syscall.Kill(target.faultyNode.PID, syscall.SIGSTOP); err != nil {
		return err
	}
	time.Sleep(2 * time.Second)
	return syscall.Kill(target.faultyNode.PID, syscall.SIGCONT)
}

// isolateNode needs the private network namespace in which "make compare" runs.
func isolateNode(target *cluster) error {
	host, _, _ := strings.Cut(target.faultyNode.HTTPAddress, ":")
	return runNFT(fmt.Sprintf(`table ip smalti_compare {
		chain input { type filter hook input priority 0; ip saddr %[1]s drop; ip daddr %[1]s drop; }
	}`, host))
}

func runNFT(script string) error {
	command := exec.Command("nft", "--file", "-")
	command.Stdin = strings.NewReader(script + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("nft: %w: %s", err, output)
	}
	return nil
}
