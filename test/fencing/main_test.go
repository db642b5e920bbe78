package fencing

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// deterministicSelection is the value of -test.run for TestOnDeterministicRuntime, or "" if that test is skipped.
var deterministicSelection string

// TestMain gives each test of a complete run its own process, because cryptotest.SetGlobalRandom forbids t.Parallel.
func TestMain(m *testing.M) {
	flag.Parse()
	selection := flag.Lookup("test.run").Value
	if os.Getenv("SMALTI_TEST_DETERMINISTIC") != "" && !harness.IsDeterministic {
		deterministicSelection = cmp.Or(selection.String(), "^Test")
		_ = selection.Set("^TestOnDeterministicRuntime$") // A string flag accepts every value.
	}
	if selection.String() != "" || flag.Lookup("test.list").Value.String() != "" || testing.CoverMode() != "" {
		os.Exit(m.Run())
	}
	if err := runTestsInProcesses(os.Args[0], "^Test", newOrdinaryCommand); err != nil {
		fmt.Println("FAIL:", err)
		os.Exit(1)
	}
	fmt.Println("PASS")
}

// TestOnDeterministicRuntime runs each selected test with the one schedule of goroutines that its seed decides.
func TestOnDeterministicRuntime(t *testing.T) {
	if deterministicSelection == "" {
		t.Skip("run with SMALTI_TEST_DETERMINISTIC=1")
	}
	require.NoError(t, runTestsInProcesses(buildRepeatable(t), deterministicSelection, harness.NewDeterministicCommand))
}

func newOrdinaryCommand(binary string, arguments ...string) *exec.Cmd {
	command := exec.Command(binary, arguments...)
	command.Env = append(os.Environ(), "GOMAXPROCS=2") // More threads would mostly spin.
	return command
}

func runTestsInProcesses(binary, selection string, newCommand func(string, ...string) *exec.Cmd) error {
	names, err := newCommand(binary, "-test.list="+selection).Output()
	if err != nil {
		return fmt.Errorf("list the tests: %w", err)
	}
	if len(names) == 0 {
		return fmt.Errorf("no test matches selection=%q", selection)
	}
	var processes errgroup.Group
	processes.SetLimit(runtime.GOMAXPROCS(0))
	for name := range strings.FieldsSeq(string(names)) {
		processes.Go(func() error {
			command := newCommand(binary, slices.Concat(os.Args[1:], []string{"-test.run=^" + name + "$", "-test.testlogfile="})...)
			output, err := command.CombinedOutput()
			fmt.Print(strings.TrimSuffix(string(output), "PASS\n"))
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return processes.Wait()
}
