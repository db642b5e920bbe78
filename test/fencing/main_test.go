package fencing

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

// TestMain gives each test of a complete run its own process, because cryptotest.SetGlobalRandom forbids t.Parallel.
func TestMain(m *testing.M) {
	flag.Parse()
	if flag.Lookup("test.run").Value.String() != "" || flag.Lookup("test.list").Value.String() != "" || testing.CoverMode() != "" {
		os.Exit(m.Run())
	}
	if err := runTestsInProcesses(); err != nil {
		fmt.Println("FAIL:", err)
		os.Exit(1)
	}
	fmt.Println("PASS")
}

func runTestsInProcesses() error {
	names, err := exec.Command(os.Args[0], "-test.list=^Test").Output()
	if err != nil {
		return fmt.Errorf("list the tests: %w", err)
	}
	var processes errgroup.Group
	processes.SetLimit(runtime.GOMAXPROCS(0))
	for name := range strings.FieldsSeq(string(names)) {
		processes.Go(func() error {
			command := exec.Command(os.Args[0], slices.Concat(os.Args[1:], []string{"-test.run=^" + name + "$", "-test.testlogfile="})...)
			command.Env = append(os.Environ(), "GOMAXPROCS=2") // More threads would mostly spin.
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
