// Package leadership decides when a leader should give way, and to whom.
package leadership
