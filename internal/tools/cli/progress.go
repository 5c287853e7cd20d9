package cli

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// progressLogInterval spaces the lines of progress that go to a file or a pipe.
const progressLogInterval = time.Second

// progressPrinter shows one changing line of status on standard error. On a
// terminal it rewrites the line; elsewhere it appends the changes.
type progressPrinter struct {
	output     io.Writer
	isTerminal bool
	lastLine   string
	lastTime   time.Time
}

func newProgressPrinter(command *cobra.Command) *progressPrinter {
	file, isFile := command.ErrOrStderr().(*os.File)
	return &progressPrinter{output: command.ErrOrStderr(), isTerminal: isFile && term.IsTerminal(int(file.Fd()))}
}

func (p *progressPrinter) print(line string) {
	switch {
	case line == p.lastLine:
		return
	case p.isTerminal:
		// Wrapping is off while the line is written, so that it stays one row.
		fmt.Fprintf(p.output, "\r\x1b[K\x1b[?7l%s\x1b[?7h", line)
	case time.Since(p.lastTime) < progressLogInterval:
		return
	default:
		fmt.Fprintln(p.output, line)
	}
	p.lastLine, p.lastTime = line, time.Now()
}

// printNotice writes a line that stays, in place of any line of status on a terminal.
func (p *progressPrinter) printNotice(line string) {
	if p.isTerminal {
		line = "\r\x1b[K" + line
	}
	fmt.Fprintln(p.output, line)
}

// clear removes the line from a terminal, before a result or an error is printed.
func (p *progressPrinter) clear() {
	if p.isTerminal && p.lastLine != "" {
		fmt.Fprint(p.output, "\r\x1b[K")
		p.lastLine = ""
	}
}
