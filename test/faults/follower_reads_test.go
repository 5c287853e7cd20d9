package faults

import (
	"errors"
	"regexp"
	"testing"

	"github.com/finchline/splitkv/test/harness"
)

func TestFaultsWithFollowerReads(t *testing.T) {
	t.Parallel()
	a := startAuditOfBinary(t, harness.GetBinary(t), "--eager-follower-reads")
	for index, f := range singleFaults {
		a.waitForFollowerReads()
		plan := newRandomPlan(&f)
		plan.targetsLeader = index%2 == 1
		a.runUntilHit(plan)
	}
	a.finish()
}

func (a *audit) waitForFollowerReads() {
	pattern := regexp.MustCompile(`(?m)^\w*follower_reads_total\S* [1-9]`)
	waitUntil(a.t, "a follower serves reads", func() error {
		for index := range a.cluster.Endpoints() {
			if _, metrics := harness.FetchURL(a.t, "http://"+a.cluster.HTTPAddress(index)+"/metrics", nil); pattern.MatchString(metrics) {
				return nil
			}
		}
		return errors.New("follower_reads_total is 0 on every node")
	})
}
