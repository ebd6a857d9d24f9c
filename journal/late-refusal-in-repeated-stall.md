# Open: an upload fails late when disks stall again

**Found by** an independent review of refused uploads.

**Symptom.** The disks of a region and three more machines stall, recover, and stall again 13 s later. Uploads then fail after up to 6.7 s instead of 5 s, in 6 of 8 stalls. 0.3.0 takes 6.8 s.

The cause is unknown. No fix was tried, and there is no test yet.
