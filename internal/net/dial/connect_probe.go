package dial

import (
	"context"
	"time"
)

const connectProbeTimeout = 5 * time.Second

type connectSample struct {
	latency    time.Duration
	measuredAt time.Time
}

// ProbeConnect measures a connect to address in the background, with connectProbeTimeout. It follows a dial that timed
// out: a queue that outlasts every dial would otherwise yield no sample. A dead peer yields none here either.
func (l *Link) ProbeConnect(ctx context.Context, dialer Dialer, address string) {
	if l == nil {
		return
	}
	if _, isRunning := l.connectProbes.LoadOrStore(address, nil); isRunning {
		return
	}
	go func() {
		defer l.connectProbes.Delete(address)
		startTime := time.Now()
		dialer.Timeout = connectProbeTimeout
		if socket, err := dialer.DialContext(ctx, "tcp", address); err == nil {
			defer socket.Close()
			l.connectSamples.Store(address, connectSample{time.Since(startTime), time.Now()})
			l.Record(address, SendState{}, GetConnState(socket))
		}
	}()
}

// GetConnectDelay is GetDelay for the timeout of a dial. It also covers the latency of a recent
// ProbeConnect, because without TCP timestamps the kernel measures no round trip for a retransmitted SYN.
func (l *Link) GetConnectDelay(address string) time.Duration {
	if l == nil {
		return 0
	}
	value, _ := l.connectSamples.Load(address)
	if sample, found := value.(connectSample); found && time.Since(sample.measuredAt) < historySeconds*time.Second {
		return max(sample.latency, l.GetDelay(address))
	}
	return l.GetDelay(address)
}
