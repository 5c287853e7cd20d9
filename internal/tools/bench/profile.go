package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"
)

// profileSurge writes CPU profiles of the driver and of each local node, from
// SurgeAt to Duration.
func (r *run) profileSurge(ctx context.Context) error {
	if err := os.MkdirAll(r.options.ProfileDirectory, 0o755); err != nil {
		return err
	}
	if err := sleepFor(ctx, r.options.SurgeAt-r.getTime()); err != nil {
		return err
	}
	duration := max(r.options.Duration-r.options.SurgeAt, time.Second)
	var group sync.WaitGroup
	writeProfile := func(name string, write func(io.Writer) error) {
		group.Go(func() {
			file, err := os.Create(filepath.Join(r.options.ProfileDirectory, name+".pprof"))
			if err == nil {
				err = errors.Join(write(file), file.Close())
			}
			if err != nil { // as for a node that a fault killed
				r.options.reportEvent("No CPU profile of %s: %v", name, err)
			}
		})
	}
	writeProfile("driver", func(output io.Writer) error {
		if err := pprof.StartCPUProfile(output); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		return sleepFor(ctx, duration)
	})
	for index := range r.options.Local.NodeCount {
		writeProfile(fmt.Sprintf("node%d", index), func(output io.Writer) error {
			return r.cluster.fetchProfile(ctx, index, duration, output)
		})
	}
	group.Wait()
	return nil
}

func (c *cluster) fetchProfile(ctx context.Context, index int, duration time.Duration, output io.Writer) error {
	scheme := "http"
	if c.tls != nil {
		scheme = "https"
	}
	url := fmt.Sprintf("%s://%s/debug/pprof/profile?seconds=%d", scheme, c.local.HTTPAddress(index), duration/time.Second)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: c.tls, DisableKeepAlives: true}}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s returned %s", url, response.Status)
	}
	_, err = io.Copy(output, response.Body)
	return err
}
