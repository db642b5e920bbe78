package harness

import (
	_ "embed"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/overlay"
)

//go:embed testdata/runtime.go
var runtimeSource string

// runtimeEdits remove the Go runtime's own randomness and its dependence on real time, and add processes.
var runtimeEdits = []overlay.Edit{
	{Path: "simulation.go", Replacement: runtimeSource},

	{Path: "rand.go", Original: "globalRand.state.Init(*seed)", Replacement: "globalRand.state.Init([32]byte{})"},
	insertAfter("rand.go", "func rand() uint64 {", "if getg().bubble != nil { return drawInBubble() }"),
	{Path: "select.go", Original: "cheaprandn(", Replacement: "randn("},
	// A select adds its timers to the heap in the order of their channels' sort keys, which are addresses.
	insertAfter("chan.go", "type hchan struct {", "serial uintptr;"),
	insertAfter("chan.go", "c.elemtype = elem", "; channelCount++; c.serial = channelCount"),
	insertAfter("select.go", "func (c *hchan) sortkey() uintptr {", "if true { return c.serial }"),
	{Path: "time.go", Original: "t.rand = cheaprand()"},
	insertAfter("time.go", "t := new(timeTimer)", "; t.rand = uint32(rand())"),
	{Path: "alg.go", Original: "useAeshash = true", Replacement: "hashkey = [4]uintptr{0xa0761d6478bd642f, 0xe7037ed1a0b428db, 0x8ebc6af09c88c6e3, 0x589965cc75374cc3}"},
	{Path: "hash64.go", Original: "a := r8(p)", Replacement: "a := readHashedWord(p)"},

	{Path: "mgc.go", Original: "stwSwept = gcSweep(", Replacement: "removeDeadIdentities(); stwSwept = gcSweep("},
	{Path: "mgc.go", Original: "if poolcleanup != nil {", Replacement: "if false {"},
	insertAfter("mcleanup.go", "func AddCleanup[T, S any](ptr *T, cleanup func(S), arg S) Cleanup {", "if getg().bubble != nil { return Cleanup{} }"),
	insertAfter("sema.go", "func internal_sync_nanotime() int64 {", "if true { return 1 }"), // No mutex enters starvation mode.
	insertAfter("proc.go", "const haveSysmon =", "false &&"),

	insertAfter("proc.go", "func runqput(pp *p, gp *g, next bool) {", "if enqueueInBubble(gp) { return }"),
	insertAfter("proc.go", "func runqget(pp *p) (gp *g, inheritTime bool) {", "if runqempty(pp) { return dequeueInBubble(), false }"),
	insertAfter("proc.go", "func Gosched() {", "if getg().bubble != nil { mcall(yieldInBubble); return }"),
	insertAfter("synctest.go", "bubble.now = synctestBaseTime", "; bubbleQueue.current.set(gp)"),
	{Path: "synctest.go", Original: "if wasRunning == isRunning &&", Replacement: "if recordBubbleStatus(gp, newval, isRunning); wasRunning == isRunning &&"},
	// The clock must advance while a goroutine waits for a mutex whose holder is paused, or in a slow disk call.
	insertAfter("runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"),

	insertAfter("runtime2.go", "bubble  *synctestBubble", "; process *SimulatedProcess"),
	insertAfter("proc.go", "newg.bubble = callergp.bubble", "; newg.process = callergp.process"),
	insertAfter("time.go", "seq    uintptr", "; process *SimulatedProcess"),
	insertAfter("time.go", "t := new(timeTimer)", "; t.process = getg().process"),
	{Path: "time.go", Original: "\tf(arg, seq, delay)", Replacement: "getg().process = t.process; f(arg, seq, delay)"},
	{Path: "time.go", Original: "return sec, nsec, 0", Replacement: "return getg().process.readClocks(bubble.now)"},

	{Path: "../net/simulation.go", Replacement: `package net; import "context"; var SimulatedDial func(context.Context, string) (Conn, error)`},
	insertAfter("../net/dial.go", "func (d *Dialer) DialContext(ctx context.Context, network, address string) (Conn, error) {",
		"if true { return SimulatedDial(ctx, address) }"),
}

func insertAfter(path, original, addition string) overlay.Edit {
	return overlay.Edit{Path: path, Original: original, Replacement: original + " " + addition}
}

// BuildDeterministic builds the tests of the current directory with a runtime in which a seed decides
// the whole run, and returns the binary's path. The paths of mutations are below internal/.
func BuildDeterministic(t *testing.T, mutations ...overlay.Edit) string {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	var edits []overlay.Edit
	for directory, group := range map[string][]overlay.Edit{strings.TrimSpace(string(root)) + "/src/runtime": runtimeEdits, "../../internal": mutations} {
		for _, edit := range group {
			edit.Path = filepath.Join(directory, edit.Path)
			edits = append(edits, edit)
		}
	}
	binary := filepath.Join(t.TempDir(), "deterministic.test")
	output, err := exec.Command("go", "test", "-c", "-vet=off", "-tags=deterministic", "-overlay", overlay.Write(t, edits), "-o", binary).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}

// NewDeterministicCommand returns the command that runs a binary from BuildDeterministic.
func NewDeterministicCommand(binary string, arguments ...string) *exec.Cmd {
	command := exec.Command(binary, arguments...)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=300")
	return command
}
