//go:build !linux

package heap

// hugePages does nothing outside Linux.
type hugePages struct{}

func adviseHugePages() hugePages       { return hugePages{} }
func (hugePages) populate(_, _ uint64) {}

func (*hugePages) withdraw() {}
