package simulation

import (
	"context"
	"net/http"
)

var _ = register(&operations, operation{name: "delete", weight: 2, run: func(s *simulation) bool {
	f := s.drawFile()
	return s.deleteFile(f, s.drawRoute(f)).isSuccess()
}})

func (s *simulation) deleteFile(f *file, route string) *answer {
	f.mayBeDeleted = true
	a := newAnswer(deleteRequest, route, f)
	if route == goClientRoute {
		s.callGoClient(a, http.StatusAccepted, func(ctx context.Context) error { return s.goClient.Delete(ctx, f.id) })
	} else {
		s.sendHTTP(a, http.MethodDelete, f.id, nil)
	}
	return s.recordAnswer(a)
}
