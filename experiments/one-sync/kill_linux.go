package main

import (
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"
)

// timeKills starts this program as a victim that commits in each way, kills it, and waits for its pipe to close.
func timeKills(kills int) {
	fmt.Println("from the kill until a file closes: least, median and most, in ms")
	for way := range ways {
		if name := ways[way].name; name != "two goroutines" && !strings.HasSuffix(name, "each write synced") {
			continue
		}
		var took []float64
		for range kills {
			victim := exec.Command(os.Args[0], append(os.Args[1:], "-victim", strconv.Itoa(way))...)
			output := must(victim.StdoutPipe())
			must(0, victim.Start())
			must(output.Read(make([]byte, 1)))
			began := time.Now()
			must(0, victim.Process.Kill())
			must(io.ReadAll(output))
			took = append(took, time.Since(began).Seconds()*1000)
			_ = victim.Wait()           // It was killed.
			time.Sleep(time.Second / 2) // Its heir may still be at work.
		}
		slices.Sort(took)
		fmt.Printf("%-30s %6.1f %6.1f %6.1f\n", ways[way].name, took[0], took[kills/2], took[kills-1])
	}
}

var (
	ballast []byte
	// startHeir leaves the freeing of this process's memory to a second process.
	startHeir = func() { log.Fatal("-heir needs amd64") }
)

func commitUntilKilled(w *writer, way, memoryMiB int) {
	ballast = make([]byte, memoryMiB<<20)
	for i := 0; i < len(ballast); i += 4096 {
		ballast[i] = 1
	}
	w.offset = 0
	ways[way].commit(w)
	for fmt.Print("."); ; {
		ways[way].commit(w)
	}
}
