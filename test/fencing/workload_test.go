package fencing

import (
	"context"
	"fmt"
	"hash"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
)

// The wrong answers that a workload reports.
const (
	twoContents       = "one id has two contents"
	deletedFileServed = "a deleted file is served"
	savedFileNotFound = "a saved file is not found"
)

const recentFileCount = 40

// workload uploads competing contents to each id, and checks every answer against the earlier ones.
type workload struct {
	*cluster

	mutex  sync.Mutex
	random *rand.Rand
	ids    []string
	files  map[string]fileState
	// statusCounts is by method and status.
	statusCounts map[string]int
	// answers has every answer with its time.
	answers hash.Hash64
}

// fileState is what the answers so far have established.
type fileState struct {
	content                 string
	mayBeDeleted, isDeleted bool
}

func (w *workload) draw(limit int) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.random.IntN(limit)
}

func (w *workload) listRecentIDs(count int) []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.ids[max(0, len(w.ids)-count):]
}

// run returns once ctx has ended and every request has an answer.
func (w *workload) run(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	sendLater := func(maxDelay time.Duration, method, id, body string) {
		requests.Go(func() {
			if !async.Sleep(ctx, time.Duration(w.draw(int(maxDelay)))) {
				return
			}
			if servers := w.listServers(); len(servers) > 0 {
				w.sendChecked(method, servers[w.draw(len(servers))], id, body)
			}
		})
	}
	for async.Sleep(ctx, 150*time.Millisecond) {
		requests.Go(func() {
			id := w.tryAssign(w.metadataAddresses[w.draw(len(w.metadataAddresses))])
			if id == "" {
				return
			}
			w.mutex.Lock()
			w.ids = append(w.ids, id)
			w.mutex.Unlock()
			for index, maxDelay := range []time.Duration{time.Millisecond, time.Second, 6 * time.Second} {
				sendLater(maxDelay, http.MethodPut, id, formatContent(id, index))
				sendLater(2*maxDelay, http.MethodGet, id, "")
			}
			if w.draw(5) == 0 {
				sendLater(10*time.Second, http.MethodDelete, id, "")
			}
		})
	}
}

func (w *workload) sendChecked(method string, s *server, id, body string) (status int) {
	w.mutex.Lock()
	before := w.files[id]
	before.mayBeDeleted = before.mayBeDeleted || method == http.MethodDelete
	w.files[id] = before
	w.mutex.Unlock()

	status, reply := w.send(method, s.address, id, body)

	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.statusCounts[fmt.Sprint(method, " ", status)]++
	fmt.Fprintln(w.answers, time.Now().UnixNano(), method, s.address, id, status)
	after := w.files[id]
	check := func(isRight bool, violation string) {
		if !isRight {
			w.t.Errorf("wrong answer: %s: at %s, %s %s %q at %s got %d %q after %+v",
				violation, time.Now().Format(time.StampMilli), method, id, body, s.address, status, reply, after)
		}
	}
	switch status {
	case http.StatusOK, http.StatusCreated:
		content := body
		if method == http.MethodGet {
			content = reply
		}
		check(!before.isDeleted, deletedFileServed)
		check(after.content == "" || after.content == content, twoContents)
		after.content = content
	case http.StatusAccepted:
		after.isDeleted = true
	case http.StatusNotFound, http.StatusGone:
		check(before.content == "" || after.mayBeDeleted, savedFileNotFound)
		after.isDeleted = after.isDeleted || before.content != ""
	}
	w.files[id] = after
	return status
}

// repeatUploads sends one of the contents of each of ids again.
func (w *workload) repeatUploads(s *server, ids []string) {
	var requests sync.WaitGroup
	for _, id := range ids {
		requests.Go(func() { w.sendChecked(http.MethodPut, s, id, formatContent(id, w.draw(3))) })
	}
	requests.Wait()
}

func formatContent(id string, index int) string { return fmt.Sprint(id, " content ", index) }

// readEverywhere returns the saved files among ids that no server has returned.
func (w *workload) readEverywhere(ids []string) (unreadable []string) {
	var requests sync.WaitGroup
	for _, id := range ids {
		requests.Go(func() {
			isRead := false
			for _, s := range w.listServers() {
				isRead = w.sendChecked(http.MethodGet, s, id, "") == http.StatusOK || isRead
			}
			w.mutex.Lock()
			defer w.mutex.Unlock()
			if file := w.files[id]; !isRead && file.content != "" && !file.mayBeDeleted {
				unreadable = append(unreadable, id)
			}
		})
		time.Sleep(time.Millisecond)
	}
	requests.Wait()
	return unreadable
}
