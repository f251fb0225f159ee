//go:build !linux

package priority

import "errors"

var errNoCores = errors.New("only Linux keeps a process to some cores")

// Cores fails on this system.
func Cores() ([]int, error) { return nil, errNoCores }

// KeepTo fails on this system.
func KeepTo([]int) error { return errNoCores }

// StartOn fails on this system.
func StartOn([]int, func() error) error { return errNoCores }
