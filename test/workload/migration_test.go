package workload

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/httpapi"
	"github.com/mosaic-lens/smalti/test/history"
)

func TestWrongCookieMayGet202OnlyAfterATimeoutOfTheOldCluster(t *testing.T) {
	for _, test := range []struct {
		status, deletedSize int
		duration            time.Duration
		expected            history.Outcome
	}{
		{http.StatusAccepted, 0, oldClusterTimeout, history.Failed},
		{http.StatusAccepted, 0, oldClusterTimeout - 1, history.OK},
		{http.StatusAccepted, 1, oldClusterTimeout, history.OK},
		{http.StatusOK, 0, oldClusterTimeout, history.OK},
	} {
		reply, operation := httptest.NewRecorder(), history.Operation{Outcome: history.OK, Start: time.Hour, End: time.Hour + test.duration}
		httpapi.WriteJSON(reply, httptest.NewRequest(http.MethodDelete, "/", nil), test.status, map[string]int{"size": test.deletedSize})
		require.NoError(t, classifyUncheckedDelete(&operation, &http.Response{StatusCode: reply.Code}, reply.Body.Bytes()))
		require.Equal(t, test.expected, operation.Outcome, "%+v", test)
	}
}
