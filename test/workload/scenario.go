package workload

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/test/history"
)

// scenario is one short sequence of requests. It only chooses what to send;
// the history's checker verifies the answers.
type scenario struct {
	*Workload
	random   *rand.Rand
	files    *fileTable
	http     httpDriver
	goClient *goClientDriver
}

// scenarioMix gives each scenario's share of the load, in percent.
var scenarioMix = []struct {
	percent int
	run     func(*scenario)
}{
	{14, (*scenario).uploadOverHTTP},
	{10, (*scenario).uploadThroughClient},
	{2, (*scenario).submitFile},
	{1, (*scenario).raceUploads},
	{1, (*scenario).raceUploadAndDelete},
	{6, (*scenario).abandonAssign},
	{9, (*scenario).deleteLiveFile},
	{12, (*scenario).lookUpFile},
	{45, (*scenario).readFile},
}

func (s *scenario) runRandomScenario() {
	s.pickRoute()
	draw := s.random.IntN(100)
	for _, entry := range scenarioMix {
		draw -= entry.percent
		if draw < 0 {
			entry.run(s)
			break
		}
	}
	if s.files.getLiveBytes() > s.config.MaxLiveBytes {
		s.deleteLiveFile()
	}
}

// pickRoute sends the HTTP requests of half the scenarios through a gateway, if there is one.
func (s *scenario) pickRoute() {
	if len(s.config.GatewayAddresses) > 0 && s.random.IntN(2) == 0 {
		s.http.gateway = s.pickAddress(s.config.GatewayAddresses)
	}
}

func (s *scenario) pickAddress(addresses []string) string {
	return addresses[s.random.IntN(len(addresses))]
}

func (s *scenario) pickMetadataNode() string { return s.pickAddress(s.config.MetadataAddresses) }

// findReplicas returns f's last known replicas. If none are known, any volume
// server will do, since it redirects.
func (s *scenario) findReplicas(f *file) []string {
	if replicas := s.files.getReplicas(f.volume); replicas != nil {
		return replicas
	}
	if replicas := s.refreshReplicas(f, history.LookupVolume); replicas != nil {
		return replicas
	}
	return []string{s.pickAddress(s.config.VolumeAddresses)}
}

func (s *scenario) refreshReplicas(f *file, kind history.Kind) []string {
	outcome, replicas := s.http.lookUp(s.pickMetadataNode(), f, kind)
	if outcome != history.OK {
		return nil
	}
	s.cacheReplicas(f, replicas)
	return replicas
}

func (s *scenario) cacheReplicas(f *file, replicas []string) {
	if s.http.gateway == "" {
		s.files.setReplicas(f.volume, replicas)
	}
}

// assignFiles returns count files with their content, or none on failure.
func (s *scenario) assignFiles(count int) ([]*file, []string) {
	files, replicas := s.http.assign(s.pickMetadataNode(), count)
	for _, f := range files {
		f.content = s.files.pickContent(s.random)
		s.cacheReplicas(f, replicas)
	}
	return files, replicas
}

func (s *scenario) abandonAssign() {
	s.http.assign(s.pickMetadataNode(), 1+s.random.IntN(100))
}

func (s *scenario) uploadOverHTTP() {
	count := 1
	if s.random.IntN(10) == 0 {
		count += s.random.IntN(4)
	}
	files, replicas := s.assignFiles(count)
	for _, f := range files {
		s.files.addFile(f)
		useMultipart := s.random.IntN(4) == 0
		outcome := s.http.upload(s.pickAddress(replicas), f, f.content, useMultipart)
		if outcome != history.OK || s.random.IntN(20) == 0 {
			outcome = s.http.upload(s.pickAddress(replicas), f, f.content, useMultipart)
		}
		if outcome == history.OK {
			s.savedCount.Add(1)
		}
		s.observeFile(f)
	}
}

func (s *scenario) uploadThroughClient() {
	s.addSavedFile(s.goClient.upload(s.files.pickContent(s.random)))
}

func (s *scenario) submitFile() {
	address := s.pickAddress(slices.Concat(s.config.MetadataAddresses, s.config.VolumeAddresses))
	s.addSavedFile(s.http.submit(address, s.files.pickContent(s.random)))
}

func (s *scenario) addSavedFile(f *file) {
	if f != nil {
		s.files.addFile(f)
		s.savedCount.Add(1)
		s.observeFile(f)
	}
}

// raceUploads sends different content of one size to two replicas at once.
func (s *scenario) raceUploads() {
	files, replicas := s.assignFiles(1)
	for _, f := range files {
		f.content.size = max(f.content.size, 16)
		f.otherContent = content{seed: s.random.Uint64(), size: f.content.size}
		s.raceContents(f, replicas)
	}
}

