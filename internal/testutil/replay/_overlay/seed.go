package replay

import "runtime"

const IsEnabled = true

func SetSeed(seed uint64, crashMessage string) { runtime.SetBubbleSeed(seed, crashMessage) }
