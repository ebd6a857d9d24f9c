package policysim

// SliceTrace returns trace with each read divided into range requests of sliceBytes, as a CDN sends them.
func SliceTrace(trace *Trace, sliceBytes int64) *Trace {
	sliced := *trace
	sliced.Steps = func(yield func(*Step) bool) {
		var reads []Read
		for step := range trace.Steps {
			reads = reads[:0]
			for _, read := range step.Reads {
				reads = appendSlices(reads, read, float64(sliceBytes)/float64(trace.Videos[read.Video].SizeBytes))
			}
			slicedStep := *step
			if slicedStep.Reads = reads; !yield(&slicedStep) {
				return
			}
		}
	}
	return &sliced
}

func appendSlices(reads []Read, read Read, sliceFraction float64) []Read {
	for start := float64(read.StartFraction); float32(start) < read.Fraction; start += sliceFraction {
		slice := read
		slice.StartFraction, slice.Fraction = float32(start), min(read.Fraction, float32(start+sliceFraction))
		reads = append(reads, slice)
	}
	return reads
}
