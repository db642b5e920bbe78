package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

const (
	publicCollection, privateCollection = "public", "private"
	expiryTolerance                     = 10 * time.Second
	// clockStepEffect is how long after a wrong clock a volume may still give out keys with a late expiry.
	clockStepEffect    = 90 * time.Second
	maxClassFileCount  = 40
	simulatedTokenLife = 10 * 365 * 24 * time.Hour // Beyond every clock step.
)

// collectionSet is what the application knows of collections.
type collectionSet struct {
	isCreating, isCreated bool
	files                 []*classFile
	tokens                []*namedToken
	// hasFullCollection is set once fullCollection has reached its quota.
	hasFullCollection bool
	// replacementTime is when the last acknowledged replacement of the read key began.
	replacementTime time.Duration
	// wrongClockTimes has the last time at which the clock of each machine was known to be wrong.
	wrongClockTimes map[*machine]time.Duration
	// wrongMajorityTime is the last time at which that held for a majority of the metadata nodes.
	wrongMajorityTime time.Duration
}

// classFile is a saved file that is private or expires.
type classFile struct {
	id, token                             string
	content                               *content
	isPrivate, isGone, mayBeLost          bool
	ttl, startTime, savedTime, issuedTime time.Duration
	// goneTime is that of the first 404.
	goneTime time.Time
	// verifiedRound is the last round after whose faults the file got 200 or 404.
	verifiedRound *round
}

// hasCollections creates the collections in one seed of two, once the cluster is finalized.
func (s *simulation) hasCollections() bool {
	c := &s.collections
	if !c.isCreated && !c.isCreating && rand.New(rand.NewPCG(s.seed, 4)).IntN(2) == 0 {
		c.isCreating = true
		c.isCreated = s.runAdmin(10*time.Second, "collection create %s", publicCollection) == nil &&
			s.runAdmin(10*time.Second, "collection create %s --private", privateCollection) == nil
		if !c.isCreated {
			s.sleep(5 * time.Second)
		}
		c.isCreating = false
	}
	return c.isCreated
}

// drawUploader puts some of the files that all invariants check into a collection.
func (s *simulation) drawUploader() *client.Client {
	if s.collections.isCreated && s.drawOneIn(3) {
		return s.goClient.WithCollection(publicCollection)
	}
	return s.goClient
}

// recordWrongClocks is called before and after each clock step, and before each check.
func (s *simulation) recordWrongClocks() {
	c, now, wrongCount := &s.collections, harness.GetElapsed(), 0
	if c.wrongClockTimes == nil {
		c.wrongClockTimes = map[*machine]time.Duration{}
	}
	for _, m := range s.machines {
		if m.clockOffset != 0 {
			c.wrongClockTimes[m] = now
		}
		// The readings of one round of calls may be a second apart.
		if last, found := c.wrongClockTimes[m]; found && now-last < time.Second && m.role == metadataRole {
			wrongCount++
		}
	}
	if wrongCount > len(s.metadataAddresses)/2 {
		c.wrongMajorityTime = now
	}
}

var _ = register(&operations,
	operation{name: "upload a private or expiring file", weight: 1, run: func(s *simulation) bool { return s.hasCollections() && s.uploadClassFile() }},
	operation{name: "read a private or expiring file", weight: 2, run: func(s *simulation) bool {
		return len(s.collections.files) > 0 && s.readClassFile(drawElement(s, s.collections.files)).isSuccess()
	}},
	operation{name: "read with an expired token", weight: 1, run: func(s *simulation) bool {
		private := slices.DeleteFunc(slices.Clone(s.collections.files), func(f *classFile) bool { return !f.isPrivate })
		return len(private) > 0 && s.readWithExpiredToken(drawElement(s, private))
	}},
)

var _ = register(&faults, fault{name: "replace a read key", severity: tolerated, inject: func(s *simulation, _ *machine) bool {
	startTime := harness.GetElapsed()
	if !s.hasCollections() || s.runAdmin(15*time.Second, "collection key %s --replace", privateCollection) != nil {
		return false
	}
	s.collections.replacementTime = max(s.collections.replacementTime, startTime)
	return true
}})

func (s *simulation) hasAcceptedLoss() bool {
	return s.round.mayHaveLostRequests() &&
		slices.ContainsFunc(slices.Collect(maps.Keys(s.round.appliedRemedies)), func(name string) bool { return strings.Contains(name, "loss") })
}

// giveUpClassFile reports whether the operator may delete id, which has no holder. A saved classFile needs the loss of two servers.
func (s *simulation) giveUpClassFile(id fileid.ID) bool {
	for _, f := range s.collections.files {
		if parsed, _ := fileid.Parse(f.id); parsed.Volume == id.Volume && parsed.Key() == id.Key() {
			f.mayBeLost = f.mayBeLost || s.round.mayHaveLostRequests()
			return f.mayBeLost
		}
	}
	return true
}

func (f *classFile) isOverdue(now time.Duration) bool {
	return f.ttl != 0 && now > f.savedTime+f.ttl+expiryTolerance
}

// recordClassAnswer passes only failures to the invariants, which know no classFile.
func (s *simulation) recordClassAnswer(a *answer) *answer {
	if a.status == 0 || a.status >= http.StatusInternalServerError {
		return s.recordAnswer(a)
	}
	fmt.Fprintln(s.trace, a)
	s.monitor.addCount(fmt.Sprintf("answer: %s of a private or expiring file %d", a.kind, a.status))
	return a
}

