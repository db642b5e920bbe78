package simulation

import (
	"fmt"
	"strings"
)

// newLastingFault returns a fault that outlasts the others of its round, which has at most one.
// The result of begin then checks what must work despite the fault, and ends it.
func newLastingFault(name string, begin func(s *simulation, target *machine) (checkAndEnd func())) fault {
	return fault{name: name, severity: transient, needsDeterminism: true, isLasting: true, roles: []role{volumeRole}, inject: func(s *simulation, target *machine) bool {
		if s.round.severity != transient || s.round.endLastingFault != nil {
			return false
		}
		s.round.endLastingFault = func() {} // begin may block.
		s.round.endLastingFault = begin(s, target)
		return true
	}}
}

func (s *simulation) listLiveFiles() []*file {
	return filterElements(s.files, func(f *file) bool { return f.savedContent != nil && !f.mayBeDeleted && !f.isImported })
}

// isolateServer cuts target off from the other volume servers. Its heartbeats continue.
func (s *simulation) isolateServer(target *machine) (restore func()) {
	restoreOutgoing := s.cutLinks([]*machine{target}, s.listMachines(volumeRole))
	restoreIncoming := s.cutLinks(s.listMachines(volumeRole), []*machine{target})
	return func() {
		restoreOutgoing()
		restoreIncoming()
	}
}

func (s *simulation) listOtherServers(excluded *machine) []*machine {
	return filterElements(s.listMachines(volumeRole), func(m *machine) bool { return m != excluded })
}

func (s *simulation) readFiles(files []*file) error {
	running := filterElements(s.listMachines(volumeRole), func(m *machine) bool { return m.stopCount == 0 })
	return s.visitFiles(files, func(f *file) error {
		if f.mayBeDeleted || s.readFile(f, gatewayAddress).isSuccess() {
			return nil
		}
		// The gateway retries until the application's timeout, so only a volume server names the cause.
		a := s.readFile(f, drawElement(s, running).address)
		if s.round.severity == disaster && strings.Contains(a.errorText, undecidedText) {
			return nil
		}
		return fmt.Errorf("the gateway fails to read a file: %v", a)
	})
}
