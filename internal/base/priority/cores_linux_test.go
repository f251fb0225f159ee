package priority

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

func TestAStartedProcessKeepsToItsCoresAndItsStarterDoesNot(t *testing.T) {
	before, err := Cores()
	if err != nil {
		t.Fatal(err)
	}
	var status strings.Builder
	child, last := exec.Command("cat", "/proc/self/status"), before[len(before)-1:]
	child.Stdout = &status
	if err := StartOn(last, child.Run); err != nil {
		t.Fatal(err)
	}
	if want := fmt.Sprintf("Cpus_allowed_list:\t%d\n", last[0]); !strings.Contains(status.String(), want) {
		t.Errorf("the child lacks %q:\n%s", want, &status)
	}
	if after, _ := Cores(); !slices.Equal(before, after) {
		t.Errorf("the starter had the cores %v, and has %v", before, after)
	}
}
