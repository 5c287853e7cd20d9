package layout

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	codeBlockPattern    = regexp.MustCompile("(?s)```.*?```")
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuationPattern  = regexp.MustCompile(`[^\w -]`)
)

// listAnchors returns the anchors that GitHub gives to the headings of the Markdown file at path.
func listAnchors(t *testing.T, path string) (anchors []string) {
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, heading := range headingPattern.FindAllStringSubmatch(string(page), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksOfManualResolve(t *testing.T) {
	paths, err := filepath.Glob("../../docs/*.md")
	require.NoError(t, err)
	for _, path := range append(paths, "../../README.md", "../../CHANGELOG.md") {
		page, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(string(page), ""), -1) {
			target := path
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(path), link[1])
			}
			_, err := os.Stat(target)
			if assert.NoError(t, err, path) && link[2] != "" {
				assert.Contains(t, listAnchors(t, target), link[2], "%s links to %s", path, target)
			}
		}
	}
}
