package affinity

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"testing"
)

func TestParseCores(t *testing.T) {
	for text, expected := range map[string]string{"3": "3", " 8, 0 - 2,1": "0,1,2,8", "": "", "2-1": "", "-1": "", "0-5000": "", "a": ""} {
		if cores, err := ParseCores(text); FormatCores(cores) != expected || (err == nil) != (expected != "") {
			t.Errorf("text=%q cores=%v err=%v", text, cores, err)
		}
	}
}

func TestSetCores(t *testing.T) {
	available, err := GetCores(os.Getpid())
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	child := exec.CommandContext(t.Context(), "sleep", "60")
	if err := errors.Join(err, child.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() })
	err = SetCores(child.Process.Pid, available[:1])
	if actual, _ := GetCores(child.Process.Pid); err != nil || !slices.Equal(actual, available[:1]) {
		t.Errorf("actual=%v expected=%v err=%v", actual, available[:1], err)
	}
	if err := SetCores(child.Process.Pid, []int{available[0], maxCoreCount - 1}); err == nil {
		t.Error("an absent core was accepted")
	}
}
