package fencing

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/overlay"
)

var isRepeatable = flag.Bool("repeatable", false, "run the tests that build this package with a deterministic runtime")

// runtimeEdits remove the Go runtime's own randomness, and its preemption by real time. With one
// thread and no garbage collection, a seed then decides the order of all goroutines too.
var runtimeEdits = []overlay.Edit{
	newEdit("runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"),
	newEdit("runtime/rand.go", "func rand() uint64 {", "func rand() uint64 { if getg().bubble != nil { return drawInBubble() }"),
	newEdit("runtime/select.go", "cheaprandn(", "randn("),
	newEdit("runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(drawInBubble())"),
	newEdit("runtime/sema.go", "func internal_sync_nanotime() int64 {", "func internal_sync_nanotime() int64 { if true { return 1 }"),
	newEdit("runtime/rand.go", "var readRandomFailed bool", `var readRandomFailed bool
		var bubbleState uint64
		func drawInBubble() uint64 {
			bubbleState += 0xa0761d6478bd642f
			high, low := math.Mul64(bubbleState, bubbleState^0xe7037ed1a0b428db)
			return high ^ low
		}`),
	newEdit("runtime/proc.go", "const haveSysmon = ", "const haveSysmon = false && "),
	newEdit("runtime/proc.go", "pp.schedtick%61 == 0 &&", "false &&"),
	// Addresses vary, and would decide the order of a map whose keys are interfaces, such as a context's children.
	newEdit("runtime/alg.go", "func interhash(p unsafe.Pointer, h uintptr) uintptr {", `var addressHashes [1 << 22]struct{ address, hash uintptr }
		func interhash(p unsafe.Pointer, h uintptr) uintptr {
			if key := (*iface)(p); key.tab != nil && key.tab.Type.Kind() == abi.Pointer {
				index := uintptr(key.data) * 0x9e3779b97f4a7c15 >> 42
				for addressHashes[index].hash != 0 && addressHashes[index].address != uintptr(key.data) {
					index = (index + 1) % uintptr(len(addressHashes))
				}
				if entry := &addressHashes[index]; entry.hash == 0 {
					entry.address, entry.hash = uintptr(key.data), uintptr(rand())|1
				}
				return addressHashes[index].hash
			}`),
}

func newEdit(path, original, replacement string) overlay.Edit {
	return overlay.Edit{Path: path, Original: original, Replacement: replacement}
}

// buildRepeatable returns the path of a test binary with bugs, whose paths are below internal/.
func buildRepeatable(t *testing.T, bugs ...overlay.Edit) string {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	var edits []overlay.Edit
	for directory, group := range map[string][]overlay.Edit{strings.TrimSpace(string(root)) + "/src": runtimeEdits, "../../internal": bugs} {
		for _, edit := range group {
			edits = append(edits, newEdit(filepath.Join(directory, edit.Path), edit.Original, edit.Replacement))
		}
	}
	binary := filepath.Join(t.TempDir(), "fencing.test")
	output, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlay.Write(t, edits), "-o", binary).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}

type seedResult struct {
	seed   uint64
	output string
	err    error
}

func runRepeatable(binary string, seed uint64, arguments ...string) seedResult {
	command := exec.Command(binary, append([]string{
		"-test.v", "-test.timeout=2m", "-test.run=^TestSeeds$", "-seeds=1", fmt.Sprint("-first-seed=", seed), fmt.Sprint("-logs=", *showsLogs),
	}, arguments...)...)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off")
	output, err := command.CombinedOutput()
	return seedResult{seed, string(output), err}
}

// runSeeds runs the seeds in parallel processes, and calls visit in their order until it returns false.
func runSeeds(binary string, visit func(seedResult) bool) {
	for seed, end := *firstSeed, *firstSeed+*seedCount; seed < end; {
		results := make([]seedResult, min(end-seed, uint64(runtime.GOMAXPROCS(0))))
		var processes sync.WaitGroup
		for index := range results {
			processes.Go(func() { results[index] = runRepeatable(binary, seed+uint64(index)) })
		}
		processes.Wait()
		for _, result := range results {
			if !visit(result) {
				return
			}
		}
		seed += uint64(len(results))
	}
}

func TestRepeatableSeeds(t *testing.T) {
	if !*isRepeatable {
		t.Skip("run with: make simulate-disks")
	}
	binary, answers := buildRepeatable(t), regexp.MustCompile(`answers \w{16}.*`)
	runSeeds(binary, func(result seedResult) bool {
		if !assert.NoError(t, result.err, "seed %d:\n%s", result.seed, result.output) {
			return true
		}
		summary := answers.FindString(result.output)
		t.Log("seed", result.seed, summary)
		if result.seed < *firstSeed+3 {
			require.NotEmpty(t, summary)
			assert.Equal(t, summary, answers.FindString(runRepeatable(binary, result.seed).output), "seed %d is not repeatable", result.seed)
		}
		return true
	})
}
