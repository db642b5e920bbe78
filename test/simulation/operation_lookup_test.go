package simulation

import "net/http"

var _ = register(&operations, operation{name: "look up a file", weight: 2, run: func(s *simulation) bool {
	return s.lookUpFile(s.drawFile(), drawElement(s, s.metadataAddresses)).isSuccess()
}})

func (s *simulation) lookUpFile(f *file, address string) *answer {
	a := newAnswer(lookupRequest, address, f)
	s.sendHTTP(a, http.MethodGet, "dir/lookup?fileId="+f.id, nil)
	return s.recordAnswer(a)
}
