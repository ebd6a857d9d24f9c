package routing

import (
	"strings"
	"testing"
)

const sampleConfiguration = "a\r\n# BEGIN routes\r\nold\r\n# END\r\n  #BEGIN region: s {name} {address}; \r\n  # END\r\n" +
	"# BEGIN other-regions: {address}\nold\nold\n# END"

var sampleBlocks = Blocks{
	Routes: "r\n", Servers: []Server{{"x", "10.0.0.1:1"}, {"y", "[::1]:2"}}, OtherRegionServers: []Server{{"z", "10.0.0.3:3"}},
}

func TestReplaceBlocks(t *testing.T) {
	const expected = "a\r\n# BEGIN routes\r\nr\n# END\r\n  #BEGIN region: s {name} {address}; \r\n" +
		"  s x 10.0.0.1:1;\n  s y [::1]:2;\n  # END\r\n# BEGIN other-regions: {address}\n10.0.0.3:3\n# END"
	if actual, err := sampleBlocks.ReplaceBlocks(sampleConfiguration); actual != expected {
		t.Errorf("actual=%q err=%v", actual, err)
	}
	for configuration, expectedMessage := range map[string]string{
		"server a\n":                                "no line is `# BEGIN routes`",
		"# BEGIN routes\n# END\n":                   "no line is `# BEGIN region`",
		"a\n# BEGIN routes\nb\n":                    "line=2: the block has no",
		"# BEGIN region: s\n# END\n":                "line=1: expected a colon",
		"# BEGIN routes\nb\n" + sampleConfiguration: "line=1: the block has no",
	} {
		if _, err := sampleBlocks.ReplaceBlocks(configuration); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("configuration=%q err=%v", configuration, err)
		}
	}
}

func FuzzReplaceBlocksIsIdempotent(f *testing.F) {
	f.Add(sampleConfiguration)
	f.Add("# BEGIN routes\n# END\n# BEGIN region: # BEGIN routes: {address}\n# END\n")
	f.Fuzz(func(t *testing.T, configuration string) {
		first, err := sampleBlocks.ReplaceBlocks(configuration)
		if err != nil {
			return
		}
		if second, err := sampleBlocks.ReplaceBlocks(first); err == nil && second != first {
			t.Errorf("first=%q second=%q", first, second)
		}
	})
}
