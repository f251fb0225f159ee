//go:build !linux

package node

func useHugePages() error { return nil }
