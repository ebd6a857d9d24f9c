package netsim

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
)

// Bandwidth is the rate of one direction of a link, in bits per second. It is a flag value.
type Bandwidth int64

const (
	// Unlimited is the zero Bandwidth.
	Unlimited Bandwidth = 0

	minBandwidth, maxBandwidth = 1e6, 1e12
	unlimitedText              = "unlimited"
)

// Set parses text such as "200Mbit", "1.5Gbit" or "unlimited".
func (bandwidth *Bandwidth) Set(text string) error {
	if text == unlimitedText {
		*bandwidth = Unlimited
		return nil
	}
	bitsPerSecond, unit, err := humanize.ParseSI(text)
	if err != nil || unit != "bit" || bitsPerSecond < minBandwidth || bitsPerSecond > maxBandwidth {
		return fmt.Errorf("bandwidth=%q: expected a rate from 1Mbit to 1Tbit, such as 200Mbit, or %s", text, unlimitedText)
	}
	*bandwidth = Bandwidth(bitsPerSecond)
	return nil
}

// String returns the text that Set parses.
func (bandwidth *Bandwidth) String() string {
	if *bandwidth == Unlimited {
		return unlimitedText
	}
	value, prefix := humanize.ComputeSI(float64(*bandwidth))
	return humanize.Ftoa(value) + prefix + "bit"
}

// Type names the value in a command's help.
func (*Bandwidth) Type() string { return "RATE" }

func (bandwidth *Bandwidth) computeBytesIn(duration time.Duration) int {
	return int(float64(*bandwidth) / 8 * duration.Seconds())
}

func (bandwidth *Bandwidth) computeTransmissionTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * 8 * time.Second / time.Duration(*bandwidth)
}
