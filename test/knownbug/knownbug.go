// Package knownbug marks the assertions that an open bug breaks as expected to fail.
package knownbug

import (
	"fmt"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// ExpectFailure runs check, which asserts the right behavior on its argument. The test passes, and logs
// the failure, if an assertion fails with a message that matches the regular expression symptom. It fails
// if any other assertion does, and if they all hold, since the bug is then gone.
//
// title is that of the bug's entry in docs/known-issues.md, or in the fault model of docs/guarantees.md. Assert the test's setup on t,
// before this call, so that a broken setup does not count as the bug.
func ExpectFailure(t testing.TB, title, symptom string, check func(t require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	var group sync.WaitGroup
	group.Go(func() { check(&recorder) })
	group.Wait()
	if len(recorder.messages) == 0 {
		t.Errorf("the known issue %q did not show: remove ExpectFailure from this test, and its entry from docs/", title)
		return
	}
	for _, message := range recorder.messages {
		if !regexp.MustCompile(symptom).MatchString(message) {
			t.Errorf("the failure does not match the symptom %q of the known issue %q:%s", symptom, title, message)
			return
		}
	}
	t.Logf("expected failure, known issue %q:%s", title, strings.Join(recorder.messages, "\n"))
}

type failureRecorder struct {
	mutex    sync.Mutex
	messages []string
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) FailNow() { runtime.Goexit() }
