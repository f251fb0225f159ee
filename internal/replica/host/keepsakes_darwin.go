package host

func isInMemory(string) bool { return false }
