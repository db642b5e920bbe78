//go:build deterministic

package harness

import (
	"net"
	"runtime"
)

// process.go documents these declarations, and testdata/runtime.go implements them.

const IsDeterministic = true

type Process = runtime.SimulatedProcess

var (
	NewProcess        = runtime.NewSimulatedProcess
	seedRuntime       = runtime.SeedBubble
	getBubbleUnixNano = runtime.GetBubbleUnixNano
)

func RedirectDials(source *Endpoint) { net.SimulatedDial = source.Connect }
