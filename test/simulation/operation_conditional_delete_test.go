package simulation

import "net/http"

var _ = register(&operations, operation{name: "conditional delete", weight: 1, run: func(s *simulation) bool {
	f := s.drawFile()
	f.mayBeDeleted = true
	a := newAnswer(deleteRequest, drawElement(s, s.listMachines(volumeRole, gatewayRole)).address, f)
	a.header = http.Header{"If-Match": {"*"}}
	s.sendHTTP(a, http.MethodDelete, f.id, nil)
	return s.recordAnswer(a).isSuccess()
}})
