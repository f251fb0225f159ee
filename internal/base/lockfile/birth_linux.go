package lockfile

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// BirthTime returns when an open file was made, or "" if the file system keeps none.
func BirthTime(fd int) string {
	var file unix.Statx_t
	err := unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &file)
	if err != nil || file.Mask&unix.STATX_BTIME == 0 || file.Btime.Sec == 0 {
		return ""
	}
	return fmt.Sprintf("%d.%09d", file.Btime.Sec, file.Btime.Nsec)
}
