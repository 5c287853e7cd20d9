package cli

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzAppendQuoted(f *testing.F) {
	for _, text := range []string{"", "plain text~", `{"a":"\n"}`, "\x1f", "\x7f", "é\xff"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		require.Equal(t, "x"+strconv.Quote(text), string(appendQuoted([]byte("x"), []byte(text))))
	})
}
