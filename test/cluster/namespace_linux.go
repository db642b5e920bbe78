package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// privilegedVariable enables the tests that need root.
	privilegedVariable = "SMALTI_TEST_PRIVILEGED"
	// loopbackMTU fits the largest frame of a TAP device.
	loopbackMTU = "65000"
	// childArgument is argv[0] of the test binary inside the namespaces.
	childArgument = "smalti-test-in-namespaces"
	// sessionNiceValue has the scheduling weight of 28 tasks. With autogrouping, see sched(7), all the
	// nodes and the load otherwise share the weight of one, as much as any single kernel
	// thread has. That tripled their tail latency. See journal/outside-check.md.
	sessionNiceValue = "-15"
)

// RunInNamespaces is m.Run for a package whose tests use Network or Disk:
//
//	func TestMain(m *testing.M) { os.Exit(cluster.RunInNamespaces(m)) }
//
// If SMALTI_TEST_PRIVILEGED is set, it runs the test binary again in new
// network and mount namespaces, so that no rule or mount reaches the host.
// That needs root. Otherwise the tests run as usual, and those that need the
// namespaces are skipped.
func RunInNamespaces(m *testing.M) int {
	if IsInNamespaces() {
		if output, err := exec.Command("ip", "link", "set", "lo", "mtu", loopbackMTU, "up").CombinedOutput(); err != nil {
			fmt.Fprintf(os.Stderr, "ip link set lo up: %v\n%s", err, output)
			return 1
		}
		if err := os.WriteFile("/proc/self/autogroup", []byte(sessionNiceValue), 0); err != nil {
			fmt.Fprintf(os.Stderr, "the session keeps its scheduling weight: %v\n", err)
		}
	}
	if IsInNamespaces() || os.Getenv(privilegedVariable) == "" {
		return m.Run()
	}

	// The new network namespace cannot download the binary's dependencies.
	binary, err := findBinary()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	runtime.LockOSThread() // Pdeathsig follows the thread that started the child
	child := &exec.Cmd{
		Path:   "/proc/self/exe",
		Args:   append([]string{childArgument}, os.Args[1:]...),
		Env:    append(os.Environ(), binaryVariable+"="+binary),
		Stdout: os.Stdout,
		Stderr: os.Stderr,
		SysProcAttr: &syscall.SysProcAttr{
			Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS,
			Pdeathsig:    syscall.SIGKILL,
			Setsid:       true, // sessionNiceValue must not apply to the caller's terminal.
		},
	}
	if err := child.Run(); err != nil {
		if _, testsRan := errors.AsType[*exec.ExitError](err); !testsRan {
			fmt.Fprintf(os.Stderr, "%s needs root to create namespaces: %v\n", privilegedVariable, err)
		}
		return 1
	}
	return 0
}

// IsInNamespaces reports whether RunInNamespaces has isolated this process.
func IsInNamespaces() bool { return os.Args[0] == childArgument }

// RequireNamespaces skips the test unless it runs in private namespaces.
func RequireNamespaces(t testing.TB) {
	t.Helper()
	if !IsInNamespaces() {
		t.Skip("needs root and private namespaces; run `make test-privileged`")
	}
}

func runTool(t testing.TB, name string, arguments ...string) {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %q: %s", name, arguments, output)
}
