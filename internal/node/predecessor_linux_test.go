package node

import (
	"testing"
	"time"
)

func TestSuccessorWaitsForTheShutdownOfItsPredecessor(t *testing.T) {
	config := newTestConfig(t)
	predecessor := startNode(t, new(*config))
	predecessor.stop()
	<-predecessor.service.drainStarted
	time.AfterFunc(100*time.Millisecond, func() { predecessor.service.drainAllowed <- struct{}{} })
	startNode(t, config) // Fails if the port is in use.
}