func (s *scenario) raceContents(f *file, replicas []string) {
	s.files.addFile(f)
	first, second := s.pickAddress(replicas), s.pickAddress(replicas)
	if index := slices.IndexFunc(replicas, s.http.hasAlias); index >= 0 { // two processes may be that replica
		first, second = replicas[index], replicas[index]
	}
	runConcurrently(
		func() { s.http.upload(first, f, f.content, false) },
		func() { s.http.upload(second, f, f.otherContent, false) },
	)
	s.readEveryReplica(f)
}

// raceUploadAndDelete ends with a late retry of the upload, which must not
// bring the file back.
func (s *scenario) raceUploadAndDelete() {
	files, replicas := s.assignFiles(1)
	for _, f := range files {
		s.files.addFile(f)
		first, second := s.pickAddress(replicas), s.pickAddress(replicas)
		runConcurrently(
			func() { s.http.upload(first, f, f.content, false) },
			func() { s.http.delete(second, f) },
		)
		s.http.delete(s.pickAddress(replicas), f)
		s.http.upload(s.pickAddress(replicas), f, f.content, false)
		s.readEveryReplica(f)
	}
}

// deleteLiveFile reads the file before the delete, which would otherwise hide
// its loss, and which fills any cache that the delete must then invalidate.
func (s *scenario) deleteLiveFile() {
	f := s.files.takeLiveFile(s.random)
	if f == nil {
		return
	}
	s.readEveryReplica(f)
	var outcome history.Outcome
	switch replicas := s.findReplicas(f); s.random.IntN(3) {
	case 0:
		outcome = s.goClient.delete(f)
	case 1:
		outcome = s.http.delete(s.pickAddress(replicas), f)
	default:
		outcome = slices.Max(sendToEach(replicas, func(address string) history.Outcome { return s.http.delete(address, f) }))
	}
	if !outcome.IsDefinite() {
		s.files.addLiveFile(f)
	}
	runConcurrently(func() { s.readEveryReplica(f) }, s.newLookup(f))
}

func (s *scenario) lookUpFile() {
	if f := s.pickDecidedFile(); f != nil {
		s.refreshReplicas(f, []history.Kind{history.LookupFile, history.LookupVolume}[s.random.IntN(2)])
	}
}

func (s *scenario) readFile() {
	f := s.pickDecidedFile()
	if f == nil {
		return
	}
	var part byteRange
	if f.content.size > 0 && s.random.IntN(4) == 0 {
		part.offset = s.random.IntN(f.content.size)
		part.length = 1 + s.random.IntN(f.content.size-part.offset)
	}
	switch draw := s.random.IntN(20); {
	case draw < 5:
		s.goClient.read(f, part)
	case draw < 6:
		s.goClient.stat(f)
	case draw < 7:
		s.http.stat(s.pickAddress(s.findReplicas(f)), f)
	case draw < 8:
		s.http.revalidate(s.pickAddress(s.findReplicas(f)), f)
	case draw < 9:
		s.http.read(s.pickAddress(slices.Concat(s.config.MetadataAddresses, s.config.VolumeAddresses)), f, part)
	default:
		s.http.read(s.pickAddress(s.findReplicas(f)), f, part)
	}
}

// observeFile reads and looks up a file right after a write to it.
func (s *scenario) observeFile(f *file) {
	address := s.pickAddress(s.findReplicas(f))
	runConcurrently(func() { s.http.read(address, f, byteRange{}) }, s.newLookup(f))
}

// newLookup returns a lookup of f that does not use the scenario's random
// source, and so can run beside the scenario.
func (s *scenario) newLookup(f *file) func() {
	address := s.pickMetadataNode()
	return func() { s.http.lookUp(address, f, history.LookupFile) }
}

// readEveryReplica reads directly and at full speed, whatever the scenario's route.
func (s *scenario) readEveryReplica(f *file) {
	direct := *s
	direct.http = s.directHTTP
	sendToEach(direct.findReplicas(f), func(address string) history.Outcome { return direct.http.read(address, f, byteRange{}) })
}

func sendToEach(addresses []string, send func(address string) history.Outcome) []history.Outcome {
	outcomes := make([]history.Outcome, len(addresses))
	var running sync.WaitGroup
	for i, address := range addresses {
		running.Go(func() { outcomes[i] = send(address) })
	}
	running.Wait()
	return outcomes
}

func runConcurrently(first, second func()) {
	var running sync.WaitGroup
	running.Go(first)
	second()
	running.Wait()
}
