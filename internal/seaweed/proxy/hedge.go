package proxy

import (
	"slices"
	"time"
)

// hedgeDelay exceeds the usual time of a hard disk, and leaves a lookup the time for two more servers.
const hedgeDelay = 200 * time.Millisecond

// rotateURLs returns a copy of urls that starts with the one that key selects.
func rotateURLs(urls []string, key uint64) []string {
	first := key % uint64(max(len(urls), 1))
	return slices.Concat(urls[first:], urls[:first])
}

// callHedged returns the first result of attempt, or the errors of all urls. It starts the next attempt after a
// failure or hedgeDelay. The other attempts end by their own timeouts, and their results go to discard.
func callHedged[T any](urls []string, attempt func(url string) (T, error), discard func(T)) (value T, failures []error) {
	type result struct {
		value T
		err   error
	}
	results, done := make(chan result), make(chan struct{})
	defer close(done)
	for index := 0; len(failures) < len(urls); index++ {
		var hedge <-chan time.Time
		if index < len(urls) {
			hedge = time.After(hedgeDelay)
			go func() {
				value, err := attempt(urls[index])
				select {
				case results <- result{value, err}:
				case <-done:
					if err == nil {
						discard(value)
					}
				}
			}()
		}
		select {
		case r := <-results:
			if r.err == nil {
				return r.value, nil
			}
			failures = append(failures, r.err)
		case <-hedge:
		}
	}
	return value, failures
}
