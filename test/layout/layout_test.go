package layout

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/finchline/splitkv/"

// layers lists the directories from the lowest layer up, as docs/architecture.md describes them.
var layers = []string{
	"internal/base", "api", "internal/platform", "internal/flow", "internal/protocol", "client", "internal/storage",
	"internal/shard", "internal/cluster", "internal/node", "internal/frontend", "internal/daemon", "internal/tools",
}

func findLayerIndex(t *testing.T, importPath string) int {
	index := slices.IndexFunc(layers, func(layer string) bool {
		return strings.HasPrefix(importPath+"/", modulePrefix+layer+"/")
	})
	require.GreaterOrEqual(t, index, 0, "%s is in no layer", importPath)
	return index
}

func TestPackagesImportNoHigherLayer(t *testing.T) {
	output, err := exec.Command("go", "list", "-C", "../..", "-f", `{{.ImportPath}} {{join .Imports " "}}`,
		"./api/...", "./client/...", "./internal/...").Output()
	require.NoError(t, err)
	require.NotEmpty(t, output)
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		layerIndex := findLayerIndex(t, paths[0])
		for _, imported := range paths[1:] {
			if strings.HasPrefix(imported, modulePrefix) {
				assert.LessOrEqual(t, findLayerIndex(t, imported), layerIndex, "%s imports %s", paths[0], imported)
			}
		}
	}
}
