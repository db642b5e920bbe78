package features

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/s3client"
)

const (
	requestTimeout = 20 * time.Second
	// serviceTimeout detects a cluster that has stopped serving; it is no speed assertion.
	serviceTimeout = time.Minute
	retryInterval  = 200 * time.Millisecond
	// maxRunningScenarios bounds each kind of scenario while nodes do not respond.
	maxRunningScenarios = 64
)

// Load sends the requests, and records them.
type Load struct {
	t       testing.TB
	cluster *cluster.Cluster
	// gateways serve S3 too.
	gateways []*cluster.Node
	http     *http.Client
	seed     uint64
	getTime  func() time.Duration
	// leakTimeout is how long an audit waits for the collection of garbage.
	leakTimeout time.Duration
	// readKey signs the read tokens of privateCollection, and accessKey the S3 requests.
	readKey   string
	accessKey s3client.Client
	// probeFile is the only file of revokedCollection, and unusedID an id without a file.
	probeFile *file
	unusedID  string
	// hasFailedReplacement belongs to cycleReadKey.
	hasFailedReplacement bool

	events      list[Event]
	files       list[*file]
	prefixes    list[*prefix]
	resumables  list[*resumable]
	credentials list[*credential]
	stripes     stripeObserver

	scenarioCount atomic.Uint64
	stopScenarios func()
}

// list is a slice that only grows, and is safe for concurrent use.
type list[T any] struct {
	mutex    sync.Mutex
	elements []T
}

func (l *list[T]) add(element T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.elements = append(l.elements, element)
}

func (l *list[T]) getAll() []T {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.elements)
}

// StartLoad creates the collections and the bucket in a cluster with credentials and an index, and starts the load.
// getTime is the clock of the record.
func StartLoad(t testing.TB, c *cluster.Cluster, gateways []*cluster.Node, seed uint64, getTime func() time.Duration) *Load {
	transport := &http.Transport{TLSClientConfig: c.TLS, MaxIdleConnsPerHost: maxRunningScenarios, IdleConnTimeout: requestTimeout}
	l := &Load{t: t, cluster: c, gateways: gateways, http: &http.Client{Transport: transport}, seed: seed, getTime: getTime, leakTimeout: defaultLeakTimeout}
	s := l.newScenario()
	s.createCollections()
	s.createBucket()
	s.createProbeFiles()

	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	l.stopScenarios = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(l.stopScenarios)
	startLoop := func(perSecond, concurrency int, run func(*scenario)) {
		running.Go(func() { l.runOpenLoop(ctx, perSecond, concurrency, run) })
	}
	startLoop(20, maxRunningScenarios, func(s *scenario) { s.uploadFile(pickElement(s, collections)) })
	startLoop(100, maxRunningScenarios, (*scenario).readRandomFile)
	startLoop(5, maxRunningScenarios, (*scenario).deleteRandomFile)
	startLoop(30, maxRunningScenarios, (*scenario).raceObjectRequests)
	startLoop(20, maxRunningScenarios, (*scenario).readRandomPrefix)
	startLoop(5, maxRunningScenarios, (*scenario).raceInMultipartUpload)
	startLoop(3, maxRunningScenarios, (*scenario).runResumableUpload)
	startLoop(20, maxRunningScenarios, (*scenario).probePrivateFile)
	startLoop(40, maxRunningScenarios, (*scenario).useRandomCredential)
	startLoop(1, 1, (*scenario).cycleNamedToken)
	startLoop(1, 1, (*scenario).cycleAccessKey)
	startLoop(1, 1, (*scenario).cycleReadKey)
	startLoop(1, 1, (*scenario).sealAndObserveVolumes)
	startLoop(1, 1, (*scenario).confirmWipedDisks)
	return l
}

// runOpenLoop starts perSecond scenarios until ctx ends, and waits for them. It skips those beyond concurrency.
func (l *Load) runOpenLoop(ctx context.Context, perSecond, concurrency int, run func(*scenario)) {
	var running sync.WaitGroup
	defer running.Wait()
	slots := make(chan struct{}, concurrency)
	for ticks := time.Tick(time.Second / time.Duration(perSecond)); ctx.Err() == nil; <-ticks {
		select {
		case slots <- struct{}{}:
			running.Go(func() {
				run(l.newScenario())
				<-slots
			})
		default:
		}
	}
}

// BeginOutage declares that the cluster need not serve until end is called.
func (l *Load) BeginOutage() (end func()) {
	start := l.getTime()
	return func() { l.events.add(Event{Kind: Outage, Start: start, End: l.getTime()}) }
}

// StopLoad waits for the last scenarios.
func (l *Load) StopLoad() { l.stopScenarios() }

// ListEvents returns the record so far.
func (l *Load) ListEvents() []Event { return l.events.getAll() }

// scenario is one sequence of requests on one goroutine. It only chooses what to send; CheckRecord verifies the responses.
type scenario struct {
	*Load
	number uint64
	random *rand.Rand
	// usesOnlyGateways is set where a request must succeed, since only a gateway hides a failed node.
	usesOnlyGateways bool
}

