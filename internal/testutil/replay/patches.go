package replay

// patch replaces original in the files of GOROOT/src that match pattern.
type patch struct {
	pattern               string
	original, replacement string
	isRepeated            bool // original occurs at least once, instead of exactly once.
}

func replaceText(pattern, original, replacement string) patch {
	return patch{pattern: pattern, original: original, replacement: replacement}
}

func replaceAllText(pattern, original, replacement string) patch {
	return patch{pattern: pattern, original: original, replacement: replacement, isRepeated: true}
}

// appendText inserts addition after anchor. It adds no line, so stack traces match Go's own source.
func appendText(pattern, anchor, addition string) patch {
	return replaceText(pattern, anchor, anchor+addition)
}

// listPatches connects the standard library to _overlay/runtime.go.
func listPatches() []patch {
	return []patch{
		// The order of goroutines.
		appendText("runtime/runtime2.go", "bubble  *synctestBubble", "; replay replayGoroutine"),
		appendText("runtime/synctest.go", "type synctestBubble struct {", "replay replayScheduler"),
		appendText("runtime/synctest.go", "bubble := &synctestBubble{", "replay: replayScheduler{randomState: 1},"),
		replaceText("runtime/synctest.go", "runqput(pp, bubble.main, true)", "_ = pp; replayEnqueue(bubble.main)"),
		appendText("runtime/proc.go", "newg := newproc1(fn, gp, pc, false, waitReasonZero)",
			"; if replayEnqueue(newg) { return }"),
		replaceText("runtime/proc.go", "runqput(mp.p.ptr(), gp, next)",
			"if gp.replay.isInactive && replayEnqueue(gp) { releasem(mp); return }; runqput(mp.p.ptr(), gp, next)"),
		appendText("runtime/proc.go", "func park_m(gp *g) {", "isDeactivated := replayDeactivate(gp)"),
		replaceText("runtime/proc.go", "execute(gp, true) // Schedule it back",
			"gp.replay.isInactive = false; execute(gp, true) //"),
		replaceText("runtime/proc.go", "bubble.decActive()\n\t}\n\n\tschedule()",
			"bubble.decActive()\n\t}\n\tif isDeactivated { bubble.replay.activateNext() }\n\tschedule()"),
		replaceText("runtime/proc.go", "gdestroy(gp)\n\tschedule()",
			"bubble := gp.bubble; gdestroy(gp)\n\tif bubble != nil { bubble.replay.activateNext() }; schedule()"),
		appendText("runtime/panic.go", "func dopanic_m(gp *g, pc, sp uintptr, bubble *synctestBubble) bool {",
			"if gp.bubble != nil { println(gp.bubble.replay.crashMessage) }"),

		// Mutexes: which ones are shared between bubbles, and no starvation mode, which reads the real clock.
		appendText("internal/sync/mutex.go", "sema  uint32", "; user uint32"),
		appendText("internal/sync/mutex.go", "func (m *Mutex) Lock() {", "m.MarkUser()"),
		appendText("internal/sync/mutex.go", "func (m *Mutex) TryLock() bool {", "m.MarkUser()"),
		appendText("sync/rwmutex.go", "func (rw *RWMutex) RLock() {", "rw.w.mu.MarkUser()"),
		appendText("sync/rwmutex.go", "func (rw *RWMutex) TryRLock() bool {", "rw.w.mu.MarkUser()"),
		replaceText("internal/sync/mutex.go", "starvationThresholdNs = 1e6", "starvationThresholdNs = 1 << 62"),

		// Random numbers. A timer draws its rank among equal timers when it is created, and not when it
		// enters the heap, because a select adds its timers in the order of their addresses.
		appendText("runtime/rand.go", "func rand() uint64 {",
			"if bubble := getg().bubble; bubble != nil { return bubble.replay.peekRandom() }"),
		replaceText("runtime/select.go", "cheaprandn(uint32(norder + 1))", "replayDrawRandom() % uint64(norder + 1)"),
		replaceText("runtime/time.go", "t.rand = cheaprand()", ""),
		replaceAllText("runtime/time.go", "t.isFake = true", "t.isFake = true; t.rand = uint32(replayDrawRandom())"),
		replaceText("math/rand/rand.go", "runtime_rand runtime.rand", "runtime_rand runtime.replayDrawRandom"),
		replaceText("math/rand/v2/rand.go", "runtime_rand runtime.rand", "runtime_rand runtime.replayDrawRandom"),
		appendText("crypto/internal/sysrand/rand.go", "func Read(b []byte) {", "if runtime_fillRandom(b) { return }"),

		// The iteration order of maps.
		replaceAllText("runtime/alg.go", "bootstrapRand()", "uint64(i+1) * 0x9e3779b97f4a7c15"),
		replaceAllText("internal/runtime/maps/*.go", "typ.Hasher(", "replayHashKey(typ, "),
		replaceText("internal/runtime/maps/table.go", "const maxTableCapacity = 1024", "const maxTableCapacity = 8192"),
		appendText("internal/runtime/maps/table.go", "func (t *table) split(typ *abi.MapType, m *Map) {",
			"replayCheckSplit(typ)"),

		// The order in which a context cancels its children.
		replaceText("context/context.go", "children map[canceler]struct{}", "childCount int; children map[replayChild]int"),
		replaceText("context/context.go", "make(map[canceler]struct{})", "make(map[replayChild]int)"),
		replaceText("context/context.go", "p.children[child] = struct{}{}",
			"p.childCount++; p.children[replayChild{child}] = p.childCount"),
		replaceText("context/context.go", "delete(p.children, child)", "delete(p.children, replayChild{child})"),
		replaceText("context/context.go", "for child := range c.children", "for _, child := range c.listChildrenLocked()"),
	}
}

// listAddedFiles maps each file of _overlay to the directory of GOROOT/src that it is added to.
func listAddedFiles() map[string]string {
	return map[string]string{
		"context.go": "context",
		"runtime.go": "runtime",
		"maps.go":    "internal/runtime/maps",
		"sync.go":    "internal/sync",
		"sysrand.go": "crypto/internal/sysrand",
	}
}
