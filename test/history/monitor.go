package history

import (
	"cmp"
	"encoding/gob"
	"errors"
	"os"
	"time"
)

const (
	segmentInterval  = time.Second
	progressInterval = time.Minute
)

// Monitor moves a Recorder's operations to a file and to a Checker while the
// run goes on, so that memory stays bounded and a violation shows early.
type Monitor struct {
	recorder *Recorder
	checker  *Checker
	file     *os.File
	encoder  *gob.Encoder
	writeErr error
	logf     func(format string, arguments ...any)

	stop, done chan struct{}
}

// StartMonitor writes the history to path. Once a minute, it passes the
// progress and any new violations to logf.
func StartMonitor(recorder *Recorder, path string, logf func(format string, arguments ...any)) (*Monitor, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	m := &Monitor{
		recorder: recorder, checker: NewChecker(), file: file, encoder: gob.NewEncoder(file), logf: logf,
		stop: make(chan struct{}), done: make(chan struct{}),
	}
	go m.run()
	return m, nil
}

// Finish returns the final report. No operation may be in progress. The error
// concerns only the file.
func (m *Monitor) Finish() (*Report, error) {
	close(m.stop)
	<-m.done
	m.moveSegment()
	return m.checker.Finish(), errors.Join(m.writeErr, m.file.Close())
}

func (m *Monitor) run() {
	defer close(m.done)
	previous := newReport()
	loggedExamples := map[string]bool{}
	for segmentTicks, progressTicks := time.Tick(segmentInterval), time.Tick(progressInterval); ; {
		select {
		case <-m.stop:
			return
		case <-segmentTicks:
			m.moveSegment()
		case <-progressTicks:
			report := m.checker.BuildReport()
			m.logProgress(previous, report)
			previous = report
			for _, example := range report.Examples {
				if text := example.String(); !loggedExamples[text] {
					loggedExamples[text] = true
					m.logf("%s", text)
				}
			}
		}
	}
}

func (m *Monitor) moveSegment() {
	segment := m.recorder.takeSegment()
	m.writeErr = cmp.Or(m.writeErr, m.encoder.Encode(segment))
	m.checker.AddSegment(segment)
}

func (m *Monitor) logProgress(previous, report *Report) {
	computeRate := func(kind Kind) (rate float64) {
		for outcome := OK; outcome < outcomeCount; outcome++ {
			rate += float64(report.OutcomeCounts[kind][outcome] - previous.OutcomeCounts[kind][outcome])
		}
		return rate / (report.Duration - previous.Duration).Seconds()
	}
	m.logf("progress %v: %d operations; %.0f uploads/s, %.0f reads/s, %.0f deletes/s; %s; violations: %v",
		report.Duration.Round(time.Second), report.OperationCount,
		computeRate(Upload), computeRate(Read), computeRate(Delete), report.formatDelays(), report.ViolationCounts)
}
