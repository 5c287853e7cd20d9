// Package knownbugs marks the tests of open bugs as expected to fail.
//
// Each bug in docs/known-issues.md has a test whose name starts with TestKnownBug.
package knownbugs

import "testing"

// ExpectFailure ends a test of the open bug with the given ID. The test fails as usual if its
// set-up does. An unexpected pass is only reported, because some bugs do not show in every run.
func ExpectFailure(t testing.TB, id string, hasFailed bool, observation string) {
	t.Helper()
	if hasFailed {
		t.Skipf("EXPECTED FAILURE of %s: %s", id, observation)
	}
	t.Skipf("UNEXPECTED PASS of %s: %s", id, observation)
}
