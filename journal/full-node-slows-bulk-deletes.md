# Bulk uploads and deletes beside a full node became slow (open)

**Found** in a rerun of an independent test of storage, which uploads and deletes 66,000 tiny videos while other files keep one node's ext4 disks full.
It took 203 s at 4b5b456, and did not end within 520 s at de811b6, side by side on 8 cores each.

The full node used 82% of a core, and the others 11%. The cause is unknown. No fix was tried, and there is no test yet.
