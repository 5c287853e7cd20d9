package recovery

import "regexp"

var advicePattern = regexp.MustCompile(`; if [^;]*, run 'splitkv node confirm-disk[^']*'$`)

// CutAdvice returns reason without its final advice to confirm the disk, for a caller that has evidence against it.
func CutAdvice(reason string) (cause string, hasAdvice bool) {
	cause = advicePattern.ReplaceAllString(reason, "")
	return cause, cause != reason
}
