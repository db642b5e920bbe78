package simulation

import (
	"bytes"
	"context"
	"io"
	"net/http"
)

var _ = register(&operations, operation{name: "read", weight: 8, run: func(s *simulation) bool {
	f := s.drawFile()
	return s.readFile(f, s.drawRoute(f)).isSuccess()
}})

func (s *simulation) readFile(f *file, route string) *answer {
	a := newAnswer(readRequest, route, f)
	var data []byte
	if route == goClientRoute {
		s.callGoClient(a, http.StatusOK, func(ctx context.Context) error {
			download, err := s.goClient.Get(ctx, f.id)
			if err != nil {
				return err
			}
			defer download.Close()
			data, err = io.ReadAll(download)
			return err
		})
	} else {
		data = s.sendHTTP(a, http.MethodGet, f.id, nil)
	}
	for _, candidate := range f.contents {
		if a.isSuccess() && len(data) == candidate.size && bytes.Equal(data, candidate.getBytes()) {
			a.content = candidate
		}
	}
	return s.recordAnswer(a)
}
