package cli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// byteSize is a flag value such as 512MiB or 2GB.
type byteSize int64

func (s *byteSize) Type() string { return "bytes" }

func (s *byteSize) String() string {
	if *s == 0 {
		return "0"
	}
	if text := humanize.IBytes(uint64(*s)); s.equals(text) {
		return text
	}
	return strconv.FormatInt(int64(*s), 10)
}

func (s *byteSize) equals(text string) bool {
	var parsed byteSize
	return parsed.Set(text) == nil && parsed == *s
}

func (s *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	// ParseBytes reads "1,5GB" as 15 GB, and rounds "0.5" down to zero, which means a default.
	if err != nil || int64(size) < 0 || strings.Contains(text, ",") || size == 0 && strings.ContainsAny(text, "123456789") {
		return fmt.Errorf("size is %q; expected one such as 512MiB", text)
	}
	*s = byteSize(size)
	return nil
}
