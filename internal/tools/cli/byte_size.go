package cli

import (
	"fmt"
	"strconv"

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
	if err != nil || int64(size) < 0 {
		return fmt.Errorf("size is %q; expected one such as 512MiB", text)
	}
	*s = byteSize(size)
	return nil
}