func (s *simulation) uploadClassFile() bool {
	f := &classFile{isPrivate: s.drawOneIn(2), content: s.newContent(), startTime: harness.GetElapsed()}
	f.content.size = markerLength + 16
	store := s.goClient
	if f.isPrivate {
		store = store.WithCollection(privateCollection)
	}
	if !f.isPrivate || s.drawOneIn(3) {
		f.ttl = drawElement(s, []time.Duration{3 * time.Second, 40 * time.Second})
		store = store.WithTTL(f.ttl)
	}
	a := newAnswer(uploadRequest, goClientRoute, nil)
	s.callGoClient(a, http.StatusCreated, func(ctx context.Context) error {
		info, err := store.Upload(ctx, bytes.NewReader(f.content.getBytes()), client.Attributes{})
		f.id = info.ID
		return err
	})
	if f.savedTime = harness.GetElapsed(); s.recordClassAnswer(a).isSuccess() {
		files := s.collections.files
		s.collections.files = append(files[max(0, len(files)-maxClassFileCount):], f)
	}
	return a.isSuccess()
}

// drawReadToken returns none, that of another file, the file's earlier one, or a new one.
func (s *simulation) drawReadToken(f *classFile) (token string, isValid bool) {
	switch other := drawElement(s, s.collections.files); {
	case !f.isPrivate:
		return "", true
	case s.drawOneIn(3) && other != f:
		return other.token, false
	case f.token == "" || s.drawOneIn(3):
		a := newAnswer(lookupRequest, goClientRoute, nil)
		s.callGoClient(a, http.StatusOK, func(ctx context.Context) (err error) {
			token, err = s.goClient.IssueReadToken(ctx, f.id, simulatedTokenLife)
			return err
		})
		if s.recordClassAnswer(a).isSuccess() {
			f.token, f.issuedTime = token, harness.GetElapsed()
		}
	}
	return f.token, f.token != "" && f.issuedTime >= s.collections.replacementTime
}

func (s *simulation) readClassFile(f *classFile) *answer {
	token, isValid := s.drawReadToken(f)
	return s.readWithToken(f, token, func() bool { return isValid })
}

// readWithExpiredToken reports whether the read got 401.
func (s *simulation) readWithExpiredToken(f *classFile) bool {
	// The leeway covers the rounding of the expiry, and clocks that agree within a second.
	const lifetime, leeway = time.Second, 3 * time.Second
	var token string
	startTime, a := harness.GetElapsed(), newAnswer(lookupRequest, goClientRoute, nil)
	s.callGoClient(a, http.StatusOK, func(ctx context.Context) (err error) {
		token, err = s.goClient.IssueReadToken(ctx, f.id, lifetime)
		return err
	})
	if !s.recordClassAnswer(a).isSuccess() {
		return false
	}
	s.sleep(lifetime + leeway)
	return s.readWithToken(f, token, func() bool {
		s.recordWrongClocks()
		return s.collections.wrongMajorityTime >= startTime-time.Second
	}).status == http.StatusUnauthorized
}

// readWithToken calls mayBeValid after the answer.
func (s *simulation) readWithToken(f *classFile, token string, mayBeValid func() bool) *answer {
	a, wasGone := newAnswer(readRequest, s.drawRoute(new(file)), nil), f.isGone
	var data []byte
	if a.route == goClientRoute {
		s.callGoClient(a, http.StatusOK, func(ctx context.Context) error {
			download, err := s.goClient.WithReadToken(token).Get(ctx, f.id)
			if err == nil {
				data, err = io.ReadAll(download)
				err = errors.Join(err, download.Close())
			}
			return err
		})
	} else {
		data = s.sendHTTP(a, http.MethodGet, f.id+"?jwt="+token, nil)
	}
	s.recordClassAnswer(a)
	violation := s.findExpiryViolation(f, a, wasGone)
	if a.isSuccess() && (!mayBeValid() || !bytes.Equal(data, f.content.getBytes())) {
		violation = "a file is served without a valid token, or with other content"
	}
	if violation != "" {
		s.failf("Collections: %s: %+v: %v", violation, *f, a)
	}
	if !f.isGone && a.status == http.StatusNotFound {
		f.isGone, f.goneTime = true, time.Now()
	}
	return a
}

func (s *simulation) mayHaveExpired(f *classFile) bool {
	s.recordWrongClocks()
	return f.ttl != 0 && (harness.GetElapsed() >= f.startTime+f.ttl || s.collections.wrongMajorityTime >= f.startTime-time.Second)
}

// mayExpireLate reports whether any clock was wrong since clockStepEffect before the upload of f.
func (s *simulation) mayExpireLate(f *classFile) bool {
	s.recordWrongClocks()
	wrongTimes := slices.Collect(maps.Values(s.collections.wrongClockTimes))
	return slices.ContainsFunc(wrongTimes, func(last time.Duration) bool { return last > f.startTime-clockStepEffect })
}

func (s *simulation) findExpiryViolation(f *classFile, a *answer, wasGone bool) string {
	switch {
	case a.status == http.StatusNotFound && !s.mayHaveExpired(f) && !f.mayBeLost && !s.hasAcceptedLoss():
		return "a file is gone before its time"
	case a.isSuccess() && wasGone:
		return "an expired file is served again"
	case a.isSuccess() && f.isOverdue(a.startTime) && !s.mayExpireLate(f) && s.maxSeverity != disaster:
		return "a file is served after its time"
	}
	return ""
}
