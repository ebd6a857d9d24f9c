package demo

import (
	"bytes"
	"slices"
	"testing"
)

func TestCompareContentRejectsAnyDifference(t *testing.T) {
	v := newVideo(0)
	content := v.generateContent()
	if err := v.compareContent(bytes.NewReader(content)); err != nil {
		t.Fatal(err)
	}
	flipped := slices.Clone(content)
	flipped[len(flipped)-1] ^= 1
	for name, actual := range map[string][]byte{
		"flipped bit": flipped,
		"truncated":   content[:len(content)-1],
		"extended":    append(slices.Clone(content), 0),
		"other video": newVideo(1).generateContent()[:len(content)],
	} {
		if v.compareContent(bytes.NewReader(actual)) == nil {
			t.Errorf("%s: the content was accepted", name)
		}
	}
}

func TestSelectHoldersPrefersReplicas(t *testing.T) {
	p := placement{
		Replicas:  []holder{{"west-1", "west"}, {"east-4", "east"}},
		Fragments: []holder{{"east-4", "east"}, {"east-2", "east"}, {"east-3", "east"}},
	}
	if actual, expected := p.selectHolders("east", 2), []string{"east-4", "east-2"}; !slices.Equal(actual, expected) {
		t.Errorf("actual=%v expected=%v", actual, expected)
	}
}
