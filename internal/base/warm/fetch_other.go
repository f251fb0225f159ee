//go:build !amd64 || purego

package warm

func fetch(*uintptr, int) {}
