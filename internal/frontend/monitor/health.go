package monitor

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc/status"
)

type healthCheck struct {
	name string
	run  func() error
}

// healthChecks answers 503 if any check fails. As in etcd and Kubernetes,
// ?verbose lists every check and ?exclude=NAME skips one.
type healthChecks []healthCheck

func (checks healthChecks) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	query, code := request.URL.Query(), http.StatusOK
	var report strings.Builder
	for _, check := range checks {
		if slices.Contains(query["exclude"], check.name) {
			fmt.Fprintf(&report, "[+]%s excluded\n", check.name)
		} else if err := check.run(); err != nil {
			code = http.StatusServiceUnavailable
			fmt.Fprintf(&report, "[-]%s failed: %s\n", check.name, status.Convert(err).Message())
		} else {
			fmt.Fprintf(&report, "[+]%s ok\n", check.name)
		}
	}
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	writer.WriteHeader(code)
	if code != http.StatusOK || query.Has("verbose") {
		fmt.Fprint(writer, report.String())
	}
	if code == http.StatusOK {
		fmt.Fprintln(writer, "ok")
	}
}

// newReadinessChecks describes the node, not any one shard: a shard that
// splits or loses its quorum must not take its nodes out of a load balancer.
func newReadinessChecks(options Options) healthChecks {
	return healthChecks{
		{"serving", options.Server.CheckReady},
		{"leaders", func() error {
			started, err := options.GetNode()
			if err != nil {
				return err
			}
			// With one replica, this would be a check of one shard.
			load := started.GetLoad()
			count := int(load.ReplicaCount - load.FrozenReplicaCount)
			if count > 1 && started.Stats().LeaderlessCount >= count {
				return fmt.Errorf("none of the node's %d replicas has a leader with a quorum", count)
			}
			return nil
		}},
		{"address", func() error {
			started, err := options.GetNode()
			if err != nil {
				return err
			}
			return started.CheckDialBack()
		}},
		{"caught_up", options.CheckCaughtUp},
	}
}