func (l *Load) newScenario() *scenario {
	number := l.scenarioCount.Add(1)
	return &scenario{Load: l, number: number, random: rand.New(rand.NewPCG(l.seed, number))}
}

// runConcurrently gives each function a scenario of its own.
func (l *Load) runConcurrently(functions ...func(*scenario)) {
	var running sync.WaitGroup
	for _, run := range functions {
		running.Go(func() { run(l.newScenario()) })
	}
	running.Wait()
}

func (s *scenario) drawOneIn(count int) bool { return s.random.IntN(count) == 0 }

func pickElement[T any](s *scenario, elements []T) T { return elements[s.random.IntN(len(elements))] }

// pickSkewed takes half of its results from the last recentCount elements.
func pickSkewed[T any](s *scenario, elements []T, recentCount int) T {
	if s.drawOneIn(2) {
		elements = elements[max(0, len(elements)-recentCount):]
	}
	return pickElement(s, elements)
}

// pickNode returns a gateway for half of the requests, and otherwise one of nodes.
func (s *scenario) pickNode(nodes []*cluster.Node) *cluster.Node {
	if s.usesOnlyGateways || s.drawOneIn(2) {
		nodes = s.gateways
	}
	return pickElement(s, nodes)
}

func computeDigest(content []byte) string { return fmt.Sprintf("%x", md5.Sum(content)) }

// redirectingTransport is a RoundTripper that follows redirects.
type redirectingTransport struct{ *http.Client }

func (t redirectingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return t.Do(request)
}

// exchangeRequest completes e with the times and the status, without recording it. header has names and values in turn.
// It returns an empty response after a transport error.
func (s *scenario) exchangeRequest(e *Event, client s3client.Client, method, target string, body []byte, header ...string) *s3client.Response {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	client.Transport, e.Start = redirectingTransport{s.http}, s.getTime()
	response, err := client.SendRequest(ctx, method, target, body, header...)
	if e.End = s.getTime(); err != nil {
		e.Status, e.Detail = 0, err.Error()
		if errors.Is(err, syscall.ECONNREFUSED) {
			e.Detail = refusedConnection
		}
		return &s3client.Response{}
	}
	if e.Status, e.Detail = response.Status, ""; !e.isSuccess() {
		e.Detail = fmt.Sprintf("%.300s", bytes.TrimSpace(response.Body))
	}
	return response
}

const refusedConnection = "connection refused"

// sendToNode is exchangeRequest for the native API and tus.
func (s *scenario) sendToNode(e *Event, node *cluster.Node, method, target string, body []byte, header ...string) *s3client.Response {
	e.Node = node.Name()
	return s.exchangeRequest(e, s3client.Client{Endpoint: node.URL("")}, method, target, body, header...)
}

// runCommand returns the standard output of a smalti command. The event has the status 200 if it succeeded, and otherwise 0.
func (s *scenario) runCommand(arguments ...string) (output string, e Event) {
	command := s.cluster.NewCommand(arguments...)
	var errorOutput strings.Builder
	command.Stderr, e.Start = &errorOutput, s.getTime()
	content, err := runWithTimeout(command)
	if e.End = s.getTime(); err != nil {
		e.Detail = fmt.Sprintf("smalti %v: %v: %.500s", arguments, err, cmp.Or(errorOutput.String(), content))
	} else {
		e.Status = http.StatusOK
	}
	return strings.TrimSpace(content), e
}

func runWithTimeout(command *exec.Cmd) (string, error) {
	var output strings.Builder
	command.Stdout = &output
	if err := command.Start(); err != nil {
		return "", err
	}
	defer time.AfterFunc(requestTimeout, func() { _ = command.Process.Kill() }).Stop()
	err := command.Wait()
	return output.String(), err
}

// repeatUntil returns the first result of attempt that isDone accepts, or the last one within timeout.
func repeatUntil(timeout time.Duration, isDone func(Event) bool, attempt func() Event) Event {
	for deadline := time.Now().Add(timeout); ; time.Sleep(retryInterval) {
		if e := attempt(); isDone(e) || time.Now().After(deadline) {
			return e
		}
	}
}

// requireService repeats attempt until it has a definite response, and records whether it got one.
func (s *scenario) requireService(attempt func() Event) Event {
	s.usesOnlyGateways = true
	e := repeatUntil(serviceTimeout, func(e Event) bool {
		if e.End-e.Start > requestTimeout/2 {
			s.t.Logf("slow attempt: %v", e)
		}
		return !e.isIndefinite()
	}, attempt)
	requirement := Event{Kind: RequireService, Subject: e.getLabel() + " " + e.Subject, Start: e.Start, End: e.End, Node: e.Node, Detail: e.Detail}
	if !e.isIndefinite() {
		requirement.Status = http.StatusOK
	}
	s.events.add(requirement)
	return e
}
