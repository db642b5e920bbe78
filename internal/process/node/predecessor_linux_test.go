package node

import (
	"sync"
	"testing"
	"time"
)

func TestSuccessorWaitsForTheShutdownOfItsPredecessor(t *testing.T) {
	config := newTestConfig(t)
	predecessor := startNode(t, new(*config))
	predecessor.stop()
	<-predecessor.service.drainStarted
	var drain sync.WaitGroup
	defer drain.Wait()
	drain.Go(func() {
		time.Sleep(100 * time.Millisecond)
		predecessor.service.drainAllowed <- struct{}{}
	})
	startNode(t, config) // Fails if the port is in use.
}
