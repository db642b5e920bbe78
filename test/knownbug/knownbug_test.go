package knownbug

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type recordedTest struct {
	testing.TB
	hasFailed bool
}

func (r *recordedTest) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectFailureFailsOnlyOnceTheBugIsGone(t *testing.T) {
	for _, isFixed := range []bool{false, true} {
		test, isComplete := &recordedTest{TB: t}, false
		ExpectFailure(test, "example", "Should be true", func(t require.TestingT) {
			require.True(t, isFixed)
			isComplete = true
		})
		require.Equal(t, isFixed, test.hasFailed)
		require.Equal(t, isFixed, isComplete)
	}
}

func TestExpectFailureRefusesAnotherFailure(t *testing.T) {
	test := &recordedTest{TB: t}
	ExpectFailure(test, "example", "actual +: 503", func(t require.TestingT) { require.Equal(t, 200, 404) })
	require.True(t, test.hasFailed)
}
