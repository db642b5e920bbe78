package features

import (
	"fmt"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"
)

// credentialLifetime is the time from a credential's creation to its revocation.
const credentialLifetime = 3 * time.Second

type credential struct {
	name, variant string
	// sendRequest completes the event with a request that needs the credential.
	sendRequest func(*scenario, *Event)
}

func (s *scenario) createProbeFiles() {
	var e Event
	s.probeFile, e = s.uploadFile(revokedCollection)
	require.True(s.t, e.isSuccess(), "%v", e)
	// The saved file keeps the volume of this id from being dropped.
	unused, _, e := s.assignFile(revokedCollection)
	require.True(s.t, e.isSuccess(), "%v", e)
	s.unusedID = unused.id
}

func (s *scenario) useCredential(c *credential) Event {
	e := Event{Kind: Authenticate, Variant: c.variant, Subject: c.name}
	c.sendRequest(s, &e)
	s.events.add(e)
	return e
}

func (s *scenario) useRandomCredential() {
	if credentials := s.credentials.getAll(); len(credentials) > 0 {
		s.useCredential(pickSkewed(s, credentials, 4))
	}
}

// revokeCredential offers c to the other scenarios, and then repeats a command until it has revoked c. A command that
// fails may have done that too, and its repetition may then fail forever, so there are at most attemptCount.
func (s *scenario) revokeCredential(c *credential, attemptCount int, arguments ...string) (failureCount int) {
	s.credentials.add(c)
	time.Sleep(credentialLifetime)
	use := func(s *scenario) { s.useCredential(c) }
	for ; failureCount < attemptCount; failureCount++ {
		s.runConcurrently(use, use, use, use) // fills the caches
		_, e := s.runCommand(arguments...)
		e.Kind, e.Variant, e.Subject = Revoke, c.variant, c.name
		if s.events.add(e); e.isSuccess() {
			s.runConcurrently(use, use, use, use, use, use)
			break
		}
	}
	return failureCount
}

func (s *scenario) cycleNamedToken() {
	name := fmt.Sprint("app-", s.number)
	token, e := s.runCommand("admin", "token", "create", name, "--collection", plainCollection+","+revokedCollection)
	if !e.isSuccess() {
		return
	}
	s.revokeCredential(&credential{name, "named token", func(s *scenario, e *Event) {
		if s.drawOneIn(2) {
			s.sendToNode(e, s.pickNode(s.cluster.MetadataNodes), http.MethodPost, "/dir/assign?collection="+plainCollection, nil, "Authorization", "Bearer "+token)
		} else {
			s.sendToNode(e, s.pickFileNode(), http.MethodDelete, "/"+s.unusedID, nil, "Authorization", "Bearer "+token)
		}
	}}, 3, "admin", "token", "revoke", name)
}

func (s *scenario) cycleAccessKey() {
	output, e := s.runCommand("admin", "access-key", "create")
	if !e.isSuccess() {
		return
	}
	key := parseAccessKey(output)
	s.revokeCredential(&credential{key.AccessKey, "access key", func(s *scenario, e *Event) {
		s.sendToS3(e, key, http.MethodGet, bucketPath+"?max-keys=1", nil)
	}}, 3, "admin", "access-key", "delete", key.AccessKey)
}

// cycleReadKey names each credential after its key, which a failed replacement may leave unchanged.
func (s *scenario) cycleReadKey() {
	key, e := s.runCommand("admin", "collection", "key", revokedCollection)
	if !e.isSuccess() {
		return
	}
	name := fmt.Sprintf("read key %.12s", key)
	if s.hasFailedReplacement { // It may still take effect.
		s.events.add(Event{Kind: Revoke, Variant: "read key", Subject: name, Start: e.Start, End: e.End})
	}
	target := "/" + s.probeFile.id + "?jwt=" + signReadToken(key, s.probeFile.id, time.Now().Add(24*time.Hour))
	s.hasFailedReplacement = s.revokeCredential(&credential{name, "read key", func(s *scenario, e *Event) {
		s.sendToNode(e, s.pickFileNode(), http.MethodGet, target, nil)
	}}, 1, "admin", "collection", "key", revokedCollection, "--replace") > 0
}

// probePrivateFile reads a private file without a valid token, or with one that expires meanwhile.
func (s *scenario) probePrivateFile() {
	files := s.files.getAll()
	if len(files) == 0 {
		return
	}
	f := pickSkewed(s, files, 100)
	if f.collection != privateCollection || !f.isSaved.Load() || f.isDeleting.Load() {
		return
	}
	expiry := time.Now().Add(2 * time.Second).Truncate(time.Second)
	variant, token, validity := "no read token", "", time.Duration(0)
	switch s.random.IntN(4) {
	case 0:
		variant, token = "token of another file", signReadToken(s.readKey, s.probeFile.id, expiry.Add(time.Hour))
		if other := pickElement(s, files); other.collection == privateCollection && other != f {
			token = signReadToken(s.readKey, other.id, expiry.Add(time.Hour))
		}
	case 1:
		variant, token = "admin token", s.cluster.Token
	case 2:
		variant, token, validity = "expiring read token", signReadToken(s.readKey, f.id, expiry), time.Until(expiry)
	}
	name := fmt.Sprint(f.id, " ", s.number)
	s.events.add(Event{Kind: Revoke, Variant: variant, Subject: name, Start: s.getTime() + validity - clockTolerance, End: s.getTime() + validity, Status: http.StatusOK})
	c := &credential{name, variant, func(s *scenario, e *Event) {
		s.sendToNode(e, s.pickFileNode(), pickElement(s, []string{http.MethodGet, http.MethodHead}), "/"+f.id+"?jwt="+token, nil)
		if e.Status == http.StatusNotFound && f.isDeleting.Load() {
			e.Status = 0
		}
	}}
	if s.useCredential(c); validity > 0 {
		time.Sleep(time.Until(expiry))
		s.useCredential(c)
	}
}

// clockTolerance covers the time between the readings of the wall clock and of the record's clock.
const clockTolerance = 100 * time.Millisecond
