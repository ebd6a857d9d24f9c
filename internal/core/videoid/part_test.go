package videoid

import "testing"

func TestPartsAreDisjointAndCoverEveryGroup(t *testing.T) {
	for _, count := range []uint16{1, 2, 7} {
		for _, group := range []uint32{0, 1, 6, 7, 9599, 1<<32 - 1} {
			for index := range count {
				part := Part{Index: index, Count: count}
				if actual := part.Contains(GetBucketStart(group, 0)); actual != (group%uint32(count) == uint32(index)) {
					t.Errorf("part=%s group=%d contains=%t", part, group, actual)
				}
			}
		}
	}
}

func TestUnmarshalPart(t *testing.T) {
	for text, expected := range map[string]Part{"0/1": {}, " 3 / 4\r": {3, 4}, "0/65535": {0, 65535}} {
		actual := Part{1, 2}
		if err := actual.UnmarshalText([]byte(text)); err != nil || actual != expected {
			t.Errorf("text=%q actual=%s err=%v", text, actual, err)
		}
	}
	for _, text := range []string{"", "1", "4/4", "0/0", "-1/2", "0/65536", "1/2/3"} {
		if new(Part).UnmarshalText([]byte(text)) == nil {
			t.Errorf("text=%q was accepted", text)
		}
	}
}

func FuzzUnmarshalPart(f *testing.F) {
	f.Add("3/4")
	f.Fuzz(func(t *testing.T, text string) {
		var part, decoded Part
		if part.UnmarshalText([]byte(text)) != nil {
			return
		}
		if err := decoded.UnmarshalText([]byte(part.String())); err != nil || decoded != part {
			t.Errorf("text=%q part=%s decoded=%s err=%v", text, part, decoded, err)
		}
	})
}
