package compatibility_test

import (
	"path/filepath"
	"testing"

	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestPreviousReleaseRefusesCertificateWithPrefix(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for _, arguments := range [][]string{
		{"create-ca"}, {"create-node", "127.0.0.1"}, {"create-client", "unrestricted"}, {"create-client", "restricted", "--prefix", "order/"},
	} {
		harness.Run(t, append([]string{"cert", "--certs-dir", directory}, arguments...)...).RequireSuccess(t)
	}
	cluster := harness.StartCluster(t, localcluster.Options{
		Binary: harness.BuildRelease(t, harness.PreviousRelease), NodeCount: 1, CertsDirectory: directory,
	})
	runAs := func(name string, arguments ...string) harness.Result {
		files := security.GetClientFiles(directory, name)
		return harness.RunOn(t, cluster, append(arguments,
			"--cacert", filepath.Join(directory, security.CACertFile), "--cert", files.CertFile, "--key", files.KeyFile)...)
	}
	runAs("unrestricted", "put", "account/1", "secret").RequireSuccess(t)
	runAs("restricted", "get", "account/1").RequireFailure(t, exitUnavailable, "has role none")
}
