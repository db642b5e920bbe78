package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// eventKind is a kind of moment at which a fault is more likely to expose a bug than at a random one.
type eventKind string

const (
	uploadAcknowledged eventKind = "an upload's acknowledgement"
	deleteAcknowledged eventKind = "a delete's acknowledgement"
	commandReturned    eventKind = "an admin command"
	messageLogged      eventKind = "a log message"
)

func getDiskEventKind(operation vfs.Operation) eventKind { return eventKind(operation) }

var eventKinds = []eventKind{
	uploadAcknowledged, deleteAcknowledged, commandReturned, messageLogged,
	getDiskEventKind(vfs.OperationSync), getDiskEventKind(vfs.OperationSyncDir),
	getDiskEventKind(vfs.OperationRename), getDiskEventKind(vfs.OperationRemove),
}

// monitor receives events and counts. The goroutines of nodes call it too, so it has its own mutex.
type monitor struct {
	mutex   sync.Mutex
	waiters []*eventWaiter
	counts  map[string]int
}

type eventWaiter struct {
	kind    eventKind
	sources chan *machine
}

// emitEvent reports whether a task was waiting. source may be nil.
func (m *monitor) emitEvent(kind eventKind, source *machine) (wasAwaited bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, waiter := range m.waiters {
		if waiter.kind == kind && len(waiter.sources) == 0 {
			waiter.sources <- source
			wasAwaited = true
		}
	}
	return wasAwaited
}

// waitForEvent returns at the simulated instant of the event. Its source is nil if it has none, or after timeout.
func (s *simulation) waitForEvent(kind eventKind, timeout time.Duration) (source *machine) {
	m, waiter := &s.monitor, &eventWaiter{kind, make(chan *machine, 1)}
	m.mutex.Lock()
	m.waiters = append(m.waiters, waiter)
	m.mutex.Unlock()
	s.runUnlocked(func() {
		select {
		case source = <-waiter.sources:
			m.addCount("event: " + string(kind))
		case <-time.After(timeout):
		}
	})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waiters = slices.DeleteFunc(m.waiters, func(other *eventWaiter) bool { return other == waiter })
	return source
}

func (m *monitor) addCount(name string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.counts[name]++
}

func (m *monitor) countRarePaths(isReached func(rarePath) bool) {
	for _, path := range rarePaths {
		if isReached(path) {
			m.addCount(path.getCountName())
		}
	}
}

func (m *monitor) recordMetrics(gatherer prometheus.Gatherer) {
	families, _ := gatherer.Gather() // A collector that fails leaves the others' families.
	for _, family := range families {
		for _, metric := range family.Metric {
			m.countRarePaths(func(path rarePath) bool {
				return path.counter == family.GetName() && metric.GetCounter().GetValue() > 0
			})
		}
	}
}

// logHandler passes the messages of a node to the monitor.
type logHandler struct {
	simulation *simulation
	source     *machine
	attributes []slog.Attr
}

func (h logHandler) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }
func (h logHandler) WithGroup(string) slog.Handler                    { return h }

func (h logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	h.attributes = slices.Concat(h.attributes, attributes)
	return h
}

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	monitor := &h.simulation.monitor
	monitor.countRarePaths(func(path rarePath) bool {
		return path.logMessage != "" && strings.HasPrefix(record.Message, path.logMessage)
	})
	monitor.emitEvent(messageLogged, h.source)
	// Formatting can draw random numbers, so it must not depend on -logs.
	line := fmt.Sprintf("%.4f   %s %s %v\n", harness.GetElapsed().Seconds(), h.source, record.Message, slices.AppendSeq(slices.Clone(h.attributes), record.Attrs))
	if *showsLogs {
		_, _ = os.Stdout.WriteString(line)
	}
	return nil
}
