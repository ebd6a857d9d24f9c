# Traffic hid a missing replica

An independent test of histories kept one video at four replicas while 150 clients uploaded and deleted. Up to 9 of 75 statuses had no video at risk.

The status took the most favorable count of three rounds, so a holder's new videos offset the one that it lacked. It now [follows single videos](status-by-records.md)
instead of counts, which also has the cost.

Test: `TestTrafficIsNoDamageAndHidesNone`, which also requires a whole budget under traffic.
