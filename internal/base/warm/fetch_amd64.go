//go:build !purego

package warm

//go:noescape
func fetch(spans *uintptr, count int)
