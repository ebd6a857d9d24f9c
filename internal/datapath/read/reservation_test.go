package read

import "testing"

func TestReservationIsReleasedOnceByItsLastReference(t *testing.T) {
	var shared reservation
	releaseCount := 0
	shared.addReference()
	shared.release.Store(new(func() { releaseCount++ }))
	shared.addReference()
	if shared.dropReference(); releaseCount != 0 {
		t.Fatal("the reservation was released while it had a reference")
	}
	shared.dropReference()
	// A stream that found the flight just before it finished adds its reference late.
	shared.addReference()
	if shared.dropReference(); releaseCount != 1 {
		t.Errorf("releaseCount=%d expectedCount=1", releaseCount)
	}
}
